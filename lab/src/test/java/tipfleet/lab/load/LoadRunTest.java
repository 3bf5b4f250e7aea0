package tipfleet.lab.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.lab.load.FakeReplica.Mood;
import tipfleet.lab.model.PlainLedger;
import tipfleet.lab.record.Attempt;
import tipfleet.lab.record.Entry;
import tipfleet.lab.record.RecordReader;
import tipfleet.lab.record.Reply;
import tipfleet.lab.report.Count;
import tipfleet.lab.report.LoadReport;
import tipfleet.lab.report.Results;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.runtime.os.SetupException;

@Timeout(90)
class LoadRunTest {
    private static final int RATE = 300;
    private static final PlainLedger LEDGER =
            new PlainLedger(LedgerSettings.of(5, 6_000, Duration.ofSeconds(2)).withForkPercent(30), 40);
    private static final ClientDeadlines PATIENT =
            new ClientDeadlines(Duration.ofMillis(100), Duration.ofSeconds(20), Duration.ofSeconds(30));

    private final FakeReplica first = new FakeReplica(LEDGER, 30);
    private final FakeReplica second = new FakeReplica(LEDGER, 30);
    private final List<URI> urls = List.of(first.url(), second.url());
    private final Results results = new Results();

    @AfterEach
    void stopReplicas() {
        first.close();
        second.close();
    }

