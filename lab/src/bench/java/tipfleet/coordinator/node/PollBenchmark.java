package tipfleet.coordinator.node;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoopGroup;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import tipfleet.lab.fleet.FleetSettings;
import tipfleet.lab.fleet.LocalFleet;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.runtime.authority.ClusterFolder;
import tipfleet.runtime.authority.CredentialHolder;
import tipfleet.runtime.control.FleetFile;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.control.RosterLinks;
import tipfleet.runtime.net.CredentialRole;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Transport;
import tipfleet.runtime.os.FleetId;

/**
 * Times the wait for a proof at many hollow fronts, which poll five real coordinator nodes under TLS. The fleet has three zones and 400 hollow
 * replicas, and gets a block every 2 s. At the end a zone falls silent, with its mergers, the leader and another node.
 *
 * <p>Arguments: an empty folder, {@code GATEWAY} or {@code REPLICA}, how many of them are asked, and each one's requests a second.
 */
public final class PollBenchmark {
    private static final int REPLICAS = 400;
    private static final int ZONES = 3;

    /** One process makes all their TLS handshakes, and more would time out on a small machine. */
    private static final int JOINING_TOGETHER = 50;

    private static final Duration WINDOW = Duration.ofSeconds(10);
    private static final Duration BLOCK_INTERVAL = Duration.ofSeconds(2);

    private final HollowFleet fleet;
    private final EventLoopGroup gatewayLoops =
            Transport.eventLoops("gateways", Runtime.getRuntime().availableProcessors() / 2 + 1);
    private final Set<HollowFront> lost = ConcurrentHashMap.newKeySet();
    private final Recorder waits = new Recorder(2);
    private final Recorder lateness = new Recorder(2);
    private final LongAdder refused = new LongAdder();

    private PollBenchmark(HollowFleet fleet) {
        this.fleet = fleet;
    }

    public static void main(String[] args) throws Exception {
        Path folder = Files.createDirectories(Path.of(args[0]));
        ClusterFolder cluster = ClusterFolder.openOrCreate(folder.resolve("cluster"));
        CredentialHolder host = new CredentialHolder("all", CredentialRole.ANY, "127.0.0.1");
        cluster.issue(host);
        cluster.save();
        Files.move(cluster.folder(host), FleetFile.credentials(Files.createDirectory(folder.resolve("fleet"))));
        FleetSettings settings =
                FleetSettings.onFreePorts(folder.resolve("fleet"), 1, 5).withZones(ZONES);
        try (LocalFleet local = LocalFleet.open(settings)) {
            FleetId id = FleetId.random();
            for (LocalNode node : local.nodes(Role.COORDINATOR)) {
                CoordinatorNode.format(node.data(), local.credentials().cluster(), id, node.id(), local.coordinators());
            }
        }
        // No thread has the replicas of two zones.
        int threads = ZONES * Math.max(2, Runtime.getRuntime().availableProcessors() / 4);
        try (HollowFleet fleet = new HollowFleet(settings, threads, LocalNode::start)) {
            new PollBenchmark(fleet).run(Role.valueOf(args[1]), Integer.parseInt(args[2]), Integer.parseInt(args[3]));
        }
    }

    private void run(Role role, int count, int rate) throws Exception {
        while (fleet.replicas.size() < Math.max(count, REPLICAS)) {
            fleet.addReplicas(JOINING_TOGETHER);
            fleet.advance();
        }
        List<HollowFront> fronts = IntStream.range(0, count)
                .mapToObj(number -> role == Role.REPLICA ? fleet.replicas.get(number).front : gateway(number))
                .toList();
        fleet.advance();
        for (HollowFront front : fronts) {
            keepAsking(front, rate, System.nanoTime());
            Thread.sleep(WINDOW.dividedBy(count));
        }
        for (String window : List.of("warming", "warming", "calm", "calm", "calm")) {
            measure(window);
        }
        LocalNode leader = fleet.leader();
        IntStream.range(0, count)
                .filter(PollBenchmark::isInLostZone)
                .mapToObj(fronts::get)
                .forEach(lost::add);
        Runnable thaw = fleet.freeze(PollBenchmark::isInLostZone);
        try {
            leader.pause();
            fleet.others(leader).getFirst().pause();
            measure("loss");
            measure("away");
        } finally {
            thaw.run();
        }
    }

    private static boolean isInLostZone(int number) {
        return number % ZONES == 0;
    }

    private HollowFront gateway(int number) {
        Network network = fleet.networkOf(number);
        HollowFront front =
                new HollowFront(Role.GATEWAY, "gateway-" + number, network, gatewayLoops.next(), fleet.seats);
        RosterLinks.start(network, front.loop, fleet.seats, front.merged::rosterChanged);
        return front;
    }

    /** A thread that is late finds all the requests that have come meanwhile, as it would on its sockets. */
    private void keepAsking(HollowFront front, int rate, long firstDueNanos) {
        if (lost.contains(front)) {
            return;
        }
        long nextNanos = firstDueNanos;
        for (long now = System.nanoTime(); nextNanos <= now; ) {
            long dueNanos = nextNanos;
            lateness.recordValue(now - dueNanos);
            front.request(tip -> {
                waits.recordValue(System.nanoTime() - dueNanos);
                refused.add(tip == null ? 1 : 0);
            });
            nextNanos += (long) (ThreadLocalRandom.current().nextExponential() * 1e9 / rate);
        }
        long dueNanos = nextNanos;
        front.loop.schedule(() -> keepAsking(front, rate, dueNanos), dueNanos - System.nanoTime(), NANOSECONDS);
    }

    /** A wait includes the time by which the shared thread was late with the request. If that is much of it, the machine is too small. */
    private void measure(String name) throws InterruptedException {
        long[] before = cpuNanos();
        for (int block = 0; block < WINDOW.dividedBy(BLOCK_INTERVAL); block++) {
            fleet.publishOn(fleet.head());
            Thread.sleep(BLOCK_INTERVAL);
        }
        long[] after = cpuNanos();
        Histogram window = waits.getIntervalHistogram();
        System.out.printf(
                "%s: %d requests, %d refused; wait p50 %.2f ms, p99 %.2f ms, longest %.0f ms; threads late by p99 %.2f ms; cores of each node, and of all fronts: %s%n",
                name,
                window.getTotalCount(),
                refused.sumThenReset(),
                window.getValueAtPercentile(50) / 1e6,
                window.getValueAtPercentile(99) / 1e6,
                window.getMaxValue() / 1e6,
                lateness.getIntervalHistogram().getValueAtPercentile(99) / 1e6,
                IntStream.range(0, after.length)
                        .mapToObj(i -> "%.2f".formatted((after[i] - before[i]) / (double) WINDOW.toNanos()))
                        .toList());
    }

    private long[] cpuNanos() {
        return Stream.concat(
                        fleet.coordinators().stream()
                                .map(node -> ProcessHandle.of(node.pid()).orElseThrow()),
                        Stream.of(ProcessHandle.current()))
                .mapToLong(process ->
                        process.info().totalCpuDuration().orElseThrow().toNanos())
                .toArray();
    }
}
