package tipfleet.lab.bench;

import static org.awaitility.Awaitility.await;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tipfleet.coordinator.node.HollowReplica;
import tipfleet.lab.fleet.FleetSettings;
import tipfleet.lab.fleet.LocalFleet;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.lab.load.ClientDeadlines;
import tipfleet.lab.load.FollowedLedger;
import tipfleet.lab.load.LoadRun;
import tipfleet.lab.load.LoadSettings;
import tipfleet.lab.load.PublishLog;
import tipfleet.lab.load.Workload;
import tipfleet.lab.report.Count;
import tipfleet.lab.report.LoadReport;
import tipfleet.lab.report.Results;
import tipfleet.lab.report.TimeRange;
import tipfleet.lab.report.TipLag;
import tipfleet.lab.synthetic.FeedDestination;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.Publisher;
import tipfleet.lab.synthetic.SyntheticBlock;
import tipfleet.protocol.roster.Zones;
import tipfleet.runtime.control.AdminClient;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Ports;
import tipfleet.runtime.net.Transport;
import tipfleet.runtime.os.Resources;

/**
 * Runs a real fleet on a fast ledger, over a {@link DistantArchive}, and checks every answer. A block of 0.8 MB comes every 250 ms, and in one
 * stretch of five every 100 ms. One in twenty is a fork. Every 5 s, another replica imports nothing for 1.5 s.
 *
 * <p>Hollow replicas give the leader a large fleet's renewals and reports. They are drained, so that no job waits for their turn. They fill
 * five other zones, so that the real ones' zone is large enough to own every shard.
 */
@Command(name = "fast-ledger", mixinStandardHelpOptions = true, showDefaultValues = true)
final class FastLedgerTrial implements Callable<Integer> {
    private static final long BLOCK_BYTES = 800_000;
    private static final Duration INTERVAL = Duration.ofMillis(250);
    private static final Duration BURST_INTERVAL = Duration.ofMillis(100);
    private static final int STALL_EVERY_SECONDS = 5;
    private static final int PART_SECONDS = 30;
    private static final double LAG_GOAL_MILLIS = 500;

    @Option(names = "--replicas", defaultValue = "27", description = "Real ones.")
    private int replicas;

    @Option(
            names = "--hollow",
            defaultValue = "373",
            description = "Hollow replicas. From 14 for each real one, they take its shards and sealing falls behind.")
    private int hollowReplicas;

    @Option(names = "--rate", defaultValue = "2000", description = "Requests a second.")
    private double rate;

    @Option(names = "--warm-up", defaultValue = "40", description = "Seconds.")
    private int warmUpSeconds;

    @Option(names = "--seconds", defaultValue = "120", description = "How long to measure.")
    private int seconds;

    @Option(names = "--dir", defaultValue = "${sys:java.io.tmpdir}", description = "Where to make the fleet's folder.")
    private Path parent;

    public static void main(String[] args) {
        System.exit(new CommandLine(new FastLedgerTrial()).execute(args));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (var scratch = Scratch.create(parent, (replicas + 3) * 1_000_000_000L);
                var archive = new DistantArchive(scratch.directory().resolve("minio"));
                var fleet = LocalFleet.start(FleetSettings.onFreePorts(scratch.directory(), replicas, 3)
                        .withZones(1)
                        .withArchive(archive.location())
                        .with(Role.REPLICA, "--drills", "--disk-budget", "1GB", "--drain-time", "0s")
                        .withGateway("--threads", "1"));
                var api = new ApiClient(fleet.credentials());
                var hollow = new Resources()) {
            addHollowReplicas(fleet, new AdminClient(api, urls(fleet, Role.COORDINATOR)), hollow);
            LoadReport report = measure(fleet, api);
            print(report);
            return report.everyAnswerRight() && lagOfAll(report) <= LAG_GOAL_MILLIS ? 0 : 1;
        }
    }

    private void addHollowReplicas(LocalFleet fleet, AdminClient admin, Resources open)
            throws IOException, InterruptedException {
        EventLoopGroup loops = Transport.eventLoops("hollow", Math.ceilDiv(replicas, 7));
        open.add(() -> Transport.stop(loops));
        for (int number = 0; number < hollowReplicas; number++) {
            String id = "hollow-" + number;

            Network network =
                    new Network(fleet.credentials(), "127.0.0.1", "127.0.0.1", "hollow-" + number % (Zones.MOST - 1));
            open.add(new HollowReplica(id, network, loops.next(), fleet.coordinators(), _ -> {}));
        }
        await("all have joined")
                .atMost(Duration.ofMinutes(1))
                .ignoreExceptions()
                .until(() -> admin.fleet().replicas().size() == replicas + hollowReplicas);
        for (int number = 0; number < hollowReplicas; number++) {
            admin.setDrained("hollow-" + number, true);
        }
    }

