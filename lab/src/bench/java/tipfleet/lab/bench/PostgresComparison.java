package tipfleet.lab.bench;

import static java.util.stream.Collectors.joining;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tipfleet.lab.fleet.Cores;
import tipfleet.lab.fleet.FleetSettings;
import tipfleet.lab.fleet.FreePorts;
import tipfleet.lab.fleet.LocalFleet;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.lab.fleet.MachineSize;
import tipfleet.lab.fleet.MachineUse;
import tipfleet.lab.load.ClientDeadlines;
import tipfleet.lab.load.FollowedLedger;
import tipfleet.lab.load.LoadRun;
import tipfleet.lab.load.LoadSettings;
import tipfleet.lab.load.PublishLog;
import tipfleet.lab.load.Workload;
import tipfleet.lab.report.Count;
import tipfleet.lab.report.Line;
import tipfleet.lab.report.LoadReport;
import tipfleet.lab.report.Results;
import tipfleet.lab.synthetic.Destination;
import tipfleet.lab.synthetic.FeedDestination;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.Publisher;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.os.Folders;

/** Gives a fleet and PostgreSQL the same cores, blocks and checked queries, in turn. */
@Command(
        name = "bench/postgres",
        description = "Compare a fleet with PostgreSQL behind a thin HTTP server. Exits with 1 if an answer was wrong.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        sortOptions = false)
final class PostgresComparison implements Callable<Integer> {
    private static final String SETTINGS = "-c synchronous_commit=off -c wal_level=minimal -c max_wal_senders=0"
            + " -c max_wal_size=16GB -c wal_buffers=64MB -c checkpoint_timeout=30min -c work_mem=64MB"
            + " -c temp_buffers=64MB -c jit=off -c random_page_cost=1 -c max_parallel_workers_per_gather=0";
    private static final Duration INTERVAL = Duration.ofSeconds(2);
    private static final Duration SETTLING = Duration.ofSeconds(2);
    private static final List<Integer> GOALS_MILLIS = List.of(10, 50);
    private static final double LONGEST_TIP_LAG_MILLIS = 5000;
    private static final double IDLE_RATE = 100;

    /** With one server, a second attempt would only add to its load. */
    private static final ClientDeadlines PATIENT =
            new ClientDeadlines(Duration.ofSeconds(3), Duration.ofSeconds(3), Duration.ofSeconds(3), false);

    enum Contender {
        postgres,
        tipfleet
    }

    @Option(names = "--programs", required = true, description = "PostgreSQL's bin folder.")
    private Path programs;

    @Option(names = "--turns", split = ",", description = "What to measure, in order.")
    private List<Contender> turns = List.of(Contender.values());

    @Option(names = "--cores", description = "For the servers. The client and the publisher get the rest.")
    private int coreCount = 8;

    @Option(names = "--block-megabytes")
    private int blockMegabytes = 25;

    @Option(names = "--rate", description = "Of the warm-up, and of the step that gives a request's cost.")
    private double commonRate = 20_000;

    @Option(names = "--first-rate", description = "Where the search for the highest rates begins.")
    private double firstRate = 40_000;

    @Option(names = "--steps", description = "How many rates the search tries.")
    private int searchSteps = 7;

    @Option(names = "--seconds", description = "Of each step. The warm-up takes twice that.")
    private int seconds = 8;

    @Option(names = "--shared-buffers")
    private String sharedBuffers = "8GB";

    @Option(names = "--copiers", description = "Connections that copy payments. With 0, a block is one transaction.")
    private int copiers = 1;

    @Option(names = "--http-threads")
    private int httpThreads = 4;

    @Option(names = "--connections", description = "From each HTTP thread to PostgreSQL.")
    private int connections = 2;

    private final List<Line> published = new CopyOnWriteArrayList<>();
    private List<Integer> cores;
    private boolean everyAnswerRight = true;

    private record Step(double rate, LoadReport.Summary figures, double busyCores) {
        /** A publisher that is held up posts fewer blocks, so that must fail a step too. */
        boolean meets(int goalMillis) {
            return figures.waitMillis().p99() <= goalMillis
                    && figures.count(Count.FAILED) == 0
                    && figures.postTime().blocks() > 0
                    && figures.postTime().p50Millis() <= INTERVAL.toMillis()
                    && figures.tipLag().maxMillis() <= LONGEST_TIP_LAG_MILLIS;
        }
    }

    private record Server(URI url, Callable<Map<String, Long>> processes) {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new PostgresComparison()).execute(arguments));
    }

    @Override
    public Integer call() throws Exception {
        List<Integer> all = Cores.allowed();
        if (coreCount < 1 || coreCount >= all.size()) {
            System.err.println("--cores must be from 1 to " + (all.size() - 1) + ", to leave some for the client");
            return 2;
        }
        cores = all.subList(0, coreCount);
        Cores.move(ProcessHandle.current(), all.subList(coreCount, all.size()));
        for (Contender turn : turns) {
            System.out.printf("%s on %d cores, with %d MB blocks%n", turn, coreCount, blockMegabytes);
            Path folder = Files.createTempDirectory("tipfleet-postgres-");
            try {
                switch (turn) {
                    case postgres -> runPostgres(folder);
                    case tipfleet -> runFleet(folder);
                }
            } finally {
                Folders.delete(folder);
            }
        }
        System.out.println("every answer right: " + (everyAnswerRight ? "yes" : "no"));
        return everyAnswerRight ? 0 : 1;
    }

    private void runFleet(Path folder) throws Exception {
        // MachineSize gives replicas half of a machine.
        var size = new MachineSize(2 * coreCount);
        try (var fleet = LocalFleet.open(FleetSettings.onFreePorts(folder, 1, 1), role -> size.jvmOptions(role, 1));
                var api = new ApiClient(fleet.credentials())) {
            for (LocalNode node : fleet.nodes()) {
                node.start(process -> process.command(Cores.pinned(cores, process.command())));
            }
            fleet.awaitListening();
            var replica = new Server(fleet.nodes(Role.REPLICA).getFirst().url(), fleet::processes);
            measure(new FeedDestination(api, fleet.feedUrls()), replica);
        }
    }

    private void runPostgres(Path folder) throws Exception {
        Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx--x--x"));
        String listed = cores.stream().map(String::valueOf).collect(joining(","));
        String settings = SETTINGS + " -c shared_buffers=" + sharedBuffers;
        try (var postgres = new PostgresServer(programs, folder.resolve("pg"), listed, settings)) {
            postgres.create();
            int port = FreePorts.findRange(1);
            List<String> command = Programs.on(
                    listed,
                    Path.of(System.getProperty("java.home"), "bin", "java"),
                    "-XX:+UseParallelGC",
                    "-Xms1g",
                    "-XX:+AlwaysPreTouch",
                    "-Dio.netty.leakDetection.level=disabled",
                    "--enable-native-access=ALL-UNNAMED",
                    "-cp",
                    System.getProperty("java.class.path"),
                    PostgresApi.class.getName(),
                    port,
                    postgres.folder(),
                    postgres.port(),
                    httpThreads,
                    connections);
            try (var loader = new PostgresLoader(postgres.port(), copiers);
                    var http = Programs.Running.start(command, folder.resolve("http.log"))) {
                measure(loader, new Server(URI.create("http://127.0.0.1:" + port), () -> {
                    Map<String, Long> processes = new HashMap<>(postgres.processes());
                    processes.put("http", http.process().pid());
                    return processes;
                }));
            }
        }
    }

    private void measure(Destination blocks, Server server) throws Exception {
        published.clear();
        var settings =
                LedgerSettings.of(1, blockMegabytes * 1_000_000L, INTERVAL).withForkPercent(0);
        try (var publisher =
                        Publisher.start(settings, blocks, Publisher.ENDLESS, new PublishLog(published::add, null));
                var ledger = FollowedLedger.of(List.of(server.url()), Duration.ofMinutes(5))) {
            System.out.println("   rate  p50 ms  p99 ms failed late% blocks post ms lag ms cores");
            step(server, ledger, commonRate, 2 * seconds);
            List<Step> steps = new ArrayList<>();
            while (steps.size() < searchSteps) {
                steps.add(step(server, ledger, steps.isEmpty() ? firstRate : nextRate(steps), seconds));
            }
            Step common = step(server, ledger, commonRate, seconds);
            Step idle = step(server, ledger, IDLE_RATE, seconds);
            if (publisher.finished().isDone()) {
                publisher.await();
            }
            System.out.printf("%d blocks; cores for imports: %.2f%n", published.size(), idle.busyCores());
            System.out.println("cost: " + describe(common, idle));
            steps.add(common);
            for (int goal : GOALS_MILLIS) {
                String best =
                        highest(steps, goal).map(step -> describe(step, idle)).orElse("none");
                System.out.println("highest at a p99 of " + goal + " ms: " + best);
            }
        }
    }

    private static String describe(Step step, Step idle) {
        double micros = 1e6 * (step.busyCores() - idle.busyCores()) / (step.rate() - idle.rate());
        return "%.0f requests/s, at %.0f us each beyond imports".formatted(step.rate(), micros);
    }

    private static Optional<Step> highest(List<Step> steps, int goalMillis) {
        return steps.stream().filter(step -> step.meets(goalMillis)).max(Comparator.comparingDouble(Step::rate));
    }

    /** Halves the widest gap between a goal's highest pass and the next failure. An open end counts as a factor of four. */
    private static double nextRate(List<Step> steps) {
        record Gap(double low, double high) {}
        return GOALS_MILLIS.stream()
                .map(goal -> {
                    double low = highest(steps, goal).map(Step::rate).orElse(0.0);
                    double high = steps.stream()
                            .mapToDouble(Step::rate)
                            .filter(rate -> rate > low)
                            .min()
                            .orElse(4 * low);
                    return new Gap(Math.max(low, high / 4), high);
                })
                .max(Comparator.comparingDouble(gap -> gap.high() / gap.low()))
                .map(gap -> Math.ceil(Math.sqrt(gap.low() * gap.high()) / 100) * 100)
                .orElseThrow();
    }

    private Step step(Server server, FollowedLedger ledger, double rate, int length) throws Exception {
        var workload = Workload.standard(rate, Duration.ofSeconds(length), SETTLING);
        int threads = LoadSettings.threadsFor(workload);
        var load = new LoadSettings(List.of(server.url()), workload, published.size(), threads, PATIENT, null, null);
        var results = new Results();
        MachineUse use;
        try (var run = LoadRun.start(load, ledger, results.newSource()::add)) {
            Thread.sleep(Duration.between(Instant.now(), run.measuredFrom()));
            var first = MachineUse.Reading.of(server.processes().call());
            Thread.sleep(workload.duration());
            use = MachineUse.Reading.of(server.processes().call()).since(first);
            run.await();
        }
        published.forEach(results.newSource()::add);
        LoadReport report = results.report(List.of());
        everyAnswerRight &= report.everyAnswerRight();
        report.problems().forEach(System.out::println);
        LoadReport.Summary whole = report.whole();
        double busy = use.threads().stream()
                .mapToDouble(MachineUse.ThreadUse::running)
                .sum();
        System.out.printf(
                "%7.0f %7.2f %7.1f %6d %5.1f %6d %7.0f %6.0f %5.2f%n",
                rate,
                whole.waitMillis().p50(),
                whole.waitMillis().p99(),
                whole.count(Count.FAILED),
                100 * whole.count(Count.LATE) / (rate * length),
                whole.postTime().blocks(),
                whole.postTime().p50Millis(),
                whole.tipLag().p50Millis(),
                busy);
        return new Step(rate, whole, busy);
    }
}
