package tipfleet.coordinator.node;

import static tipfleet.coordinator.node.HollowFleet.until;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import tipfleet.lab.fleet.LocalNode;

/**
 * Prints what the recovery rule costs three real processes: the record's part in each tip, and the time from a restart
 * until reads are answered. The one argument is an empty folder.
 */
public final class RecoveryBenchmark {
    private static final int TIPS = 300;
    private static final int RESTARTS = 5;

    private RecoveryBenchmark() {}

    public static void main(String[] args) throws Exception {
        Path folder = Files.createDirectories(Path.of(args[0]));
        try (HollowFleet fleet = new HollowFleet(folder, 3)) {
            fleet.addReplicas(2);
            fleet.replicas.forEach(replica -> replica.slowestImportNanos = 1);
            fleet.advance();
            timeTips(fleet, "warming up");
            // Once a record is overdue, the leader starts tips without waiting for theirs.
            for (int pair = 0; pair < 3; pair++) {
                timeTips(fleet, "with records");
                Path marker = Files.move(folder.resolve("archive/tipfleet-archive"), folder.resolve("marker"));
                timeTips(fleet, "with the archive away");
                Files.move(marker, folder.resolve("archive/tipfleet-archive"));
            }
            timeRestarts(fleet, "all three restart", 3, 3);
            timeRestarts(fleet, "one is dead and another restarts", 2, 1);
        }
    }

    private static void timeTips(HollowFleet fleet, String name) throws InterruptedException {
        fleet.advance();
        Thread.sleep(Duration.ofSeconds(1));
        Histogram micros = new Histogram(3);
        for (int tip = 0; tip < TIPS; tip++) {
            long start = System.nanoTime();
            long height = fleet.publishOn(fleet.head()).height();
            while (fleet.replicas.getFirst().answer() != height) {
                LockSupport.parkNanos(100_000);
            }
            micros.recordValue((System.nanoTime() - start) / 1000);
            Thread.sleep(20);
        }
        System.out.printf(
                "%s: from a post to its first answer, median %.1f ms, p99 %.1f ms%n",
                name, micros.getValueAtPercentile(50) / 1e3, micros.getValueAtPercentile(99) / 1e3);
    }

    /** Timed from when the restarted nodes listen, so the JVM's start is left out. */
    private static void timeRestarts(HollowFleet fleet, String name, int killed, int restarted) throws Exception {
        List<Long> millis = new ArrayList<>();
        for (int trial = 0; trial < RESTARTS; trial++) {
            fleet.coordinators().subList(0, killed).forEach(LocalNode::kill);
            until("reads stop", () -> fleet.replicas.getFirst().answer() < 0);
            List<LocalNode> returning = fleet.coordinators().subList(0, restarted);
            returning.forEach(LocalNode::start);
            for (LocalNode node : returning) {
                node.awaitListening();
            }
            long start = System.nanoTime();
            fleet.awaitHeadServed();
            millis.add((System.nanoTime() - start) / 1_000_000);
            fleet.coordinators().subList(restarted, killed).forEach(LocalNode::start);
            fleet.awaitAllVoting();
        }
        System.out.printf(
                "%s: reads resume after %s ms%n", name, millis.stream().sorted().toList());
    }
}
