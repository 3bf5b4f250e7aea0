package tipfleet.storage.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static tipfleet.storage.relay.SpreadSimulation.CHUNKS;

import org.junit.jupiter.api.Test;

class HeadroomTest {
    private static final long TICK_NANOS = Downloads.TICK.toNanos();

    private final Headroom headroom = new Headroom(0);
    private long nowNanos;

    @Test
    void aMachineThatNeverStallsIsNeverSlowed() {
        assertThat(nanosToAskFor(CHUNKS)).isZero();
    }

    @Test
    void stallsSlowABlockOnlySoFar() {
        stall(1);
        long afterOne = nanosToAskFor(CHUNKS);
        stall(100);

        assertThat(afterOne).isCloseTo(CHUNKS * Headroom.WIDEST_GAP_NANOS / 2, withinPercentage(5));
        assertThat(nanosToAskFor(CHUNKS)).isCloseTo(CHUNKS * Headroom.WIDEST_GAP_NANOS, withinPercentage(5));
    }

    @Test
    void theBurstOfASixDeepForkIsPacedLessThanItsBlocksWouldBeAlone() {
        stall(100);

        assertThat(nanosToAskFor(7 * CHUNKS)).isCloseTo(3_800_000_000L, withinPercentage(5));
    }

    @Test
    void fullSpeedReturnsWhenTheStallsEnd() {
        stall(100);
        nowNanos += Headroom.RECOVERY_NANOS;

        assertThat(nanosToAskFor(CHUNKS)).isZero();
    }

    private void stall(int times) {
        for (int i = 0; i < times; i++) {
            headroom.stalled(nowNanos);
        }
    }

    private long nanosToAskFor(int chunks) {
        long startNanos = nowNanos;
        for (int asked = 0; asked < chunks; asked++) {
            while (!headroom.tryAsk(chunks - asked, nowNanos)) {
                nowNanos += TICK_NANOS;
            }
        }
        return nowNanos - startNanos;
    }
}
