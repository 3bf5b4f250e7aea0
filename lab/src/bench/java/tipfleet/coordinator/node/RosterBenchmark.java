package tipfleet.coordinator.node;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.IntPredicate;
import tipfleet.lab.fleet.FleetSettings;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.roster.RosterEntry;

/**
 * Counts what five real coordinator nodes send to hollow replicas in three zones: when all join, on a fast ledger with stalls, and when a third
 * and then 60% fall silent with the leader, and return, and when 60% restart. The counts are for one replica, so they must not grow with the fleet.
 *
 * <p>Arguments: an empty folder, and the number of replicas.
 */
public final class RosterBenchmark {
    /** A thread's replicas are in one zone, and in one fifth of the fleet. */
    private static final int THREADS = 15;

    private final HollowFleet fleet;
    private final Random random = new Random(1);

    private RosterBenchmark(HollowFleet fleet) {
        this.fleet = fleet;
    }

    public static void main(String[] args) throws Exception {
        FleetSettings settings = FleetSettings.onFreePorts(Files.createDirectories(Path.of(args[0])), 1, 5)
                .withZones(3);
        try (HollowFleet fleet = new HollowFleet(settings, THREADS, LocalNode::start)) {
            new RosterBenchmark(fleet).run(Integer.parseInt(args[1]));
        }
    }

    private void run(int replicas) throws Exception {
        fleet.addReplicas(2);
        fleet.advance();
        long startNanos = System.nanoTime();
        fleet.addReplicas(replicas - 2);
        report("all join", startNanos);
        startNanos = System.nanoTime();
        publishWithStalls(80);
        report("80 fast blocks", startNanos);
        loseAndReturn("a third", number -> number % 3 == 0);
        loseAndReturn("60%", number -> number % 5 < 3);
        startNanos = System.nanoTime();
        fleet.restart(number -> number % 5 < 3);
        fleet.advance();
        report("60% restart", startNanos);
    }

    private void publishWithStalls(int blocks) throws InterruptedException {
        for (int block = 0; block < blocks; block++) {
            fleet.replicas.stream().filter(_ -> random.nextInt(1_000) == 0).forEach(HollowReplica::stall);
            fleet.publishOn(fleet.head());
            Thread.sleep(250);
        }
    }

    private void loseAndReturn(String who, IntPredicate numbers) throws Exception {
        fleet.awaitAllVoting();
        LocalNode leader = fleet.leader();
        long startNanos = System.nanoTime();
        Runnable thaw = fleet.freeze(numbers);
        try {
            leader.pause();
            fleet.advance();
            report(who + " and the leader fall silent", startNanos);
        } finally {
            thaw.run();
        }
        startNanos = System.nanoTime();
        leader.resume();
        report("they return", startNanos);
    }

    private void awaitRosters() {
        List<HollowReplica> live =
                fleet.replicas.stream().filter(replica -> !replica.silent).toList();
        for (HollowReplica replica : live) {
            HollowFleet.until(replica.id + " knows who serves", () -> {
                List<RosterEntry> known = replica.roster.replicas();
                return known.size() == live.size()
                        && known.stream().allMatch(entry -> entry.state() == ReplicaState.SERVING);
            });
        }
    }

    private void report(String step, long startNanos) {
        awaitRosters();
        System.out.printf(
                "%s: the nodes sent a replica %.1f messages and %.1f roster entries; every roster was right after %d ms%n",
                step,
                takeMean(replica -> replica.messages),
                takeMean(replica -> replica.rosterEntries),
                (System.nanoTime() - startNanos) / 1_000_000);
    }

    private double takeMean(Function<HollowReplica, LongAdder> count) {
        return fleet.replicas.stream()
                .map(count)
                .mapToLong(LongAdder::sumThenReset)
                .average()
                .orElseThrow();
    }
}