    @Test
    void honestReplicasGetTheScheduledRateAndNoComplaint() throws Exception {
        LoadReport report = run(settings(2, PATIENT, null), () -> {});

        assertThat(report.everyAnswerRight()).isTrue();
        assertThat(report.whole().count(Count.FAILED)).isZero();
        assertThat(report.whole().count(Count.ANSWERED)).isCloseTo(2 * RATE, withinPercentage(15));
        assertThat(second.answers).hasPositiveValue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReplicaThatRefusesHangsUpOrFallsSilentFailsNoRequest(boolean harsh) throws Exception {
        var patience = new ClientDeadlines(PATIENT.hedge(), PATIENT.attempt(), PATIENT.request(), harsh);

        LoadReport report = runUntilDone(settings(600, patience, null), () -> {
            for (Mood trouble : List.of(Mood.REFUSING, Mood.HANGING_UP, Mood.SILENT)) {
                awaitAnswers(second, 20);
                second.mood = trouble;
                awaitAnswers(first, 100);
                second.mood = Mood.HONEST;
            }
        });

        assertThat(report.whole().counts())
                .containsKeys(Count.REFUSED, Count.BROKEN, Count.SLOW, Count.RETRIES)
                .doesNotContainKeys(Count.FAILED, Count.WRONG);
        assertThat(report.whole().servingPercent()).isLessThan(100);
    }

    @Test
    void aServerThatTurnsUnreadyLeavesTheRotationThoughItAnswers() throws Exception {
        var patience = new ClientDeadlines(PATIENT.attempt(), PATIENT.attempt(), PATIENT.request(), false);

        LoadReport report = runUntilDone(settings(600, patience, null), () -> {
            awaitAnswers(second, 20);
            second.mood = Mood.UNREADY;
            await().atMost(PATIENT.request()).until(() -> {
                int before = second.answers.get();
                awaitAnswers(first, 100);
                return second.answers.get() == before;
            });
        });

        assertThat(report.whole().counts()).doesNotContainKeys(Count.FAILED, Count.REFUSED);
    }

    @Test
    void whenEveryReplicaRefusesEveryScheduledRequestStillCountsAsAnInfiniteWait() throws Exception {
        var hasty = new ClientDeadlines(Duration.ofMillis(100), Duration.ofMillis(200), Duration.ofMillis(200));

        LoadReport report = run(settings(2, hasty, null), () -> {
            first.mood = Mood.REFUSING;
            second.mood = Mood.REFUSING;
        });

        assertThat(report.whole().count(Count.FAILED)).isCloseTo(2 * RATE, withinPercentage(15));
        assertThat(report.whole().worstP99().millis()).isInfinite();
        assertThat(report.whole().longestGapMillis()).isEqualTo(2000);
    }

    @Test
    void aWalletThatIsRefusedTriesOneMoreServerAndThenWaitsAsItWasTold() throws Exception {
        var patience = new ClientDeadlines(Duration.ofSeconds(1), Duration.ofSeconds(1), Duration.ofSeconds(1), false);

        LoadReport report = run(settings(3, patience, null), () -> {
            first.mood = Mood.OVERLOADED;
            second.mood = Mood.OVERLOADED;
        });

        assertThat(report.whole().count(Count.RETRIES))
                .isPositive()
                .isLessThanOrEqualTo(report.whole().count(Count.FAILED));
    }

    @Test
    void retriesAtServersThatAreStillInUseEndWithTheBudget() throws Exception {
        var patience = new ClientDeadlines(Duration.ofSeconds(1), Duration.ofSeconds(1), Duration.ofSeconds(1), false);
        var workload = Workload.standard(2000, Duration.ofSeconds(1), Duration.ZERO);

        LoadReport report = run(new LoadSettings(urls, workload, 1, 1, patience, null, null), () -> {
            first.mood = Mood.OVERLOADED;
            second.mood = Mood.OVERLOADED;
        });

        assertThat(report.whole().count(Count.RETRIES)).isLessThanOrEqualTo(510);
        assertThat(report.whole().count(Count.FAILED)).isGreaterThan(1500);
    }

    @Test
    void repeatsOfSlowRequestsLeaveTheBudgetsReserveToRefusedOnes() throws Exception {
        var patience = new ClientDeadlines(Duration.ofMillis(800), PATIENT.attempt(), PATIENT.request(), false);
        var workload = Workload.standard(RATE, Duration.ofSeconds(4), Duration.ZERO);

        LoadReport report = run(new LoadSettings(urls, workload, 1, 1, patience, null, null), () -> {
            first.mood = Mood.SLOW_HISTORY;
            second.mood = Mood.SLOW_HISTORY;
        });

        assertThat(report.whole().count(Count.SLOW)).isGreaterThan(300);
        assertThat(report.whole().count(Count.RETRIES)).isLessThan(200);
        assertThat(report.whole().count(Count.FAILED)).isZero();
    }

    @Test
    void refusalsOfOldHistoryTakeNoReplicaOutOfTheRotation() throws Exception {
        // Slowness takes a replica out too, and the rotation starts empty. Neither is what this measures.
        var neverHedging = new ClientDeadlines(Duration.ofSeconds(3), Duration.ofSeconds(3), Duration.ofSeconds(3));
        var workload = Workload.standard(RATE, Duration.ofSeconds(2), Duration.ofSeconds(1));

        LoadReport report = run(new LoadSettings(urls, workload, 1, 2, neverHedging, null, null), () -> {
            first.mood = Mood.LACKING_HISTORY;
            second.mood = Mood.LACKING_HISTORY;
        });

        assertThat(report.whole().count(Count.REFUSED)).isPositive();
        assertThat(report.whole().servingPercent()).isGreaterThan(80);
    }

    @Test
    void aWrongBodyIsCaughtAndItsReplicaNamed() throws Exception {
        LoadReport report = runUntilDone(settings(600, PATIENT, null), () -> {
            second.mood = Mood.LYING;
            // Only about one answer in 300 has a failed payment to lie about.
            await().atMost(Duration.ofSeconds(60)).until(() -> second.lies.get() > 0);
        });

        assertThat(report.wrong()).isPositive();
        assertThat(report.whole().waitMillis().max()).isInfinite();
        assertThat(report.problems().getFirst())
                .contains("status is \"success\", not \"failed\"", second.url().toString());
    }

    @Test
    void aReplicaOneBlockBehindIsCaughtAsStale() throws Exception {
        LoadReport report = runUntilDone(settings(600, PATIENT, null), () -> {
            first.tip = 31;
            awaitAnswers(first, 20);
            awaitAnswers(second, 20);
        });

        assertThat(report.stale()).isPositive();
        assertThat(report.wrong()).isZero();
    }

    @Test
    void theRecordHasEveryAnswerAndItsChainsVisitAReplicaThatIsNotReady(@TempDir Path folder) throws Exception {
        var recording = new LoadSettings.Recording(folder, "here", Duration.ZERO, 1);

        LoadReport report = run(settings(2, PATIENT, recording), () -> second.mood = Mood.REFUSING);

        List<Attempt> attempts = attempts(folder);
        List<Attempt> chain =
                attempts.stream().filter(each -> each.chain() == 1).toList();
        assertThat(attempts.stream().filter(each -> each.last() && each.verdict() == Attempt.Correctness.RIGHT))
                .hasSizeGreaterThanOrEqualTo((int) report.whole().count(Count.ANSWERED));
        assertThat(chain).anyMatch(read -> read.reply() instanceof Reply.Refusal);
        for (int i = 1; i < chain.size(); i++) {
            assertThat(chain.get(i).sentMicros())
                    .isGreaterThanOrEqualTo(chain.get(i - 1).receivedMicros());
        }
    }

    @Test
    void aStartTimeLongPastIsAnErrorAndNotAnEmptyRun() {
        var workload = Workload.standard(RATE, Duration.ofSeconds(1), Duration.ZERO);
        var late = new LoadSettings(urls, workload, 1, 1, PATIENT, Instant.EPOCH, null);

        assertThatThrownBy(() -> run(late, () -> {}))
                .isInstanceOf(SetupException.class)
                .hasMessageContaining("already over");
    }

    private LoadSettings settings(int seconds, ClientDeadlines patience, LoadSettings.Recording recording) {
        var workload = Workload.standard(RATE, Duration.ofSeconds(seconds), Duration.ZERO);
        return new LoadSettings(urls, workload, 1, 2, patience, null, recording);
    }

    private LoadReport run(LoadSettings settings, Runnable beforeStart) throws Exception {
        try (var ledger = FollowedLedger.of(urls, settings.timeToEnd())) {
            beforeStart.run();
            try (var run = LoadRun.start(settings, ledger, results.newSource()::add)) {
                run.await();
            }
        }
        return results.report(List.of());
    }

    private LoadReport runUntilDone(LoadSettings settings, Runnable story) throws Exception {
        try (var ledger = FollowedLedger.of(urls, settings.timeToEnd());
                var _ = LoadRun.start(settings, ledger, results.newSource()::add)) {
            story.run();
        }
        return results.report(List.of());
    }

    private static void awaitAnswers(FakeReplica replica, int more) {
        int goal = replica.answers.get() + more;
        await().atMost(Duration.ofSeconds(40)).until(() -> replica.answers.get() >= goal);
    }

    private static List<Attempt> attempts(Path folder) throws IOException {
        var attempts = new ArrayList<Attempt>();
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.toList()) {
                try (var reader = new RecordReader(file)) {
                    for (Entry entry = reader.next(); entry != null; entry = reader.next()) {
                        attempts.add((Attempt) entry);
                    }
                }
            }
        }
        return attempts;
    }
}
