package tipfleet.storage.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static tipfleet.storage.blockfile.ChunkDigests.CHUNK_BYTES;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ThrottleTest {
    private static final long SECOND = 1_000_000_000;

    private final Throttle throttle = new Throttle(0);

    @Test
    void oldBlocksLeaveAtTheRateHoweverLongTheSourceWasIdle() {
        long sentBytes = 0;
        for (long now = 60 * SECOND; now < 61 * SECOND; now += throttle.waitNanos(now)) {
            throttle.charge(CHUNK_BYTES, Long.MAX_VALUE, now);
            sentBytes += CHUNK_BYTES;
        }

        assertThat(sentBytes).isCloseTo(Throttle.BYTES_PER_SECOND, withinPercentage(2));
    }

    @ParameterizedTest
    @CsvSource({"15000000,15000000", "0,2600000"})
    void aBusySourceSendsWhatItCanSpareAndNeverStops(long spareBytesPerSecond, long expectedBytes) {
        long sentBytes = 0;
        for (long now = 0; now < SECOND; now += throttle.waitNanos(now)) {
            throttle.charge(CHUNK_BYTES, spareBytesPerSecond, now);
            sentBytes += CHUNK_BYTES;
        }

        assertThat(sentBytes).isCloseTo(expectedBytes, withinPercentage(2));
    }

    @Test
    void aLiveBlockHoldsOldOnesBackOnlyUntilSoonAfterItHasPassed() {
        for (int chunk = 0; chunk < 200; chunk++) {
            throttle.charge(CHUNK_BYTES, Long.MAX_VALUE, 0);
        }

        assertThat(throttle.waitNanos(0)).isPositive().isLessThan(SECOND / 10);
    }
}
