package tipfleet.serving.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CostlyPaceTest {
    private static final long SECOND = 1_000_000_000;
    private static final long BYTES = CostlyPace.BYTES_PER_CORE_SECOND;

    private final CostlyPace pace = new CostlyPace(1, 0);

    @Test
    void costlyCallsAloneRunAtFullSpeed() {
        assertThat(pace.delayNanos(100 * BYTES, 0)).isZero();
    }

    @Test
    void besideCheapCallsTheyGetABurstAndThenTheirRateUntilThoseStop() {
        pace.answeredCheapCall();

        assertThat(pace.delayNanos(BYTES * CostlyPace.BURST_NANOS / SECOND, 0)).isZero();
        assertThat(pace.delayNanos(BYTES, 0)).isEqualTo(SECOND);
        assertThat(pace.delayNanos(BYTES, SECOND / 2)).isEqualTo(3 * SECOND / 2);
        assertThat(pace.delayNanos(BYTES, SECOND)).isZero();
    }
}
