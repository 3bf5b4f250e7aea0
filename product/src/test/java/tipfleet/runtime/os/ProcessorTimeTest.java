package tipfleet.runtime.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProcessorTimeTest {
    @Test
    void theStolenShareLeavesOutTheColumnsForGuests() {
        ProcessorTime earlier = ProcessorTime.parse("cpu  100 10 50 800 5 0 20 15 40 0");
        ProcessorTime later = ProcessorTime.parse("cpu  104 10 52 801 5 0 20 18 44 0");

        assertThat(later.stolenShareSince(earlier)).isEqualTo(0.3);
        assertThat(later.stolenShareSince(later)).isZero();
    }

    @Test
    void waitingForADiskIsIdleTimeAndStolenTimeIsNot() {
        ProcessorTime earlier = ProcessorTime.parse("cpu  100 10 50 800 5 0 20 15 40 0");
        ProcessorTime later = ProcessorTime.parse("cpu  103 10 52 801 6 0 20 18 44 0");

        assertThat(later.idleShareSince(earlier)).isEqualTo(0.2);
    }

    @Test
    void coresThatTheProcessMayNotUseDoNotCount() {
        var stat = List.of(
                "cpu  100 0 0 200 0 0 0 0",
                "cpu0 0 0 0 100 0 0 0 0",
                "cpu1 0 0 0 100 0 0 0 0",
                "cpu32 100 0 0 0 0 0 0 0",
                "intr 5");

        assertThat(ProcessorTime.ofCores("1,00000000", stat)).isEqualTo(new ProcessorTime(100, 0, 0));
        assertThat(ProcessorTime.ofCores("1,00000002", stat)).isEqualTo(new ProcessorTime(200, 100, 0));
        assertThat(ProcessorTime.ofCores("f0", stat)).isEqualTo(new ProcessorTime(300, 200, 0));
    }

    @Test
    void thisMachineHasRun() throws IOException {
        ProcessorTime now = ProcessorTime.now();

        assertThat(now.totalTicks()).isGreaterThan(now.stolenTicks());
    }
}
