package tipfleet.storage.build;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.protocol.Timing.SECOND;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.storage.duty.HistoryTiming;

class SegmentSealerTest {
    @ParameterizedTest
    @CsvSource({"false,39,0.25", "true,39,0.1", "false,40,1", "true,40,1"})
    void aCutLeavesABusyCoreToQueriesUntilItIsLate(boolean busy, long seconds, double share) {
        var timing = new HistoryTiming(
                () -> seconds * SECOND, HistoryTiming.DEFAULT.patience(), Duration.ZERO, true, () -> busy);

        assertThat(SegmentSealer.usualShare(timing, 0)).isEqualTo(share);
    }
}
