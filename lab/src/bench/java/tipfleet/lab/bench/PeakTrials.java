package tipfleet.lab.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tipfleet.lab.fleet.FreePorts;
import tipfleet.lab.load.ClientDeadlines;
import tipfleet.lab.load.FollowedLedger;
import tipfleet.lab.load.LoadRun;
import tipfleet.lab.load.LoadSettings;
import tipfleet.lab.load.PublishLog;
import tipfleet.lab.load.Workload;
import tipfleet.lab.load.Workload.Burst;
import tipfleet.lab.load.Workload.Kind;
import tipfleet.lab.report.Count;
import tipfleet.lab.report.IntervalStats;
import tipfleet.lab.report.Line;
import tipfleet.lab.report.LoadReport;
import tipfleet.lab.report.Results;
import tipfleet.lab.synthetic.FeedDestination;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.Publisher;
import tipfleet.runtime.control.FleetFile;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.Credentials;

/**
 * Overloads real processes whose replicas are the bottleneck, and checks every answer.
 *
 * <p>The capacity is the rate at which a fixed number of connections are answered, each asking again at once. That keeps
 * every replica busy and refuses nothing, so it needs no search. It is taken before and after each trial, since hosts drift.
 */
@Command(name = "peak", mixinStandardHelpOptions = true, showDefaultValues = true)
final class PeakTrials implements Callable<Integer> {
    enum Trial {
        CALM,
        SURGE,
        RESTART
    }

    /** A fleet cannot tell a retry from a first attempt, so the answers that it gives to retries are never timely. */
    @SuppressWarnings("ImmutableEnumChecker") // The deadlines are a record of values.
    enum Client {
        /** Gives up after a second, so all that is offered reaches the gateway once. */
        IMPATIENT(1, 1, false, 8_000),
        /** Retries at once for 5 s, and leaves a gateway that refuses until its next health check. */
        HARSH(3, 5, true, 3_000);

        final ClientDeadlines deadlines;
        final int connections;

        Client(int hedgeSeconds, int requestSeconds, boolean harsh, int connections) {
            deadlines = new ClientDeadlines(
                    Duration.ofSeconds(hedgeSeconds), Duration.ofSeconds(3), Duration.ofSeconds(requestSeconds), harsh);
            this.connections = connections;
        }
    }

    /** No cache helps with these, and they are of one cost class, so a fleet cannot raise its count by choosing the cheap ones. */
    private static final Map<Kind, Double> MIX = Map.of(Kind.HISTORY, 1.0, Kind.BALANCES, 1.0);

    private static final Workload.Keys KEYS = new Workload.Keys(0, 0, 60, 0, 0);
    private static final LedgerSettings LEDGER =
            LedgerSettings.of(1, 100_000, Duration.ofSeconds(1)).withForkPercent(0);
    private static final String ANSWERS =
            "tipfleet_query_responses_total\\{route=\"(history|balances)\",status=\"200\"}";
    private static final Duration TIMELY = Duration.ofSeconds(1);
    private static final double PEAK_LOAD = 0.6;
    private static final int CONNECTIONS_PER_REPLICA = 48;
    private static final int CALM_SECONDS = 10;
    private static final int ROW_SECONDS = 5;

