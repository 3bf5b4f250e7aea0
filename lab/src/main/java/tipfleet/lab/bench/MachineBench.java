package tipfleet.lab.bench;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.summingDouble;
import static java.util.stream.Collectors.toList;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import tipfleet.lab.fleet.FleetSettings;
import tipfleet.lab.fleet.LocalFleet;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.lab.fleet.MachineSize;
import tipfleet.lab.fleet.MachineUse;
import tipfleet.lab.fleet.MachineUse.ThreadUse;
import tipfleet.lab.load.ClientDeadlines;
import tipfleet.lab.load.FollowedLedger;
import tipfleet.lab.load.LoadRun;
import tipfleet.lab.load.LoadSettings;
import tipfleet.lab.load.Progress;
import tipfleet.lab.load.PublishLog;
import tipfleet.lab.load.Workload;
import tipfleet.lab.report.Line;
import tipfleet.lab.report.LoadReport;
import tipfleet.lab.report.ReportText;
import tipfleet.lab.report.Results;
import tipfleet.lab.synthetic.FeedDestination;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.Publisher;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.net.ApiClient;

/** Finds out whether this machine carries a rate, with a whole fleet and its clients on it, and what is full if not. */
public final class MachineBench {
    private static final int COORDINATORS = 3;
    private static final String CLIENT = "client";

    /** Kinds of threads that take fewer cores are left out of the table. */
    private static final double LEAST_SHOWN_CORES = 0.1;

    /**
     * One run.
     *
     * @param gateways with none, clients ask the replicas
     * @param waitGoal the p99 that the worst 10 s must keep
     */
    public record Settings(
            Path scratch,
            int replicas,
            int gateways,
            int gatewayThreads,
            int clientThreads,
            LedgerSettings ledger,
            Workload workload,
            Duration waitGoal) {}

    private final Settings settings;
    private final PrintWriter out;
    private final List<Line> published = new CopyOnWriteArrayList<>();

    public MachineBench(Settings settings, PrintWriter out) {
        this.settings = settings;
        this.out = out;
    }

    /** Returns whether the goal was met, with every answer right and every node alive. */
    public boolean run() throws IOException, InterruptedException {
        Duration time = Bench.fleetTime(settings.workload());
        long diskBytes = Bench.diskBytes(settings.ledger(), settings.replicas(), time);
        try (var scratch = Scratch.create(settings.scratch(), diskBytes)) {
            out.printf(
                    "Replicas: %d. Gateways: %d, with %d threads each. Client threads: %d%nLedger: %s%n",
                    settings.replicas(),
                    settings.gateways(),
                    settings.gatewayThreads(),
                    settings.clientThreads(),
                    settings.ledger());
            var shape = FleetSettings.onFreePorts(scratch.directory(), settings.replicas(), COORDINATORS)
                    .withGateways(settings.gateways())
                    .with(Role.GATEWAY, "--threads", Integer.toString(settings.gatewayThreads()))
                    .movedToFreePorts();
            var machine = MachineSize.ofThisMachine();
            try (var fleet = LocalFleet.open(shape, role -> machine.jvmOptions(role, settings.replicas()))) {
                fleet.startAll();
                boolean met = measureWhilePublishing(fleet, time);
                return Bench.reportDeadNodes(fleet, out) && met;
            }
        }
    }

    private boolean measureWhilePublishing(LocalFleet fleet, Duration time) throws IOException, InterruptedException {
        try (var api = new ApiClient(fleet.credentials());
                var publisher = Publisher.start(
                        settings.ledger(),
                        new FeedDestination(api, fleet.feedUrls()),
                        Publisher.ENDLESS,
                        new PublishLog(published::add, null))) {
            boolean met = measure(fleet, time);
            if (publisher.finished().isDone()) {
                publisher.await();
            }
            return met;
        }
    }

    private boolean measure(LocalFleet fleet, Duration time) throws IOException, InterruptedException {
        List<URI> urls = fleet.nodes(settings.gateways() > 0 ? Role.GATEWAY : Role.REPLICA).stream()
                .map(LocalNode::url)
                .toList();
        Map<String, Long> processes = new HashMap<>(fleet.processes());
        processes.put(CLIENT, ProcessHandle.current().pid());
        Workload workload = settings.workload();
        var load = new LoadSettings(urls, workload, 1, settings.clientThreads(), ClientDeadlines.WALLET, null, null);
        var results = new Results();
        MachineUse use;
        try (var ledger = FollowedLedger.of(urls, time)) {
            FollowedLedger.awaitServing(urls);
            try (var run = LoadRun.start(load, ledger, new Progress(out, workload).andThen(results.newSource()::add))) {
                Thread.sleep(Duration.between(Instant.now(), run.measuredFrom()));
                var first = MachineUse.Reading.of(processes);
                Thread.sleep(workload.duration());
                use = MachineUse.Reading.of(processes).since(first);
                run.await();
            }
        }
        published.forEach(results.newSource()::add);
        LoadReport report = results.report(List.of());
        out.print(ReportText.of(report));
        printUse(use, report.whole().answersPerSecond());
        return printVerdict(report, use);
    }

    private void printUse(MachineUse use, double rate) {
        out.printf(
                Locale.ROOT,
                "%.1f of %d cores were busy, and %.1f of those stolen%n%-12s %5s %10s %8s  %s%n",
                use.busyCores(),
                use.cores(),
                use.stolenCores(),
                "",
                "Cores",
                "us/answer",
                "Busiest",
                "Cores by thread");
        use.threads().stream()
                .collect(groupingBy(thread -> kind(thread.process()), TreeMap::new, toList()))
                .forEach((role, threads) -> {
                    double cores =
                            threads.stream().mapToDouble(ThreadUse::running).sum();
                    out.printf(
                            Locale.ROOT,
                            "%-12s %5.1f %10.1f %7.0f%%  %s%n",
                            role,
                            cores,
                            1e6 * cores / rate,
                            100 * threads.getFirst().busy(),
                            coresByKind(threads));
                });
    }

    private static String coresByKind(List<ThreadUse> threads) {
        return threads.stream()
                .collect(groupingBy(thread -> kind(thread.name()), summingDouble(ThreadUse::running)))
                .entrySet()
                .stream()
                .filter(kind -> kind.getValue() >= LEAST_SHOWN_CORES)
                .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
                .map(kind -> String.format(Locale.ROOT, "%s %.1f", kind.getKey(), kind.getValue()))
                .collect(joining(", "));
    }

    private static String kind(String name) {
        return name.replaceFirst("[-#0-9]+$", "");
    }

    private boolean printVerdict(LoadReport report, MachineUse use) {
        double p99 = report.whole().worstP99().millis();
        double goal = settings.waitGoal().toNanos() / 1e6;
        boolean met = report.everyAnswerRight() && p99 <= goal;
        out.printf(
                Locale.ROOT,
                "%s: %,.0f requests/s at a p99 of %s in the worst 10 s; the goal is %s%n",
                met ? "Met" : "Missed",
                settings.workload().rate(),
                ReportText.millis(p99),
                ReportText.millis(goal));
        if (p99 > goal) {
            out.println("Full: " + use.fullPart().orElse("nothing on average, so the waits come from stalls"));
        }
        return met;
    }
}
