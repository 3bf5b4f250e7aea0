package tipfleet.lab.fleet;

import static java.util.Comparator.comparingDouble;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What the threads of some processes on this machine did between two readings of Linux's counters.
 *
 * @param cores how many processors this process may use
 * @param idleCores how many of those did nothing, on average
 * @param stolenCores how many the hypervisor kept from the machine
 * @param threads the busiest come first
 */
public record MachineUse(int cores, double idleCores, double stolenCores, List<ThreadUse> threads) {
    /** Beyond this share of its time, a thread or a machine keeps requests waiting. */
    private static final double FULL = 0.9;

    private static final double TICKS_PER_SECOND = 100;
    private static final int IDLE_FIELD = 4;
    private static final int DISK_WAIT_FIELD = 5;
    private static final int STOLEN_FIELD = 8;

    /** The shares of the time in which one thread ran, and in which it waited for a processor. */
    public record ThreadUse(String process, String name, double running, double waiting) {
        public double busy() {
            return running + waiting;
        }
    }

    /** The counters at one moment. A thread's are then seconds since it began, and the machine's since it was booted. */
    public record Reading(long nanos, int cores, double idle, double stolen, Map<Path, ThreadUse> threads) {
        /** Reads the processes with these names and ids. One that has ended has no threads. */
        public static Reading of(Map<String, Long> processes) throws IOException {
            long nanos = System.nanoTime();
            List<String> allowed =
                    Cores.allowed().stream().map(core -> "cpu" + core).toList();
            double idle = 0;
            double stolen = 0;
            for (String line : Files.readAllLines(Path.of("/proc/stat"))) {
                String[] fields = line.split(" ", -1);
                if (allowed.contains(fields[0])) {
                    idle += Long.parseLong(fields[IDLE_FIELD]) + Long.parseLong(fields[DISK_WAIT_FIELD]);
                    stolen += Long.parseLong(fields[STOLEN_FIELD]);
                }
            }
            Map<Path, ThreadUse> threads = new HashMap<>();
            processes.forEach((process, pid) -> {
                try (Stream<Path> tasks = Files.list(Path.of("/proc/" + pid + "/task"))) {
                    tasks.forEach(task -> readThread(process, task, threads));
                } catch (IOException _) {
                    // The process has ended.
                }
            });
            return new Reading(nanos, allowed.size(), idle / TICKS_PER_SECOND, stolen / TICKS_PER_SECOND, threads);
        }

        private static void readThread(String process, Path task, Map<Path, ThreadUse> threads) {
            try {
                String[] times = Files.readString(task.resolve("schedstat")).split(" ", -1);
                String name = Files.readString(task.resolve("comm")).strip();
                threads.put(
                        task,
                        new ThreadUse(process, name, Long.parseLong(times[0]) / 1e9, Long.parseLong(times[1]) / 1e9));
            } catch (IOException _) {
                // The thread has ended.
            }
        }

        public MachineUse since(Reading earlier) {
            double seconds = (nanos - earlier.nanos) / 1e9;
            List<ThreadUse> used = new ArrayList<>();
            threads.forEach((task, now) -> {
                ThreadUse before = earlier.threads.getOrDefault(task, new ThreadUse(now.process, now.name, 0, 0));
                used.add(new ThreadUse(
                        now.process,
                        now.name,
                        (now.running - before.running) / seconds,
                        (now.waiting - before.waiting) / seconds));
            });
            used.sort(comparingDouble(ThreadUse::busy).reversed());
            return new MachineUse(
                    cores, (idle - earlier.idle) / seconds, (stolen - earlier.stolen) / seconds, List.copyOf(used));
        }
    }

    public double busyCores() {
        return cores - idleCores;
    }

    /** Names what was full. On a full machine every thread waits, so none is named. No request waits for a compiler. */
    public Optional<String> fullPart() {
        if (busyCores() > FULL * cores) {
            return Optional.of(
                    String.format(Locale.ROOT, "the machine, with %.1f of %d cores busy", busyCores(), cores));
        }
        List<ThreadUse> full = threads.stream()
                .filter(thread -> thread.busy() > FULL && !thread.name.contains("Compiler"))
                .toList();
        if (full.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(String.format(
                Locale.ROOT,
                "thread %s of %s%s, while %.1f of %d cores were idle",
                full.getFirst().name,
                full.getFirst().process,
                full.size() == 1 ? "" : " and " + (full.size() - 1) + " more",
                idleCores,
                cores));
    }
}