    @Parameters(defaultValue = "CALM,SURGE,RESTART", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
    private List<Trial> trials;

    @Option(names = "--home", defaultValue = "${sys:tipfleet.home}", description = "The built checkout to measure.")
    private Path home;

    @Option(names = "--replicas", defaultValue = "5", description = "Eight or more share their history.")
    private int replicas;

    @Option(names = "--quota", defaultValue = "0.15", description = "The part of a core that each replica gets.")
    private double quota;

    @Option(names = "--period", defaultValue = "10", description = "Of the quota, in ms. Containers have 100.")
    private int periodMillis;

    @Option(
            names = "--warm-up",
            defaultValue = "100",
            description = "Seconds with a whole core each. History is first sealed after 50.")
    private int warmUpSeconds;

    @Option(
            names = "--clients",
            defaultValue = "IMPATIENT",
            split = ",",
            description = "Any of ${COMPLETION-CANDIDATES}.")
    private List<Client> clients;

    @Option(
            names = "--threads",
            defaultValue = "1",
            description = "Of the client. Give it one for each 15,000 requests/s.")
    private int threads;

    @Option(names = "--dir", defaultValue = "${sys:java.io.tmpdir}", description = "Where to make the fleet's folder.")
    private Path parent;

    private final List<Line> published = new CopyOnWriteArrayList<>();
    private OutsideFleet fleet;
    private Quotas quotas;
    private FollowedLedger ledger;
    private Client client = Client.HARSH;
    private long runs;
    private boolean everyAnswerRight = true;

    public static void main(String[] args) {
        System.exit(new CommandLine(new PeakTrials())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(args));
    }

    @Override
    public Integer call() throws Exception {
        var options = List.of("--replicas=" + replicas, "--base-port=" + FreePorts.findRange(50 + 3 * replicas));
        try (var scratch = Scratch.create(parent, 2_000_000_000);
                var limits = new Quotas(Duration.ofMillis(periodMillis));
                var running = new OutsideFleet(home, scratch.directory(), options);
                var api = new ApiClient(Credentials.load(running.credentials()));
                var _ = Publisher.start(
                        LEDGER,
                        new FeedDestination(api, running.urls(Role.FEED).getFirst()),
                        Publisher.ENDLESS,
                        new PublishLog(published::add, null));
                var followed = FollowedLedger.of(running.urls(Role.GATEWAY), Duration.ofHours(1))) {
            fleet = running;
            quotas = limits;
            ledger = followed;
            for (FleetFile.Node replica : fleet.nodes(Role.REPLICA)) {
                fleet.kill(replica);
                fleet.restart(replica, quotas.launcher(replica.id()));
            }
            FollowedLedger.awaitServing(fleet.urls(Role.REPLICA));
            new Run(3000 * replicas, warmUpSeconds, CONNECTIONS_PER_REPLICA * replicas, List.of()).finish();
            for (FleetFile.Node replica : fleet.nodes(Role.REPLICA)) {
                quotas.set(replica.id(), quota);
            }
            boolean met = true;
            for (Trial trial : trials) {
                for (Client kind : clients) {
                    client = kind;
                    System.out.println(trial + " with the " + kind + " client");
                    met &= switch (trial) {
                        case CALM -> calm();
                        case SURGE -> surge();
                        case RESTART -> restart();
                    };
                }
            }
            System.out.println("every answer right: " + (everyAnswerRight ? "yes" : "no"));
            return met && everyAnswerRight ? 0 : 1;
        }
    }

    /** Half of the load that the other trials begin with. */
    private boolean calm() throws Exception {
        int end = CALM_SECONDS + 20;
        var run = new Run(PEAK_LOAD / 2 * steadyCapacity(), end, client.connections, List.of());
        run.sleepUntil(CALM_SECONDS);
        var gateways = new MetricsSince(fleet.urls(Role.GATEWAY));
        run.finish().print();
        double hedged = gateways.rise("tipfleet_gateway_hedges_total") / gateways.riseOfAll(ANSWERS);
        System.out.printf("calm: %.1f%% hedged%n", 100 * hedged);
        return hedged < 0.03;
    }

    /** Three times the capacity for 30 s. */
    private boolean surge() throws Exception {
        int calmAgain = CALM_SECONDS + 30;
        int end = calmAgain + 15;
        double before = steadyCapacity();
        double times = 3 / PEAK_LOAD;
        // Bursts end with their period, so the second undoes the first.
        var run = new Run(
                PEAK_LOAD * before,
                end,
                client.connections,
                List.of(burst(CALM_SECONDS, end, times), burst(calmAgain, end, 1 / times)));
        run.finish().print();
        double after = capacity();
        double share = run.timelyRate(CALM_SECONDS, calmAgain) / ((before + after) / 2);
        IntervalStats later = run.between(calmAgain + 5, end);
        System.out.printf(
                "surge: timely answers %.0f%% of capacity (%,.0f and %,.0f/s); from 5 s after it, p99 %.0f ms and %d failed; longest tip lag %.0f ms%n",
                100 * share, before, after, later.waitMillis(99), later.get(Count.FAILED), run.longestLagMillis);
        return share >= 0.85
                && later.get(Count.FAILED) == 0
                && later.waitMillis(99) <= 300
                && run.longestLagMillis <= 5000;
    }

    /** 60% of the replicas are killed, and started again after 20 s. They have a whole core until they are ready. */
    private boolean restart() throws Exception {
        int end = CALM_SECONDS + 70;
        double capacity = steadyCapacity();
        List<FleetFile.Node> victims = fleet.nodes(Role.REPLICA).subList(0, Math.round(0.6f * replicas));
        var run = new Run(PEAK_LOAD * capacity, end, client.connections, List.of());
        run.sleepUntil(CALM_SECONDS);
        victims.parallelStream().forEach(fleet::kill);
        run.sleepUntil(CALM_SECONDS + 20);
        for (FleetFile.Node victim : victims) {
            fleet.restart(victim, quotas.launcher(victim.id()));
        }
        for (FleetFile.Node victim : victims) {
            FollowedLedger.awaitServing(List.of(victim.url()));
            quotas.set(victim.id(), quota);
        }
        int back = run.second();
        run.finish().print();
        double share = IntStream.rangeClosed(CALM_SECONDS, end - 10)
                        .mapToDouble(from -> run.timelyRate(from, from + 10))
                        .min()
                        .orElseThrow()
                / (capacity * (replicas - victims.size()) / replicas);
        long failedLate = run.between(back + 15, end).get(Count.FAILED);
        System.out.printf(
                "restart: timely answers in the worst 10 s %.0f%% of the survivors' part of %,.0f/s; back at %d s, and %d failed from 15 s later; longest tip lag %.0f ms%n",
                100 * share, capacity, back, failedLate, run.longestLagMillis);
        return share >= 0.85 && failedLate == 0 && run.longestLagMillis <= 5000;
    }

    /** It rises for as long as the replicas are compiling. */
    private double steadyCapacity() throws Exception {
        double last = capacity();
        double next = capacity();
        while (next > 1.05 * last) {
            last = next;
            next = capacity();
        }
        return (last + next) / 2;
    }

    private double capacity() throws Exception {
        int seconds = 10;
        var run = new Run(30_000 * quota * replicas, seconds, CONNECTIONS_PER_REPLICA * replicas, List.of());
        run.sleepUntil(0);
        var gateways = new MetricsSince(fleet.urls(Role.GATEWAY));
        run.sleepUntil(seconds);
        double answered = gateways.riseOfAll(ANSWERS);
        run.finish();
        return answered / seconds;
    }

    private double replicaSeconds() {
        return fleet.nodes(Role.REPLICA).stream()
                .flatMap(replica ->
                        ProcessHandle.of(fleet.pid(replica))
                                .flatMap(process -> process.info().totalCpuDuration())
                                .stream())
                .mapToDouble(used -> used.toNanos() / 1e9)
                .sum();
    }

    private static Burst burst(int from, int end, double times) {
        return new Burst(Duration.ofSeconds(end), Duration.ofSeconds(end - from), times);
    }

    /** One load on the gateways. Its seconds count from the end of a short warm-up. */
    private final class Run {
        private final List<Line> lines = new ArrayList<>();
        private final LoadRun load;
        private final int seconds;
        private final MetricsSince gateways = new MetricsSince(fleet.urls(Role.GATEWAY));
        private final List<String> fleetRows = new CopyOnWriteArrayList<>();
        private final FutureTask<Void> sampling = new FutureTask<>(this::sampleFleet);
        private double longestLagMillis;

        Run(double rate, int seconds, int connections, List<Burst> bursts) throws IOException {
            this.seconds = seconds;
            var workload = new Workload(rate, Duration.ofSeconds(seconds), Duration.ofSeconds(4), MIX, KEYS, bursts);
            load = LoadRun.start(
                    new LoadSettings(
                            fleet.urls(Role.GATEWAY),
                            workload,
                            ++runs,
                            threads,
                            connections / threads,
                            client.deadlines,
                            null,
                            null),
                    ledger,
                    lines::add);
            Thread.startVirtualThread(sampling);
        }

        private Void sampleFleet() throws IOException, InterruptedException {
            sleepUntil(0);
            for (int end = ROW_SECONDS; end <= seconds; end += ROW_SECONDS) {
                var row = new MetricsSince(fleet.urls(Role.GATEWAY));
                double usedSeconds = replicaSeconds();
                sleepUntil(end);
                double used = (replicaSeconds() - usedSeconds) / ROW_SECONDS / replicas / quota;
                fleetRows.add("%10.0f %8.0f".formatted(row.riseOfAll(ANSWERS) / ROW_SECONDS, 100 * Math.max(0, used)));
            }
            return null;
        }

        int second() {
            return (int) Duration.between(load.measuredFrom(), Instant.now()).toSeconds();
        }

        void sleepUntil(int second) throws InterruptedException {
            Thread.sleep(Duration.between(Instant.now(), load.measuredFrom().plusSeconds(second)));
        }

        Run finish() throws Exception {
            try (load) {
                load.await();
            }
            sampling.get();
            var results = new Results();
            lines.forEach(results.newSource()::add);
            published.forEach(results.newSource()::add);
            LoadReport report = results.report(List.of());
            report.problems().forEach(System.out::println);
            everyAnswerRight &= report.everyAnswerRight();
            longestLagMillis = report.whole().tipLag().maxMillis();
            return this;
        }

        IntervalStats between(int from, int to) {
            long zero = load.measuredFrom().getEpochSecond();
            var sum = new IntervalStats(zero + from);
            for (Line line : lines) {
                if (line instanceof Line.Second one && one.second() >= zero + from && one.second() < zero + to) {
                    sum.add(IntervalStats.of(one));
                }
            }
            return sum;
        }

        double timelyRate(int from, int to) {
            return (double) between(from, to).answeredWithin(TIMELY) / (to - from);
        }

        void print() throws IOException {
            System.out.println("second 0 is " + load.measuredFrom());
            System.out.printf(
                    "%,.0f hedges and %,.0f retries by the gateway%n",
                    gateways.rise("tipfleet_gateway_hedges_total"), gateways.rise("tipfleet_gateway_retries_total"));
            System.out.println(
                    "   s  offered/s  timely/s  failed/s  refused/s    p50 ms    p99 ms  answers/s  quota %");
            for (int from = 0; from < seconds; from += ROW_SECONDS) {
                IntervalStats row = between(from, from + ROW_SECONDS);
                System.out.printf(
                        "%4d %10d %9.0f %9d %10d %9.0f %9.0f %s%n",
                        from,
                        row.requests() / ROW_SECONDS,
                        timelyRate(from, from + ROW_SECONDS),
                        row.get(Count.FAILED) / ROW_SECONDS,
                        row.get(Count.REFUSED) / ROW_SECONDS,
                        row.waitMillis(50),
                        row.waitMillis(99),
                        fleetRows.get(from / ROW_SECONDS));
            }
        }
    }
}
