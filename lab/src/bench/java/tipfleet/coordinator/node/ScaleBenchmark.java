package tipfleet.coordinator.node;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.HdrHistogram.Histogram;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.protocol.ReplicaState;

/**
 * Loads three real coordinator processes with hollow replicas, and prints what the steady state and each storm cost.
 *
 * <p>Arguments: an empty folder, the number of replicas, two sets of cores ({@code 0-1/2-3}), and the signal that ends
 * the leader ({@code kill} or {@code pause}). The leader has the first set. Its followers share the second until one
 * inherits the first.
 */
public final class ScaleBenchmark {
    private static final Duration BLOCK_INTERVAL = Duration.ofSeconds(2);

    private final HollowFleet fleet;

    private final String firstCores;

    private ScaleBenchmark(HollowFleet fleet, String firstCores) {
        this.fleet = fleet;
        this.firstCores = firstCores;
    }

    public static void main(String[] args) throws Exception {
        String[] cores = args[2].split("/", 2);
        try (HollowFleet fleet = new HollowFleet(
                Files.createDirectories(Path.of(args[0])),
                3,
                Runtime.getRuntime().availableProcessors(),
                node -> node.start(builder -> builder.command().addAll(0, List.of("taskset", "-c", cores[1]))))) {
            new ScaleBenchmark(fleet, cores[0]).run(Integer.parseInt(args[1]), args[3].equals("pause"));
        }
    }

    private void moveToFirstCores(LocalNode node) throws Exception {
        new ProcessBuilder("taskset", "-a", "-p", "-c", firstCores, Long.toString(node.pid()))
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start()
                .waitFor();
    }

    private void run(int replicas, boolean pause) throws Exception {
        fleet.addReplicas(2);
        fleet.advance();
        Thread.sleep(Duration.ofSeconds(8));
        moveToFirstCores(fleet.leader());
        timed("join of " + replicas, () -> {
            fleet.addReplicas(replicas - 2);
            fleet.awaitHeadServed();
        });
        steady("warming", 10);
        steady("steady", 15);

        LocalNode leader = fleet.leader();
        moveToFirstCores(fleet.others(leader).getFirst());
        timed("leader " + (pause ? "paused" : "killed") + ", 3 s with no block", () -> {
            if (pause) {
                leader.pause();
            } else {
                leader.kill();
            }
            Thread.sleep(Duration.ofSeconds(3));
            fleet.awaitHeadServed();
        });
        steady("new leader", 5);

        timed("a third silent, until the next tip", () -> {
            fleet.replicas.subList(0, replicas / 3).forEach(replica -> replica.silent = true);
            fleet.advance();
        });
    }

    private void steady(String name, int blocks) throws Exception {
        ProcessHandle leader = ProcessHandle.of(fleet.leader().pid()).orElseThrow();
        long sentBefore = sent();
        Duration cpuBefore = leader.info().totalCpuDuration().orElseThrow();
        fleet.gaps.reset();
        long[] lagMillis = new long[blocks];
        long start = System.nanoTime();
        for (int block = 0; block < blocks; block++) {
            long published = System.nanoTime();
            fleet.advance();
            lagMillis[block] = (System.nanoTime() - published) / 1_000_000;
            Thread.sleep(BLOCK_INTERVAL.minusMillis(lagMillis[block]));
        }
        double cores =
                leader.info().totalCpuDuration().orElseThrow().minus(cpuBefore).toNanos()
                        / (double) (System.nanoTime() - start);
        Arrays.sort(lagMillis);
        System.out.printf(
                "%s: leader %.3f cores, %.1f messages to a replica for each block; registered to served by all: median %d ms, worst %d ms; %s%n",
                name,
                cores,
                (sent() - sentBefore) / (double) (blocks * fleet.replicas.size()),
                lagMillis[blocks / 2],
                lagMillis[blocks - 1],
                aftermath());
    }

    private long sent() throws Exception {
        return HollowFleet.count(fleet.leader(), "tipfleet_coordinator_sent_messages_total");
    }

    private interface Step {
        void run() throws Exception;
    }

    private void timed(String name, Step step) throws Exception {
        fleet.gaps.reset();
        long start = System.nanoTime();
        step.run();
        System.out.printf("%s: %d ms; %s%n", name, (System.nanoTime() - start) / 1_000_000, aftermath());
    }

    private String aftermath() throws Exception {
        Histogram gaps = fleet.gaps.getIntervalHistogram();
        var view = fleet.admin.fleet();
        return "%d gaps in leases, median %.1f ms, p99 %.1f ms, longest %.1f ms; replicas up to %d ms late; %d serving, term %d"
                .formatted(
                        gaps.getTotalCount(),
                        gaps.getValueAtPercentile(50) / 1e6,
                        gaps.getValueAtPercentile(99) / 1e6,
                        gaps.getMaxValue() / 1e6,
                        fleet.latenessNanos.getThenReset() / 1_000_000,
                        view.count(ReplicaState.SERVING),
                        view.coordinators().stream()
                                .mapToInt(node -> node.term())
                                .max()
                                .orElseThrow());
    }
}
