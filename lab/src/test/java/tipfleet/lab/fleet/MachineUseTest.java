package tipfleet.lab.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tipfleet.lab.fleet.MachineUse.Reading;
import tipfleet.lab.fleet.MachineUse.ThreadUse;

class MachineUseTest {
    private static final long TEN_SECONDS = 10_000_000_000L;

    @Test
    void threadThatRanOrWaitedNearlyAllTheTimeIsNamedWhileCoresAreIdle() {
        var before = new Reading(0, 8, 100, 0, Map.of(Path.of("1"), new ThreadUse("gateway-1", "hub-0", 50, 1)));
        var after = new Reading(
                TEN_SECONDS,
                8,
                140,
                0,
                Map.of(
                        Path.of("1"), new ThreadUse("gateway-1", "hub-0", 58, 2.5),
                        Path.of("2"), new ThreadUse("replica-0", "query-0", 8, 0),
                        Path.of("3"), new ThreadUse("replica-0", "C2 CompilerThre", 10, 0)));

        assertThat(after.since(before).fullPart())
                .hasValue("thread hub-0 of gateway-1, while 4.0 of 8 cores were idle");
    }

    @Test
    void fullMachineIsNamedInPlaceOfItsThreads() {
        var use = new MachineUse(8, 0.5, 0, List.of(new ThreadUse("gateway-1", "hub-0", 0.5, 0.5)));

        assertThat(use.fullPart()).hasValue("the machine, with 7.5 of 8 cores busy");
    }

    @Test
    void nothingIsNamedWhileEveryPartHasRoom() {
        var use = new MachineUse(8, 2, 0, List.of(new ThreadUse("gateway-1", "hub-0", 0.7, 0.1)));

        assertThat(use.fullPart()).isEmpty();
    }

    @Test
    void readingHasTheThreadsOfLiveProcessesAndNoneOfAnEndedOne() throws IOException, InterruptedException {
        Process ended = new ProcessBuilder("true").start();
        ended.waitFor();

        var reading = Reading.of(Map.of("this", ProcessHandle.current().pid(), "ended", ended.pid()));

        assertThat(reading.threads().values())
                .allMatch(thread -> thread.process().equals("this"))
                .anyMatch(thread -> thread.name().equals("java") && thread.running() > 0);
        assertThat(reading.cores()).isPositive();
    }
}
