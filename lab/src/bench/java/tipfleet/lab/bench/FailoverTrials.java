package tipfleet.lab.bench;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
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
import tipfleet.lab.report.Line;
import tipfleet.lab.report.LoadReport;
import tipfleet.lab.report.ReportText;
import tipfleet.lab.report.Results;
import tipfleet.lab.report.TimeRange;
import tipfleet.lab.synthetic.FeedDestination;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.Publisher;
import tipfleet.protocol.ReplicaState;
import tipfleet.runtime.control.AdminClient;
import tipfleet.runtime.control.FleetView;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.net.ApiClient;

/** Times clients' waits on real processes while the leader fails. It only measures, so it is no test. */
@Command(name = "failover-trials", mixinStandardHelpOptions = true, showDefaultValues = true)
final class FailoverTrials implements Callable<Integer> {
    private static final int REPLICAS = 5;
    private static final int COORDINATORS = 3;
    private static final LedgerSettings LEDGER = LedgerSettings.of(1, 200_000, Duration.ofSeconds(2));
    private static final Duration WARM_UP = Duration.ofSeconds(10);
    private static final Duration OUTAGE = Duration.ofSeconds(4);
    private static final Duration LONGEST_TRIAL = Duration.ofMinutes(1);

    @Option(names = "--trials", defaultValue = "20", description = "Kills and pauses of the leader, in turn.")
    private int trials;

    @Option(names = "--trial-rate", defaultValue = "2000", description = "Requests a second during the trials.")
    private int trialRate;

    @Option(names = "--rates", split = ",", defaultValue = "1000,30000", description = "Rates to run with no fault.")
    private List<Integer> rates;

    @Option(names = "--seconds", defaultValue = "30", description = "The time at each of those rates.")
    private int seconds;

    @Option(names = "--seed", defaultValue = "1", description = "Of the moments of the faults.")
    private long seed;

    @Option(names = "--dir", defaultValue = "${sys:java.io.tmpdir}", description = "Where to make the fleet's folder.")
    private Path parent;

    private final List<Line> published = new CopyOnWriteArrayList<>();
    private LocalFleet fleet;
    private AdminClient admin;
    private List<URI> replicas;

    public static void main(String[] args) {
        System.exit(new CommandLine(new FailoverTrials())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(args));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        var log = new PublishLog(published::add, null);
        try (var scratch = Scratch.create(parent, 1_000_000_000);
                var running = LocalFleet.start(FleetSettings.onFreePorts(scratch.directory(), REPLICAS, COORDINATORS));
                var api = new ApiClient(running.credentials());
                var _ = Publisher.start(
                        LEDGER, new FeedDestination(api, running.feed().url()), Publisher.ENDLESS, log)) {
            fleet = running;
            admin = new AdminClient(api, urls(Role.COORDINATOR));
            replicas = urls(Role.REPLICA);
            try (var ledger = FollowedLedger.of(replicas, LONGEST_TRIAL.multipliedBy(trials))) {
                boolean right = true;
                for (int rate : rates) {
                    right &= runCalmly(ledger, rate);
                }
                return (trials == 0 || runTrials(ledger)) && right ? 0 : 1;
            }
        }
    }

    private boolean runCalmly(FollowedLedger ledger, int rate) throws IOException, InterruptedException {
        var results = new Results();
        MetricsSince leader;
        MetricsSince servers;
        try (var run = warmUp(ledger, rate, Duration.ofSeconds(seconds), results)) {
            leader = new MetricsSince(List.of(awaitWholeFleet().url()));
            servers = new MetricsSince(replicas);
            run.await();
        }
        published.forEach(results.newSource()::add);
        LoadReport report = results.report(List.of());
        double waited = servers.rise("tipfleet_query_gate_wait_seconds_count");
        System.out.printf(
                "At %,d requests/s: the leader receives %.0f and sends %.0f messages a second. Of %,d requests,"
                        + " %,.0f waited for the tip, %,.0f of them over 5 ms%n%s",
                rate,
                leader.rise("tipfleet_coordinator_received_messages_total") / seconds,
                leader.rise("tipfleet_coordinator_sent_messages_total") / seconds,
                report.whole().count(Count.ANSWERED),
                waited,
                waited - servers.rise("tipfleet_query_gate_wait_seconds_bucket{le=\"0.005\"}"),
                ReportText.of(report));
        return report.everyAnswerRight();
    }

    private boolean runTrials(FollowedLedger ledger) throws IOException, InterruptedException {
        var results = new Results();
        var ranges = new ArrayList<TimeRange>();
        var random = new Random(seed);
        try (var run = warmUp(ledger, trialRate, LONGEST_TRIAL.multipliedBy(trials), results)) {
            for (int trial = 0; trial < trials; trial++) {
                LocalNode leader = awaitWholeFleet();
                Thread.sleep(1000 + random.nextLong(LEDGER.interval().toMillis()));
                long from = Duration.between(run.measuredFrom(), Instant.now()).toSeconds();
                ranges.add(new TimeRange(strike(leader, trial % 2 == 0), from, from + OUTAGE.toSeconds() + 1));
            }
            awaitWholeFleet();
        }
        LoadReport report = results.report(ranges);
        report.parts().forEach(FailoverTrials::printTrial);
        printTrial(report.whole());
        report.problems().forEach(System.out::println);
        return report.everyAnswerRight();
    }

    /** Starts a load, and returns when its measured time begins. */
    private LoadRun warmUp(FollowedLedger ledger, int rate, Duration duration, Results results)
            throws IOException, InterruptedException {
        var workload = Workload.standard(rate, duration, WARM_UP);
        var settings = new LoadSettings(
                replicas, workload, seed, LoadSettings.threadsFor(workload), ClientDeadlines.STANDARD, null, null);
        var run = LoadRun.start(settings, ledger, results.newSource()::add);
        Thread.sleep(Duration.between(Instant.now(), run.measuredFrom()));
        return run;
    }

    private static String strike(LocalNode leader, boolean kill) throws IOException, InterruptedException {
        if (kill) {
            leader.kill();
            Thread.sleep(OUTAGE);
            leader.start();
            return "killed";
        }
        leader.pause();
        Thread.sleep(OUTAGE);
        leader.resume();
        return "paused";
    }

    private static void printTrial(LoadReport.Summary trial) {
        System.out.printf(
                "%-9s at %3d s: %d failed, %d refused, p99 %s, longest wait %s, longest gap %d ms, %d begun late%n",
                trial.range().name(),
                trial.range().from(),
                trial.count(Count.FAILED),
                trial.count(Count.REFUSED),
                ReportText.millis(trial.waitMillis().p99()),
                ReportText.millis(trial.waitMillis().max()),
                trial.longestGapMillis(),
                trial.count(Count.LATE));
    }

    /** Returns the leader, once every coordinator votes and every replica serves. */
    private LocalNode awaitWholeFleet() throws IOException, InterruptedException {
        Instant deadline = Instant.now().plus(LONGEST_TRIAL);
        while (Instant.now().isBefore(deadline)) {
            FleetView view = admin.fleet();
            if (view.leader() != null
                    && view.count(ReplicaState.SERVING) == REPLICAS
                    && view.coordinators().stream()
                            .allMatch(node -> Set.of("leader", "follower").contains(node.role()))) {
                return fleet.node(view.leader());
            }
            Thread.sleep(200);
        }
        throw new IllegalStateException("the fleet did not recover: " + admin.fleet());
    }

    private List<URI> urls(Role role) {
        return fleet.nodes(role).stream().map(LocalNode::url).toList();
    }
}
