package tipfleet.lab.check;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.lab.check.ImaginedRun.between;
import static tipfleet.lab.check.ImaginedRun.rightAnswer;
import static tipfleet.lab.check.PromiseResult.Promise.P4;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.check.ImaginedRun.Imports;
import tipfleet.lab.record.FaultLogParser;
import tipfleet.lab.record.Reply;

/** P4 with the replicas' logs: they excuse the time in which most lacked a block, and nothing else. */
class HeldBlocksTest {
    private static final double NEVER = Double.POSITIVE_INFINITY;
    private static final double HOUR = 3600;
    private static final String STEPPED = "replica-0 replica-2 replica-3";
    private static final Imports QUICK = (_, published) -> published + 0.05;

    @TempDir
    Path directory;

    private int runs;

    @Test
    void aBurstThatMostReplicasLackExcusesTheTip() throws IOException {
        assertBroken(heldUntil(25.7, killed()), "the tip was held for 5.70 s");
        assertKept(heldUntil(25.7, killed().withLogs(slowUntil(25.5, 0, 2, 3))));
    }

    @Test
    void theExcuseEndsWhenTheLiveReplicasHoldTheBlock() throws IOException {
        assertKept(heldUntil(25.4, killed().withLogs(slowUntil(24.5, 0, 2, 3))));
        assertBroken(heldUntil(25.6, killed().withLogs(slowUntil(24.5, 0, 2, 3))), "the tip was held for 5.60 s");
    }

    @Test
    void aSlowHalfIsNoExcuse() throws IOException {
        assertKept(heldUntil(23.2, killed().withLogs(slowUntil(30, 0, 2))));
        assertBroken(heldUntil(23.4, killed().withLogs(slowUntil(30, 0, 2))), "the tip was held for 3.40 s");
    }

    @Test
    void aDeadReplicaGetsThreeSecondsAndNoMoreWhenImportsAreQuick() throws IOException {
        assertKept(heldUntil(22.9, killed().withLogs(QUICK)));
        assertBroken(heldUntil(23.1, killed().withLogs(QUICK)), "the tip was held for 3.10 s");
    }

    @Test
    void losingTheLeaderTooIsNoExcuse() throws IOException {
        ImaginedRun run = killed().at(21.3, "kill coordinator-0").at(30, "heal coordinator-0");

        assertBroken(heldUntil(23.1, run.withLogs(QUICK)), "the tip was held for 3.10 s");
    }

    @Test
    void aSlowLedgerNoLongerHidesAHeldTip() throws IOException {
        assertKept(heldUntil(23.8, killed().quietBetween(20, 22)));
        assertBroken(heldUntil(23.8, killed().quietBetween(20, 22).withLogs(QUICK)), "the tip was held for 3.80 s");
    }

    @Test
    void aStuckReplicaGetsThreeSecondsFromWhenMostHoldTheBlock() throws IOException {
        Imports imports = (replica, published) ->
                replica == 1 && published > 20 ? NEVER : slowUntil(22, 0, 2, 3).heldAt(replica, published);

        assertKept(heldUntil(24.9, run().at(20, "stall replica-1").withLogs(imports)));
        assertBroken(heldUntil(25.1, run().at(20, "stall replica-1").withLogs(imports)), "the tip was held for 3.10 s");
    }

    @Test
    void aStallOfMostReplicasExcusesNoBlockThatTheyAlreadyHeld() throws IOException {
        Imports imports = (replica, published) -> Math.max(published + 0.05, replica != 1 && published > 21 ? 30 : 0);
        ImaginedRun run = run().at(21, "stall " + STEPPED + " replica-4").at(30, "heal " + STEPPED + " replica-4");

        CheckReport report = run.withLogs(imports).check((_, s) -> rightAnswer(between(s, 20, 30) ? 20 : s));

        assertBroken(report, "although most replicas held");
    }

