package tipfleet.lab.bench;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tipfleet.cli.SizeConverter;
import tipfleet.lab.chaos.Firewall;
import tipfleet.lab.chaos.Sandbox;
import tipfleet.lab.chaos.Undo;
import tipfleet.lab.fleet.FleetSettings;
import tipfleet.lab.fleet.LocalFleet;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.lab.fleet.ZoneTraffic;
import tipfleet.lab.load.ClientDeadlines;
import tipfleet.lab.load.FollowedLedger;
import tipfleet.lab.load.LoadRun;
import tipfleet.lab.load.LoadSettings;
import tipfleet.lab.load.PublishLog;
import tipfleet.lab.load.Workload;
import tipfleet.lab.record.FaultKind;
import tipfleet.lab.report.Count;
import tipfleet.lab.report.LoadReport;
import tipfleet.lab.report.Results;
import tipfleet.lab.report.TimeRange;
import tipfleet.lab.synthetic.FeedDestination;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.Publisher;
import tipfleet.runtime.control.AdminClient;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.os.Folders;

/**
 * Takes the leader's zone, of three, from a fleet under the standard mix, and gives it back. Every answer is checked. The replicas have a
 * processor quota, so that they are the bottleneck as in a real fleet. It works in a network namespace of its own.
 */
@Command(name = "zone-loss", mixinStandardHelpOptions = true, showDefaultValues = true)
final class ZoneLossTrials implements Callable<Integer> {
    enum Trial {
        /** No packet enters or leaves the zone. */
        SILENT,
        /** The same, as a harsh client sees it. */
        HARSH,
        /** The same, and the zone returns with empty disks. */
        WIPED,
        /** A tenth of the packets to and from the other zones are lost. */
        LOSSY,
        /** The same, in a zone that has neither the leader nor the publisher's feed. */
        LOSSY_ELSEWHERE;

        boolean isLossy() {
            return this == LOSSY || this == LOSSY_ELSEWHERE;
        }
    }

    private static final int ZONES = 3;
    private static final TimeRange CALM = new TimeRange("calm", 0, 10);
    private static final TimeRange LOSS = new TimeRange("loss", 10, 20);
    private static final TimeRange AWAY = new TimeRange("away", 20, 30);
    private static final TimeRange RETURN = new TimeRange("return", 30, 60);

    @Parameters(
            defaultValue = "SILENT,HARSH,LOSSY,WIPED",
            split = ",",
            description = "Any of ${COMPLETION-CANDIDATES}.")
    private List<Trial> trials;

    @Option(names = "--replicas", defaultValue = "9", description = "In all three zones.")
    private int replicas;

    @Option(names = "--quota", defaultValue = "0.2", description = "The part of a core that each replica gets.")
    private double quota;

    @Option(names = "--load", defaultValue = "0.5", description = "The peak, as a part of the whole fleet's capacity.")
    private double load;

    @Option(names = "--rate", description = "The peak in requests a second, in place of --load.")
    private double rate;

    @Option(
            names = "--block-size",
            defaultValue = "500KB",
            converter = SizeConverter.class,
            description = "One a second.")
    private long blockBytes;

    @Option(names = "--warm-up", defaultValue = "90", description = "Seconds with a whole core each.")
    private int warmUpSeconds;

    @Option(names = "--dir", defaultValue = "${sys:java.io.tmpdir}", description = "Where to make the fleet's folder.")
    private Path parent;

    private LocalFleet fleet;
    private Quotas quotas;
    private ApiClient api;
    private FollowedLedger ledger;
    private long runs;

