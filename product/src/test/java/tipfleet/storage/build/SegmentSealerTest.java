package tipfleet.storage.build;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.protocol.Timing.SECOND;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.storage.duty.HistoryTiming;

class SegmentSealerTest {
    @ParameterizedTest
    @CsvSource({"false,20,0.25", "true,20,0.1", "true,30,0.2", "true,40,0.4", "false,40,1", "true,54,1"})
    void aCutLeavesABusyCoreToQueriesAndTakesMoreTheLaterItIs(boolean busy, long seconds, double share) {
        var timing = new HistoryTiming(
                () -> seconds * SECOND, HistoryTiming.DEFAULT.patience(), Duration.ZERO, true, () -> busy);

        assertThat(SegmentSealer.usualShare(timing, 0)).isEqualTo(share);
    }
}