    private LoadReport measure(LocalFleet fleet, ApiClient api) throws IOException, InterruptedException {
        var results = new Results();
        var workload = Workload.standard(rate, Duration.ofSeconds(seconds), Duration.ofSeconds(warmUpSeconds));
        var load = new LoadSettings(
                urls(fleet, Role.GATEWAY),
                workload,
                1,
                1,
                LoadSettings.DEFAULT_CONNECTIONS,
                ClientDeadlines.WALLET,
                null,
                null);
        try (var _ = Publisher.start(
                        LedgerSettings.of(1, BLOCK_BYTES, BURST_INTERVAL),
                        new FeedDestination(api, fleet.feedUrls()),
                        Publisher.ENDLESS,
                        new Pace(new PublishLog(results.newSource()::add, null)));
                var ledger = FollowedLedger.of(urls(fleet, Role.GATEWAY), Duration.ofSeconds(warmUpSeconds + seconds));
                var run = LoadRun.start(load, ledger, results.newSource()::add)) {
            for (int second = 0; second < seconds; second += STALL_EVERY_SECONDS) {
                Thread.sleep(Duration.between(Instant.now(), run.measuredFrom().plusSeconds(second)));
                LocalNode replica = fleet.nodes(Role.REPLICA).get(second / STALL_EVERY_SECONDS % replicas);
                api.post(
                        api.uri(Ports.internal(replica.endpoint()), "/v1/drills/stall-imports?for=1500ms"),
                        Map.of(),
                        Map.class,
                        Duration.ofSeconds(5));
                if (second % PART_SECONDS == PART_SECONDS - STALL_EVERY_SECONDS) {
                    System.out.printf(
                            "at %d s, %.0f settled blocks wait to be sealed%n",
                            second,
                            new MetricsSince(List.of(replica.url())).atStart("tipfleet_history_unsealed_blocks"));
                }
            }
            run.await();
        }
        return results.report(LongStream.range(0, seconds / PART_SECONDS)
                .mapToObj(part ->
                        new TimeRange("from " + part * PART_SECONDS, part * PART_SECONDS, (part + 1) * PART_SECONDS))
                .toList());
    }

    private static List<URI> urls(LocalFleet fleet, Role role) {
        return fleet.nodes(role).stream().map(LocalNode::url).toList();
    }

    /** The p99 of all blocks, those of forks included. */
    private static double lagOfAll(LoadReport report) {
        double[] lags = report.tipLags().stream()
                .filter(lag -> lag.acceptedMicros() / 1_000_000 >= report.startSecond())
                .mapToDouble(TipLag::millis)
                .sorted()
                .toArray();
        return lags[Math.ceilDiv(lags.length * 99, 100) - 1];
    }

    private static void print(LoadReport report) {
        System.out.println(
                "          blocks  tip lag p50, p99, longest ms  forks' p50, longest  posts' p50, longest  serving  failed  wait p99");
        for (LoadReport.Summary part : Stream.concat(report.parts().stream(), Stream.of(report.whole()))
                .toList()) {
            System.out.printf(
                    "%-9s %6d %12.0f %4.0f %11.0f %11.0f %8.0f %11.0f %8.0f %7.1f%% %7d %9.1f%n",
                    part.range().name(),
                    part.postTime().blocks(),
                    part.tipLag().p50Millis(),
                    part.tipLag().p99Millis(),
                    part.tipLag().maxMillis(),
                    part.forkLag().p50Millis(),
                    part.forkLag().maxMillis(),
                    part.postTime().p50Millis(),
                    part.postTime().maxMillis(),
                    part.servingPercent(),
                    part.count(Count.FAILED),
                    part.worstP99().millis());
        }
        report.problems().forEach(System.out::println);
        System.out.printf(
                "tip lag p99, forks included: %.0f ms; every answer right: %s%n",
                lagOfAll(report), report.everyAnswerRight() ? "yes" : "no");
    }

    /** The ledger runs at the pace of a burst. Between bursts, this holds its publisher back. */
    private static final class Pace implements Publisher.Listener {
        private final PublishLog log;
        private long heads;
        private long dueNanos = System.nanoTime();

        Pace(PublishLog log) {
            this.log = log;
        }

        @Override
        public void accepted(SyntheticBlock block, Duration posting, Duration stored) {
            log.accepted(block, posting, stored);
            if (!block.staged()) {
                Duration gap = heads++ / 20 % 5 == 2 ? BURST_INTERVAL : INTERVAL;
                dueNanos = Math.max(dueNanos + gap.toNanos(), System.nanoTime());
                while (System.nanoTime() < dueNanos) {
                    LockSupport.parkNanos(dueNanos - System.nanoTime());
                }
            }
        }
    }
}