    public static void main(String[] args) {
        System.exit(new CommandLine(new ZoneLossTrials())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(args));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (!Sandbox.isInside()) {
            ProcessHandle.Info self = ProcessHandle.current().info();
            var java = new ArrayList<>(List.of(self.arguments().orElseThrow()));
            java.addFirst(self.command().orElseThrow());
            return Sandbox.run(java);
        }
        Sandbox sandbox = Sandbox.enter();
        try (var scratch = Scratch.create(parent, 1000L * replicas * blockBytes);
                var limits = new Quotas(Duration.ofMillis(10));
                var running = LocalFleet.start(
                        new FleetSettings(scratch.directory(), replicas, 5, 7000)
                                .withOwnAddresses()
                                .withZones(ZONES)
                                .withFeeds(ZONES)
                                .withGateways(ZONES)
                                .withGateway("--threads", "1"),
                        node -> node.role() != Role.REPLICA);
                var client = new ApiClient(running.credentials())) {
            fleet = running;
            quotas = limits;
            api = client;
            for (LocalNode replica : fleet.nodes(Role.REPLICA)) {
                start(replica);
            }
            fleet.awaitListening();
            Publisher publisher = publishThrough("zone-0", new Results());
            try (var followed = FollowedLedger.of(urls(Role.GATEWAY), Duration.ofHours(1))) {
                ledger = followed;
                try (publisher) {
                    warmUpAndChooseRate();
                }
                boolean met = true;
                for (Trial trial : trials) {
                    met &= run(trial, new Firewall(sandbox, fleet.nodes()));
                }
                return met ? 0 : 1;
            }
        }
    }

    /** The capacity is the rate at which a fixed number of connections are answered, each asking again at once. */
    private void warmUpAndChooseRate() throws IOException, InterruptedException {
        var patient = new ClientDeadlines(Duration.ofSeconds(3), Duration.ofSeconds(3), Duration.ofSeconds(3), false);
        try (var warmUp = start(1000 * replicas, warmUpSeconds, 16, patient, new Results())) {
            warmUp.await();
        }
        limit(fleet.nodes(Role.REPLICA));
        try (var run = start(50_000 * quota * replicas, 10, 16 * replicas, patient, new Results())) {
            sleepUntil(run, 0);
            var gateways = new MetricsSince(urls(Role.GATEWAY));
            sleepUntil(run, 10);
            double capacity = gateways.riseOfAll("tipfleet_query_responses_total.*status=\"(200|404)\"}") / 10;
            rate = rate > 0 ? rate : load * capacity;
            System.out.printf("capacity %,.0f requests/s; the peak is %,.0f%n", capacity, rate);
        }
    }

    private boolean run(Trial trial, Firewall firewall) throws IOException, InterruptedException {
        FollowedLedger.awaitServing(urls(Role.REPLICA));
        String zone = fleet.node(
                        new AdminClient(api, urls(Role.COORDINATOR)).fleet().leader())
                .zone();
        List<LocalNode> lost =
                fleet.inZone(trial != Trial.LOSSY_ELSEWHERE ? zone : zone.equals("zone-0") ? "zone-1" : "zone-0");
        System.out.printf("%n%s: %s%n", trial, lost);
        var results = new Results();
        ClientDeadlines client = trial == Trial.HARSH ? ClientDeadlines.STANDARD : ClientDeadlines.WALLET;
        try (var _ = publishThrough(zone, results);
                var run = start(rate, RETURN.to(), LoadSettings.DEFAULT_CONNECTIONS, client, results)) {
            System.out.println("second 0 is " + run.measuredFrom());
            watchCalm(run);
            sleepUntil(run, LOSS.from());
            Undo cut = firewall.separate(lost, trial.isLossy() ? FaultKind.LOSSY : FaultKind.ISOLATE);
            if (trial.isLossy()) {
                watchGateways(run);
            }
            sleepUntil(run, RETURN.from());
            for (LocalNode node : trial == Trial.WIPED ? lost : List.<LocalNode>of()) {
                node.kill();
                Folders.delete(node.data());
                start(node);
            }
            cut.run();
            limit(lost.stream().filter(node -> node.role() == Role.REPLICA).toList());
            System.out.printf(
                    "all serve again at %d s%n",
                    Duration.between(run.measuredFrom(), Instant.now()).toSeconds());
            run.await();
        }
        LoadReport report = results.report(List.of(CALM, LOSS, AWAY, RETURN));
        print(report);
        LoadReport.Summary loss = report.parts().get(1);
        boolean inTime =
                loss.waitMillis().p99() <= 300 && loss.count(Count.FAILED) * 10_000 < loss.count(Count.ANSWERED);
        return report.everyAnswerRight() && (inTime || trial == Trial.HARSH);
    }