    @Test
    void aShortDelayIsNoLossOfTheQuorumAndNoOutageOfTheArchive() throws IOException {
        for (String nodes : List.of("coordinator-0 coordinator-1", "coordinator-0 archive")) {
            assertThat(heldUntil(25, delayed(nodes, "").withLogs(QUICK)).anyBroken())
                    .isFalse();
            assertThat(heldUntil(25, delayed(nodes, " ms=900").withLogs(QUICK)).anyBroken())
                    .isFalse();
            assertBroken(heldUntil(25, delayed(nodes, " ms=50").withLogs(QUICK)), "the tip was held for 5.00 s");
        }
    }

    @Test
    void aTipThatIsLetGoMustAlsoCatchUp() throws IOException {
        CheckReport report = killed().withLogs(QUICK)
                .check((replica, s) -> replica == 1 && s >= 20
                        ? Reply.None.CONNECTION_FAILED
                        : rightAnswer(between(s, 20, 27) ? Math.max(20, s - 1.5) : s));

        assertBroken(report, "to reach");
    }

    @Test
    void withoutAnyFaultTheTipGetsThreeSecondsToo() throws IOException {
        ImaginedRun.Fleet held = (_, s) -> rightAnswer(between(s, 20, 24) ? 20 : s);

        assertThat(run().check(held).anyBroken()).isFalse();
        assertBroken(run().withLogs(QUICK).check(held), "the tip waited 3.95 s");
    }

    @Test
    void aForkDoesNotRestartTheClock() throws IOException {
        ImaginedRun run = run().at(8, "stall replica-1").withLogs(QUICK);

        CheckReport report = run.check((_, s) -> rightAnswer(between(s, 8, 12) ? 8 : s));

        assertBroken(report, "stall replica-1: the tip was held");
    }

    @Test
    void blocksThatNeverSpreadAreNoExcuseForEver() throws IOException {
        assertBroken(heldUntil(40, killed().withLogs(slowUntil(39.9, 0, 2, 3, 4))), "the tip stood still");
    }

    @Test
    void missingLogsExcuseNoMoreThanHavingNone() throws IOException {
        Imports oneLog = (replica, published) -> replica == 0 ? slowUntil(30, 0).heldAt(0, published) : NEVER;

        assertBroken(heldUntil(25.7, killed().withLogs(oneLog)), "the tip was held for 5.70 s");
    }

    @Test
    void aDeadFeedExcusesReplicasWithoutLogsUntilAnotherHoldsTheBlock() throws IOException {
        assertThat(feedDownAndTipHeldUntil(28.2, 28.1).anyBroken()).isFalse();
        assertThat(feedDownAndTipHeldUntil(38, 28.1).with(PromiseResult.Status.BROKEN))
                .containsExactly(P4);
        assertThat(feedDownAndTipHeldUntil(28.2, 0).with(PromiseResult.Status.BROKEN))
                .containsExactly(P4);
    }

    @Test
    void aProcessThatStartedUnderASteppedClockNeitherExcusesNorAccuses() throws IOException {
        for (double offset : List.of(HOUR, -HOUR, -3.0)) {
            Imports slow = shifted(slowUntil(25.5, 0, 2, 3), offset, 4, NEVER);

            assertBroken(heldUntil(25.7, steppedAndRestarted().withLogs(slow)), "the tip was held for 5.70 s");
            assertKept(heldUntil(22.5, steppedAndRestarted().withLogs(slow)));
        }
    }

    @Test
    void theNextProcessCountsOnceTheClockIsRight() throws IOException {
        for (double offset : List.of(HOUR, -HOUR)) {
            Imports slow = shifted(slowUntil(25.5, 0, 2, 3), offset, 4, 13);

            assertKept(heldUntil(25.7, restarted(13, clocksRightAt(8)).withLogs(slow)));
            assertBroken(heldUntil(26.7, restarted(13, clocksRightAt(8)).withLogs(slow)), "the tip was held");
            assertBroken(heldUntil(25.7, clocksRightAt(8).withLogs(slow)), "the tip was held");
            assertBroken(heldUntil(25.7, restarted(13, clocksRightAt(19)).withLogs(slow)), "the tip was held");
        }
    }

