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
    @ValueSource(ints = {150, 300, 500, 2000})
    void fullMachineKeepsItsRateAndEndsCallsBeforeClientsAskAgain(int capacity) {
        run(2, capacity, 60 * MILLISECOND);

        LongSummaryStatistics took = run(10, capacity, 60 * MILLISECOND);

        assertThat(took.getCount()).isGreaterThanOrEqualTo(10L * capacity);
        assertThat(took.getMax()).isLessThan(250 * MILLISECOND);
    }

    /** The price of the floor, which the next test needs: these calls end after their clients have asked again. */
    @Test
    void verySlowMachineKeepsItsRateAndQueuesOnlyTheFloor() {
        run(2, 50, 60 * MILLISECOND);

        LongSummaryStatistics took = run(10, 50, 60 * MILLISECOND);

        assertThat(took.getCount()).isEqualTo(500);
        assertThat(took.getMax()).isEqualTo(640 * MILLISECOND);
    }

    @Test
    void verySlowMachineEndsCallsBeforeClientsAskAgain() {
        run(2, 50, 60 * MILLISECOND);

        LongSummaryStatistics took = run(10, 50, 60 * MILLISECOND);

        KnownIssue.shows(() -> assertThat(took.getMax()).isLessThan(250 * MILLISECOND));
    }

    @Test
    void fullMachineWhoseCallsAreSlowAtAnyLimitIsNotChoked() {
        run(600, 100_000, 200 * MILLISECOND);

        assertThat(run(10, 100_000, 200 * MILLISECOND).getCount()).isGreaterThanOrEqualTo(1600);
    }

    @Test
    void slowArchiveLimitsNothingOnceTheMachineHasTimeToSpare() {
        run(5, 100, 60 * MILLISECOND);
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
