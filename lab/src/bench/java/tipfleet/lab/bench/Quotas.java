package tipfleet.lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import tipfleet.lab.fleet.Cores;

/** Gives nodes a processor quota, as a container has. Close it once they have ended. */
final class Quotas implements AutoCloseable {
    private static final Path ROOT = Path.of("/sys/fs/cgroup");
    private static final boolean VERSION_2 = Files.exists(ROOT.resolve("cgroup.controllers"));

    /** The first has the quota. */
    private static final List<Path> CONTROLLERS =
            VERSION_2 ? List.of(ROOT) : List.of(ROOT.resolve("cpu"), ROOT.resolve("cpuacct"));

    private final String prefix = "tipfleet-" + UUID.randomUUID() + "-";
    private final long periodMicros;
    private final Map<String, Integer> places = new HashMap<>();
    private final Set<Path> groups = ConcurrentHashMap.newKeySet();

    Quotas(Duration period) {
        periodMicros = period.toNanos() / 1000;
    }

    /**
     * What to put before the node's command, to start it with one core. It sizes its threads by that, and would take minutes to
     * start with less. It stays on that core, since on several its threads' priorities would not decide which of them gets the quota.
     */
    List<String> launcher(String node) throws IOException {
        var command = new ArrayList<String>();
        for (Path controller : CONTROLLERS) {
            Path group = Files.createDirectories(controller.resolve(prefix + node));
            groups.add(group.toRealPath());
            command.addAll(List.of("sh", "-c", "echo $$ >\"$0\" && exec \"$@\"", group + "/cgroup.procs"));
        }
        set(node, 1);
        List<Integer> cores = Cores.allowed();
        int place = places.computeIfAbsent(node, _ -> places.size());
        return Cores.pinned(List.of(cores.get(place % cores.size())), command);
    }

    void set(String node, double cores) throws IOException {
        Path group = CONTROLLERS.getFirst().resolve(prefix + node);
        long quotaMicros = (long) (cores * periodMicros);
        if (VERSION_2) {
            Files.writeString(group.resolve("cpu.max"), quotaMicros + " " + periodMicros);
        } else {
            Files.writeString(group.resolve("cpu.cfs_period_us"), Long.toString(periodMicros));
            Files.writeString(group.resolve("cpu.cfs_quota_us"), Long.toString(quotaMicros));
        }
    }

    /** The length of all periods so far in which a node has run out of its quota, summed over the nodes. */
    double exhaustedSeconds() throws IOException {
        long periods = 0;
        for (Path group : groups) {
            Path stat = group.resolve("cpu.stat");
            for (String line : Files.exists(stat) ? Files.readAllLines(stat) : List.<String>of()) {
                periods += line.startsWith("nr_throttled ") ? Long.parseLong(line.split(" ", 2)[1]) : 0;
            }
        }
        return periods * periodMicros / 1e6;
    }

    @Override
    public void close() throws IOException {
        for (Path group : groups) {
            Files.delete(group);
        }
    }
}
