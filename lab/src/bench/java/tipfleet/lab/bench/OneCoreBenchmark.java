package tipfleet.lab.bench;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tipfleet.ingest.publish.FeedClient;
import tipfleet.lab.fleet.FleetSettings;
import tipfleet.lab.fleet.LocalFleet;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.lab.load.FollowedLedger;
import tipfleet.lab.load.PublishLog;
import tipfleet.lab.load.Workload;
import tipfleet.lab.report.Count;
import tipfleet.lab.report.LoadReport;
import tipfleet.lab.synthetic.FeedDestination;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.Publisher;
import tipfleet.lab.synthetic.SyntheticBlock;
import tipfleet.lab.synthetic.SyntheticLedger;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.net.ApiClient;

@Command(
        name = "bench/one-core.sh",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Measures a real replica on one core, beside nginx and PostgreSQL on the same core.")
public final class OneCoreBenchmark implements Callable<Integer> {
    private static final LedgerSettings LEDGER = LedgerSettings.of(1, 25_000_000, Duration.ofSeconds(2));

    enum Part {
        RATES,
        COLD,
        WAITS,
        OVERLOAD
    }

    @Option(names = "--postgres", required = true, description = "The folder of PostgreSQL's programs.")
    private Path postgres;

    @Option(names = "--dir", description = "Where to keep the data meanwhile.")
    private Path scratch = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(names = "--core", description = "The servers' core. Start the benchmark itself on other cores.")
    private String core = "0";

    @Option(names = "--client-cores", description = "Two cores for wrk and pgbench.")
    private String clientCores = "1,2";

    @Option(names = "--blocks", description = "Blocks to import before measuring.")
    private int blocks = 48;

    @Option(
            names = "--parts",
            split = ",",
            description = "RATES and COLD with the ledger still, WAITS and OVERLOAD while importing.")
    private Set<Part> parts = Set.of(Part.values());

    @Option(names = "--rates", split = ",", description = "The rates of the standard mix in WAITS, in order.")
    private List<Integer> rates = List.of(450, 10_000, 20_000);

    @Option(names = "--seconds", description = "The time at each of those rates.")
    private int seconds = 30;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new OneCoreBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws Exception {
        try (Scratch folder = Scratch.create(scratch, 7L << 30);
                LocalFleet fleet = LocalFleet.open(
                        FleetSettings.onFreePorts(folder.directory().resolve("fleet"), 1, 3));
                ApiClient api = new ApiClient(fleet.credentials())) {
            // PostgreSQL may run as another user.
            Files.setPosixFilePermissions(folder.directory(), PosixFilePermissions.fromString("rwx--x--x"));
            Rig rig = new Rig(
                    folder.directory(),
                    core,
                    new Wrk(folder.directory(), clientCores),
                    fleet.nodes(Role.REPLICA).getFirst());
            fleet.nodes().stream().filter(node -> node.role() != Role.REPLICA).forEach(LocalNode::start);
            rig.startReplica();
            fleet.awaitListening();

            Dataset data = preload(new FeedClient(api, fleet.feed().url()));
            System.out.printf(
                    "%d blocks on the chain, %,d accounts touched%n", data.chain.size(), data.knownAccounts());
            if (parts.contains(Part.RATES) || parts.contains(Part.COLD)) {
                besidePostgres(rig, data);
            }
            return !(parts.contains(Part.WAITS) || parts.contains(Part.OVERLOAD))
                            || waits(
                                    rig,
                                    data,
                                    new FeedDestination(api, fleet.feed().url()))
                    ? 0
                    : 1;
        }
    }

    private void besidePostgres(Rig rig, Dataset data) throws Exception {
        HighestRates highest = new HighestRates(rig, data);
        try (Postgres rival = new Postgres(
                postgres,
                rig.folder().resolve("postgres"),
                rig.core(),
                rig.wrk().cores(),
                data)) {
            rival.create();
            if (parts.contains(Part.RATES)) {
                highest.warm(rival);
            }
            if (parts.contains(Part.COLD)) {
                highest.cold(rival);
            }
        }
    }

    private Dataset preload(FeedClient feed) throws Exception {
        SyntheticLedger ledger = new SyntheticLedger(LEDGER);
        List<SyntheticBlock> published = new ArrayList<>();
        while (published.size() < blocks) {
            published.add(ledger.next());
            feed.publish(published.getLast().toBlock());
        }
        feed.publishAndAwaitTip(published.getLast().toBlock());
        return new Dataset(LEDGER, published);
    }

    /** The open-loop client, which checks every answer against the model. Returns whether all were right. */
    private boolean waits(Rig rig, Dataset data, FeedDestination feed) throws Exception {
        Meter meter = new Meter();
        List<URI> urls = List.of(rig.replica().url());
        Duration time = Duration.ofSeconds(seconds);
        try (Publisher _ =
                        Publisher.start(LEDGER, feed, Publisher.ENDLESS, new PublishLog(meter::notePublished, null));
                FollowedLedger ledger = FollowedLedger.of(
                        urls,
                        time.plusSeconds(10).multipliedBy(rates.size() + 1).plus(Overload.LONGEST))) {
            Path mix = rig.wrk().paths("mix", () -> data.mixed(Dataset.Keys.ZIPF));
            rig.wrk().rate(rig.replica().url(), mix, seconds);
            System.out.printf(
                    "importing, highest rate of the standard mix: %,.0f/s%n",
                    rig.wrk().rate(rig.replica().url(), mix, 10));
            for (int rate : parts.contains(Part.WAITS) ? rates : List.<Integer>of()) {
                double busyBefore = rig.querySeconds();
                long startNanos = System.nanoTime();
                LoadReport report =
                        meter.measure(ledger, urls, Workload.standard(rate, time, Duration.ofSeconds(4)), _ -> {});
                LoadReport.Summary whole = report.whole();
                double busy = (rig.querySeconds() - busyBefore) / ((System.nanoTime() - startNanos) / 1e9);
                report.problems().stream().limit(3).forEach(System.out::println);
                System.out.printf(
                        "importing, %,d/s offered: %,.0f/s answered, %,d failed, %,d refused; wait p50 %.2f, p99 %.2f"
                                + " (worst 10 s %.2f), p99.9 %.2f ms; tip lag p50 %.0f, max %.0f, forks %.0f ms; %.0f MiB;"
                                + " queries took %.0f%% of the core%n",
                        rate,
                        whole.answersPerSecond(),
                        whole.count(Count.FAILED),
                        whole.count(Count.REFUSED),
                        whole.waitMillis().p50(),
                        whole.waitMillis().p99(),
                        whole.worstP99().millis(),
                        whole.waitMillis().p999(),
                        whole.tipLag().p50Millis(),
                        whole.tipLag().maxMillis(),
                        whole.forkLag().maxMillis(),
                        rig.anonymousMebibytes(),
                        100 * busy);
            }
            if (parts.contains(Part.OVERLOAD)) {
                new Overload(rig, meter, ledger, mix).run();
            }
        }
        System.out.println("every answer right: " + (meter.everyAnswerRight() ? "yes" : "NO"));
        return meter.everyAnswerRight();
    }
}