    @Test
    void theProcessBeforeASteppedStartCounts() throws IOException {
        ImaginedRun run = restarted(40, killed().at(2, "clock-step " + STEPPED));

        assertKept(heldUntil(25.7, run.withLogs(shifted(slowUntil(25.5, 0, 2, 3), -HOUR, 39.5, NEVER))));
    }

    @Test
    void aStepAfterTheStartSpoilsNothing() throws IOException {
        ImaginedRun run = restarted(4, killed()).at(8, "clock-step " + STEPPED);

        assertKept(heldUntil(25.7, run.withLogs(slowUntil(25.5, 0, 2, 3))));
    }

    @Test
    void aSummaryCarriesTheLogs() throws IOException {
        ImaginedRun run = killed().withLogs(slowUntil(25.5, 0, 2, 3));
        CheckReport direct = heldUntil(25.7, run);

        Path summary = Files.createDirectory(directory.resolve("fetched")).resolve("all" + Summaries.SUFFIX);
        Summaries.read(List.of(directory)).write(summary);

        assertThat(new CheckReport(Summaries.read(List.of(summary)), FaultLogParser.parse(run.faultLog())))
                .hasToString(direct.toString());
    }

    /** These replicas get no block from second 20 until the given one. */
    private static Imports slowUntil(double second, Integer... replicas) {
        return (replica, published) -> Math.max(
                QUICK.heldAt(replica, published), List.of(replicas).contains(replica) && published >= 20 ? second : 0);
    }

    /** What the stepped replicas log is off by that many seconds, for the blocks published between the other two. */
    private static Imports shifted(Imports truth, double offset, double from, double to) {
        return (replica, published) -> truth.heldAt(replica, published)
                + (STEPPED.contains("replica-" + replica) && between(published, from, to) ? offset : 0);
    }

    private static ImaginedRun restarted(double second, ImaginedRun run) {
        return run.at(second - 0.25, "kill " + STEPPED).at(second, "heal " + STEPPED);
    }

    private ImaginedRun steppedAndRestarted() {
        return restarted(4, killed().at(2, "clock-step " + STEPPED));
    }

    private ImaginedRun clocksRightAt(double second) {
        return steppedAndRestarted().at(second, "clock-right " + STEPPED);
    }

    private CheckReport feedDownAndTipHeldUntil(double second, double oneHoldsAt) throws IOException {
        return run().at(20, "kill feed-0")
                .at(28, "heal feed-0")
                .at(28, "ready feed-0")
                .withLogs((replica, published) ->
                        replica == 0 ? slowUntil(oneHoldsAt, 0).heldAt(0, published) : NEVER)
                .check((_, s) -> rightAnswer(between(s, 20, second) ? 20 : s));
    }

    private ImaginedRun run() {
        return new ImaginedRun(directory.resolve("run-" + runs++));
    }

    private ImaginedRun delayed(String nodes, String length) {
        return killed().at(19, "delay " + nodes + length).at(30, "heal " + nodes);
    }

    private ImaginedRun killed() {
        return run().at(20, "kill replica-1");
    }

    private static CheckReport heldUntil(double second, ImaginedRun run) throws IOException {
        return run.check((replica, s) ->
                replica == 1 && s >= 20 ? Reply.None.CONNECTION_FAILED : rightAnswer(between(s, 20, second) ? 20 : s));
    }

    private static void assertBroken(CheckReport report, String evidence) {
        assertThat(report.with(PromiseResult.Status.BROKEN))
                .as(report.toString())
                .containsExactly(P4);
        assertThat(report.toString()).contains(evidence);
    }

    private static void assertKept(CheckReport report) {
        assertThat(report.anyBroken()).as(report.toString()).isFalse();
        assertThat(report.with(PromiseResult.Status.KEPT)).contains(P4);
    }
}
