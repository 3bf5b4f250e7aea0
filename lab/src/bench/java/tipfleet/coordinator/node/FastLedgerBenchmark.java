package tipfleet.coordinator.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import tipfleet.lab.bench.DistantArchive;
import tipfleet.lab.fleet.FleetSettings;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.poll.TipId;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Transport;

/**
 * Times the tip of a fast ledger at three real coordinator nodes, with hollow replicas and a slow MinIO.
 *
 * <p>A block comes every 250 ms, and in one stretch of five every 100 ms. One in twenty is a fork. An import takes up to 40 ms, and one in
 * a thousand stalls for 1.5 s. A request to the archive is held for 25 ms, and one in twenty for up to 300.
 *
 * <p>Arguments: an empty folder, and the number of replicas.
 */
public final class FastLedgerBenchmark {
    private record Posted(BlockInfo block, long atNanos) {}

    private final HollowFleet fleet;
    private final Random random = new Random(1);
    private final List<BlockInfo> branch = new ArrayList<>();
    private final Map<Hash, Posted> unserved = new ConcurrentHashMap<>();
    private final Recorder lags = new Recorder(3);

    private FastLedgerBenchmark(HollowFleet fleet) {
        this.fleet = fleet;
    }

    public static void main(String[] args) throws Exception {
        Path folder = Files.createDirectories(Path.of(args[0]));
        try (DistantArchive archive = new DistantArchive(folder.resolve("minio"));
                HollowFleet fleet = new HollowFleet(
                        FleetSettings.onFreePorts(folder.resolve("fleet"), 2, 3).withArchive(archive.location()),
                        Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2),
                        LocalNode::start)) {
            new FastLedgerBenchmark(fleet).run(Integer.parseInt(args[1]));
        }
    }

    private void run(int replicas) throws Exception {
        fleet.addReplicas(replicas);
        fleet.replicas.forEach(replica -> replica.slowestImportNanos = MILLISECONDS.toNanos(40));
        fleet.advance();
        branch.add(fleet.head());
        Network network = Network.loopback(fleet.local.credentials());
        try (var front = new HollowFront(
                Role.GATEWAY,
                "watcher",
                network,
                Transport.eventLoops("watcher", 1).next(),
                fleet.seats)) {
            front.loop.scheduleAtFixedRate(() -> front.request(this::served), 0, 4, MILLISECONDS);
            measure("warming", 100);
            measure("warm", 300);
        }
    }

    private void measure(String name, int heads) throws Exception {
        LocalNode leader = fleet.leader();
        ProcessHandle process = ProcessHandle.of(leader.pid()).orElseThrow();
        Duration cpuBefore = process.info().totalCpuDuration().orElseThrow();
        long sentBefore = HollowFleet.count(leader, "tipfleet_coordinator_sent_messages_total");
        long startNanos = System.nanoTime();
        for (int head = 0; head < heads; head++) {
            publish(random.nextInt(20) == 0 ? Math.min(random.nextInt(1, 7), branch.size() - 1) : 0);
            Thread.sleep(head / 20 % 5 == 2 ? 100 : 250);
        }
        double cores =
                process.info().totalCpuDuration().orElseThrow().minus(cpuBefore).toNanos()
                        / (double) (System.nanoTime() - startNanos);
        long sent = HollowFleet.count(leader, "tipfleet_coordinator_sent_messages_total") - sentBefore;
        HollowFleet.until(
                "the head is served", () -> !unserved.containsKey(fleet.head().hash()));
        Histogram lag = lags.getIntervalHistogram();
        System.out.printf(
                "%s: %d blocks; tip lag p50 %d ms, p99 %d ms, worst %d ms; leader %.2f cores, %.1f messages to a replica for each head; %d serving%n",
                name,
                lag.getTotalCount(),
                lag.getValueAtPercentile(50),
                lag.getValueAtPercentile(99),
                lag.getMaxValue(),
                cores,
                sent / (double) (heads * fleet.replicas.size()),
                fleet.admin.fleet().count(ReplicaState.SERVING));
    }

    private void publish(int forkDepth) {
        for (HollowReplica replica : fleet.replicas) {
            if (random.nextInt(1_000) <= forkDepth) {
                replica.stall();
            }
        }
        branch.subList(branch.size() - forkDepth, branch.size()).clear();
        for (int added = 0; added <= forkDepth; added++) {
            long nowNanos = System.nanoTime();
            branch.add(fleet.publishOn(branch.getLast()));
            unserved.put(fleet.head().hash(), new Posted(fleet.head(), nowNanos));
        }
    }

    private void served(TipId tip) {
        for (Posted posted = tip == null ? null : unserved.remove(tip.hash());
                posted != null;
                posted = unserved.remove(posted.block().parent())) {
            lags.recordValue((System.nanoTime() - posted.atNanos()) / 1_000_000);
        }
    }
}
