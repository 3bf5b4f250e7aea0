package tipfleet.lab.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.lab.fleet.Cores;
import tipfleet.lab.fleet.FleetSettings;
import tipfleet.lab.fleet.LocalFleet;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.lab.load.FollowedLedger;
import tipfleet.lab.load.Progress;
import tipfleet.lab.load.PublishLog;
import tipfleet.lab.load.Workload;
import tipfleet.lab.report.Line;
import tipfleet.lab.report.LoadReport;
import tipfleet.lab.report.ReportText;
import tipfleet.lab.synthetic.FeedDestination;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.Publisher;
import tipfleet.runtime.control.AdminClient;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.os.Units;

/** Runs the benchmark. Versions are compared by its last lines, so their form must not change. */
public final class Bench {
    private static final int COORDINATORS = 3;
    private static final Duration START_UP = Duration.ofSeconds(10);
    private static final int SHOWN_LOG_LINES = 20;

    /** A block takes its file's size and about a quarter more in the base store's index. */
    private static final double DISK_PER_BLOCK_BYTE = 1.25;

    private final BenchSettings settings;
    private final PrintWriter out;
    private final Consumer<Line> results;
    private final Meter meter = new Meter();

    /** The lines of the fleet's run, without the one-core search, also go to {@code results}. */
    public Bench(BenchSettings settings, PrintWriter out, Consumer<Line> results) {
        this.settings = settings;
        this.out = out;
        this.results = results;
    }

    /** Returns whether every answer was right, and every node and the publisher lasted. */
    public boolean run() throws IOException, InterruptedException {
        if (settings.search().steps() > 0) {
            Cores.requirePinnable(settings.search().core());
        }
        try (var scratch = Scratch.create(settings.scratch(), diskBytes())) {
            out.printf(
                    "Starting %d replicas in %s, which will grow to about %s%nLedger: %s%n",
                    settings.replicas(), scratch.directory(), Units.formatBytes(diskBytes()), settings.ledger());
            var shape = FleetSettings.onFreePorts(scratch.directory(), settings.replicas(), COORDINATORS)
                    .with(Role.REPLICA, settings.replicaArguments().toArray(String[]::new))
                    .withGateway();
            var log = new PublishLog(results.andThen(meter::notePublished), null);
            try (var fleet = LocalFleet.start(shape, node -> node.role() != Role.GATEWAY);
                    var api = new ApiClient(fleet.credentials());
                    var publisher = Publisher.start(
                            settings.ledger(), new FeedDestination(api, fleet.feedUrls()), Publisher.ENDLESS, log)) {
                List<URI> coordinators = fleet.nodes(Role.COORDINATOR).stream()
                        .map(LocalNode::url)
                        .toList();
                return measure(fleet, publisher, new AdminClient(api, coordinators));
            }
        }
    }

    private boolean measure(LocalFleet fleet, Publisher publisher, AdminClient admin)
            throws IOException, InterruptedException {
        List<LocalNode> replicas = fleet.nodes(Role.REPLICA);
        List<URI> urls = replicas.stream().map(LocalNode::url).toList();
        try (var ledger = FollowedLedger.of(urls, wholeTime())) {
            FollowedLedger.awaitServing(urls);
            var progress = new Progress(out, settings.workload()).andThen(results);
            LoadReport report = meter.measure(ledger, urls, settings.workload(), progress);
            out.print(ReportText.of(report));
            boolean nodesLasted = reportDeadNodes(fleet, out);
            OneCorePhase.Rates oneCore = settings.search().steps() > 0 && nodesLasted
                    ? new OneCorePhase(settings, meter, ledger, out)
                            .run(replicas, fleet.nodes(Role.GATEWAY).getFirst(), admin)
                    : null;
            if (publisher.finished().isDone()) {
                publisher.await();
            }
            printNumbers(report.whole(), oneCore);
            return nodesLasted && meter.everyAnswerRight();
        }
    }

    /** Returns whether every node is alive. */
    static boolean reportDeadNodes(LocalFleet fleet, PrintWriter out) throws IOException {
        List<LocalNode> dead =
                fleet.startedNodes().stream().filter(node -> !node.isAlive()).toList();
        for (LocalNode node : dead) {
            List<String> lines = Files.readAllLines(node.log());
            out.printf("%s died with status %d; its log ends:%n", node, node.exitStatus());
            lines.stream().skip(Math.max(0, lines.size() - SHOWN_LOG_LINES)).forEach(out::println);
        }
        return dead.isEmpty();
    }

    private void printNumbers(LoadReport.Summary fleet, OneCorePhase.@Nullable Rates oneCore) {
        out.printf(
                Locale.ROOT,
                """

                post time: p50 %.0f ms, p99 %.0f ms
                requests/s on one core behind a gateway: %s
                every answer right: %s
                wait, p99 in the worst 10 s: %.2f ms
                tip lag: p50 %.0f ms, p99 %.0f ms, with %.2f%% of replicas serving
                requests/s on one core: %s
                """,
                fleet.postTime().p50Millis(),
                fleet.postTime().p99Millis(),
                oneCore == null ? "not measured" : Long.toString(oneCore.behindGateway()),
                meter.everyAnswerRight() ? "yes" : "NO",
                fleet.worstP99().millis(),
                fleet.tipLag().p50Millis(),
                fleet.tipLag().p99Millis(),
                fleet.servingPercent(),
                oneCore == null ? "not measured" : Long.toString(oneCore.direct()));
    }

    static Duration fleetTime(Workload workload) {
        return START_UP.plus(workload.warmUp()).plus(workload.duration());
    }

    private Duration wholeTime() {
        return fleetTime(settings.workload()).plus(OneCorePhase.expectedTime(settings.search()));
    }

    private long diskBytes() {
        int lastingReplicas = Math.min(settings.replicas(), OneCorePhase.REPLICAS);
        return Math.max(
                diskBytes(settings.ledger(), settings.replicas(), fleetTime(settings.workload())),
                diskBytes(settings.ledger(), lastingReplicas, wholeTime()));
    }

    /** The feed keeps at most one more copy. */
    static long diskBytes(LedgerSettings ledger, int replicas, Duration time) {
        double blockBytes = ledger.blockBytes() * (replicas * DISK_PER_BLOCK_BYTE + 1);
        return (long) (ledger.blocksIn(time) * blockBytes);
    }
}