    private void watchCalm(LoadRun run) throws IOException, InterruptedException {
        sleepUntil(run, CALM.from() - 2);
        var crossing = new ZoneTraffic(fleet.file());
        var counts = new MetricsSince(urls(Role.REPLICA));
        sleepUntil(run, CALM.to() - 1);
        double crossed = crossing.blockBytes();
        double reported = counts.rise("tipfleet_relay_cross_zone_bytes_total");
        double oneCopy = counts.rise("tipfleet_relay_received_bytes_total") / replicas;
        System.out.printf(
                "between zones: %.1f copies of each block by the kernel's count, and %.1f by the replicas'; %.1f%% of the answers' bytes%n",
                crossed / oneCopy, reported / oneCopy, 100 * crossing.shareOfAnswerBytes());
    }

    private void watchGateways(LoadRun run) throws IOException, InterruptedException {
        sleepUntil(run, AWAY.from());
        var gateways = new LinkedHashMap<LocalNode, MetricsSince>();
        for (LocalNode gateway : fleet.nodes(Role.GATEWAY)) {
            gateways.put(gateway, new MetricsSince(List.of(gateway.url())));
        }
        sleepUntil(run, AWAY.to() - 1);
        for (var gateway : gateways.entrySet()) {
            double all = gateway.getValue().riseOfAll("tipfleet_query_duration_seconds_count.*");
            double quick = gateway.getValue().riseOfAll("tipfleet_query_duration_seconds_bucket.*le=\"0.1\"}");
            System.out.printf(
                    "%s: %,.0f requests, %,.0f of them over 100 ms%n", gateway.getKey(), all, Math.max(0, all - quick));
        }
    }

    private void start(LocalNode node) throws IOException {
        List<String> launcher = node.role() == Role.REPLICA ? quotas.launcher(node.id()) : List.of();
        node.start(process -> process.command().addAll(0, launcher));
    }

    private void limit(List<LocalNode> nodes) throws IOException, InterruptedException {
        for (LocalNode replica : nodes) {
            FollowedLedger.awaitServing(List.of(replica.url()));
            quotas.set(replica.id(), quota);
        }
    }

    private Publisher publishThrough(String zone, Results results) {
        List<URI> feeds = fleet.nodes(Role.FEED).stream()
                .sorted(Comparator.comparing(feed -> !zone.equals(feed.zone())))
                .map(LocalNode::url)
                .toList();
        return Publisher.start(
                LedgerSettings.of(1, blockBytes, Duration.ofSeconds(1)),
                new FeedDestination(api, feeds),
                Publisher.ENDLESS,
                new PublishLog(results.newSource()::add, null));
    }

    private LoadRun start(double perSecond, long seconds, int connections, ClientDeadlines client, Results results)
            throws IOException {
        var workload = Workload.standard(perSecond, Duration.ofSeconds(seconds), Duration.ofSeconds(8));
        var settings = new LoadSettings(urls(Role.GATEWAY), workload, ++runs, 1, connections, client, null, null);
        return LoadRun.start(settings, ledger, results.newSource()::add);
    }

    private List<URI> urls(Role role) {
        return fleet.nodes(role).stream().map(LocalNode::url).toList();
    }

    private static void sleepUntil(LoadRun run, long second) throws InterruptedException {
        Thread.sleep(Duration.between(Instant.now(), run.measuredFrom().plusSeconds(second)));
    }

    private static void print(LoadReport report) {
        System.out.println(
                "         answered  failed  retried  p50 ms  p99 ms  p99.9 ms  tip lag p50, longest ms  longest post ms  begun late");
        for (LoadReport.Summary part : report.parts()) {
            System.out.printf(
                    "%-7s %9d %7d %8d %7.1f %7.1f %9.1f %12.0f %11.0f %16.0f %11d%n",
                    part.range().name(),
                    part.count(Count.ANSWERED),
                    part.count(Count.FAILED),
                    part.count(Count.RETRIES),
                    part.waitMillis().p50(),
                    part.worstP99().millis(),
                    part.worstP999().millis(),
                    part.tipLag().p50Millis(),
                    part.tipLag().maxMillis(),
                    part.postTime().maxMillis(),
                    part.count(Count.LATE));
        }
        System.out.println("p99 of each second: "
                + report.seconds().stream()
                        .map(second -> "%.0f".formatted(second.waitMillis().p99()))
                        .toList());
        report.problems().forEach(System.out::println);
        System.out.println("every answer right: " + (report.everyAnswerRight() ? "yes" : "no"));
    }
}
