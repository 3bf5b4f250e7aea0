package tipfleet.lab.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import tipfleet.lab.fleet.MachineUse;

/** Tells when a local fleet has filled its machine or one of its threads. */
final class FullParts {
    private static final Duration PERIOD = Duration.ofSeconds(10);

    private final Map<String, Long> processes;
    private MachineUse.Reading last;

    FullParts(Map<String, Long> processes) throws IOException {
        this.processes = processes;
        last = MachineUse.Reading.of(processes);
    }

    /** What was full in the period that has just ended, if one has. */
    Optional<String> look() throws IOException {
        if (System.nanoTime() - last.nanos() < PERIOD.toNanos()) {
            return Optional.empty();
        }
        MachineUse.Reading earlier = last;
        last = MachineUse.Reading.of(processes);
        return last.since(earlier).fullPart();
    }
}
