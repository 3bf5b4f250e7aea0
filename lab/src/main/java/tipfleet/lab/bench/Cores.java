package tipfleet.lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tipfleet.runtime.os.SetupException;

/** Pins processes to processors, with {@code taskset}. */
public final class Cores {
    private Cores() {}

    /** The highest processor that this process may run on. */
    public static int last() throws IOException {
        String allowed = Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith("Cpus_allowed_list:"))
                .findFirst()
                .orElseThrow(() -> new IOException("/proc/self/status lists no processors"));
        return Integer.parseInt(allowed.replaceFirst(".*[^0-9]", ""));
    }

    static List<String> pinned(int core, List<String> command) {
        var pinned = new ArrayList<>(List.of("taskset", "--cpu-list", Integer.toString(core)));
        pinned.addAll(command);
        return pinned;
    }

    /** Finds out now, and not minutes into the run. */
    static void requirePinnable(int core) throws IOException, InterruptedException {
        if (new ProcessBuilder(pinned(core, List.of("true"))).start().waitFor() != 0) {
            throw new SetupException("taskset cannot pin a process to core " + core + "; give another --core");
        }
    }
}
