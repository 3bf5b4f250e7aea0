package tipfleet.storage.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static tipfleet.storage.blockfile.ChunkDigests.CHUNK_BYTES;

import org.junit.jupiter.api.Test;

class ThrottleTest {
    private static final long SECOND = 1_000_000_000;

    private final Throttle throttle = new Throttle(0);

    @Test
    void oldBlocksLeaveAtTheRateHoweverLongTheSourceWasIdle() {
        long sentBytes = 0;
        for (long now = 60 * SECOND; now < 61 * SECOND; now += throttle.waitNanos(now)) {
            throttle.charge(CHUNK_BYTES, now);
            sentBytes += CHUNK_BYTES;
        }

        assertThat(sentBytes).isCloseTo(Throttle.BYTES_PER_SECOND, withinPercentage(2));
    }

    @Test
    void aLiveBlockHoldsOldOnesBackOnlyUntilSoonAfterItHasPassed() {
        for (int chunk = 0; chunk < 200; chunk++) {
            throttle.charge(CHUNK_BYTES, 0);
        }

        assertThat(throttle.waitNanos(0)).isPositive().isLessThan(SECOND / 10);
    }
}
