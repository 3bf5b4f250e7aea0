package tipfleet.serving.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.protocol.Timing.MILLISECOND;
import static tipfleet.protocol.Timing.SECOND;

import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.testing.KnownIssue;

/** Each test offers more calls than the limit lets in. */
class HistoryLimitTest {
    private boolean full = true;
    private long now;
    private final HistoryLimit limit = new HistoryLimit(() -> full, now);

    @ParameterizedTest
    @ValueSource(ints = {25, 50, 100, 150, 300, 500, 2000})
    void fullMachineKeepsItsRateAndEndsCallsBeforeClientsAskAgain(int capacity) {
        run(2, capacity, 60 * MILLISECOND);

        LongSummaryStatistics took = run(10, capacity, 60 * MILLISECOND);

        assertThat(took.getCount()).isGreaterThanOrEqualTo(10L * capacity);
        assertThat(took.getMax()).isLessThan(250 * MILLISECOND);
    }

    /** The trial takes the machine's own slowing for its failure, so the usual least holds until the next one. */
    @Test
    void machineThatTurnsVerySlowQueuesOnlyTheUsualLeastUntilTheNextTrial() {
        run(12, 150, 60 * MILLISECOND);
        run(2, 50, 60 * MILLISECOND);

        LongSummaryStatistics first = run(10, 50, 60 * MILLISECOND);
        LongSummaryStatistics later = run(10, 50, 60 * MILLISECOND);

        assertThat(first.getCount()).isEqualTo(500);
        assertThat(first.getMax()).isLessThanOrEqualTo(640 * MILLISECOND);
        assertThat(later.getMax()).isLessThan(250 * MILLISECOND);
    }

    @Test
    void machineThatTurnsVerySlowEndsCallsBeforeClientsAskAgain() {
        run(12, 150, 60 * MILLISECOND);
        run(2, 50, 60 * MILLISECOND);

        LongSummaryStatistics took = run(10, 50, 60 * MILLISECOND);

        KnownIssue.shows(() -> assertThat(took.getMax()).isLessThan(250 * MILLISECOND));
    }

    @ParameterizedTest
    @ValueSource(ints = {240, 400, 1000})
    void trialsOfALowLimitCostLittleIfTheArchiveIsWhatIsSlow(int archiveMillis) {
        run(30, 100_000, archiveMillis * MILLISECOND);

        long finished = run(100, 100_000, archiveMillis * MILLISECOND).getCount();

        assertThat(finished * archiveMillis / 100_000.0).isGreaterThan(0.9 * HistoryLimit.USUAL_LEAST);
    }

    @Test
    void fullMachineWhoseCallsAreSlowAtAnyLimitIsNotChoked() {
        run(600, 100_000, 200 * MILLISECOND);

        assertThat(run(10, 100_000, 200 * MILLISECOND).getCount()).isGreaterThanOrEqualTo(1600);
    }

    @Test
    void slowArchiveLimitsNothingOnceTheMachineHasTimeToSpare() {
        run(5, 160, 60 * MILLISECOND);
        assertThat(limit.calls()).isEqualTo(32);

        full = false;
        run(10, 100_000, 500 * MILLISECOND);

        assertThat(limit.calls()).isEqualTo(1000);
    }

    private LongSummaryStatistics run(int seconds, int capacity, long archiveNanos) {
        var took = new LongSummaryStatistics();
        for (long end = now + seconds * SECOND; now < end; ) {
            long nanos = Math.max(archiveNanos, limit.calls() * SECOND / capacity);
            now += nanos / limit.calls();
            limit.finished(nanos, now);
            took.accept(nanos);
        }
        return took;
    }
}
