package tipfleet.lab.fleet;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import tipfleet.runtime.os.SetupException;

/** Pins processes to processors, with {@code taskset}. */
public final class Cores {
    private static final int MOST_TRIES = 5;
    private static final Pattern RANGE = Pattern.compile("([0-9]+)(?:-([0-9]+))?");

    private Cores() {}

    /** The highest processor that this process may run on. */
    public static int last() throws IOException {
        return allowed().getLast();
    }

    /** The processors that this process may run on, in rising order. */
    public static List<Integer> allowed() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith("Cpus_allowed_list:"))
                .flatMap(line -> RANGE.matcher(line).results())
                .flatMapToInt(range -> IntStream.rangeClosed(
                        Integer.parseInt(range.group(1)),
                        Integer.parseInt(range.group(range.group(2) == null ? 1 : 2))))
                .boxed()
                .toList();
    }

    public static List<String> pinned(List<Integer> cores, List<String> command) {
        var pinned = new ArrayList<>(List.of("taskset", "--cpu-list", listed(cores)));
        pinned.addAll(command);
        return pinned;
    }

    /** Moves every thread of a running process. taskset stops at a thread that has just ended, and is then run again. */
    public static void move(ProcessHandle process, List<Integer> cores) throws IOException, InterruptedException {
        var command = List.of("taskset", "--all-tasks", "--pid", "--cpu-list", listed(cores), "" + process.pid());
        for (int tries = 1; !succeeds(command); tries++) {
            if (tries == MOST_TRIES) {
                throw new SetupException("this fails: " + String.join(" ", command));
            }
        }
    }

    /** Finds out now, and not minutes into the run. */
    public static void requirePinnable(int core) throws IOException, InterruptedException {
        if (!succeeds(pinned(List.of(core), List.of("true")))) {
            throw new SetupException("taskset cannot pin a process to core " + core + "; give another --core");
        }
    }

    private static boolean succeeds(List<String> command) throws IOException, InterruptedException {
        return new ProcessBuilder(command)
                        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                        .start()
                        .waitFor()
                == 0;
    }

    private static String listed(List<Integer> cores) {
        return cores.stream().map(String::valueOf).collect(joining(","));
    }
}
