package tipfleet.lab.aged;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tipfleet.cli.ArchiveOptions;
import tipfleet.cli.SizeConverter;
import tipfleet.lab.fleet.BucketHabits;
import tipfleet.lab.fleet.S3Server;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.protocol.shard.Owners;
import tipfleet.runtime.os.FleetId;
import tipfleet.runtime.os.Folders;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.runtime.os.Resources;
import tipfleet.runtime.os.SetupException;
import tipfleet.runtime.os.Units;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.FolderStore;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.MergePlanner;
import tipfleet.storage.run.RunPolicy;
import tipfleet.storage.run.SizedRun;

@Command(
        name = "bench/aged",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        sortOptions = false,
        description =
                "Count what queries cost over a computed archive of any age, or serve that archive to a real fleet (docs/aged.md).")
final class AgedCommand implements Callable<Integer> {
    private static final Duration IDLE_TIME = Duration.ofMinutes(30);
    private static final Duration MIX_TIME = Duration.ofSeconds(20);

    @Option(
            names = "--days",
            required = true,
            paramLabel = "N",
            description = "The ledger's age. It may be a fraction.")
    private double days;

    @Option(names = "--block-size", paramLabel = "SIZE", converter = SizeConverter.class, defaultValue = "25MB")
    private long blockBytes;

    @Option(names = "--block-interval", paramLabel = "TIME", defaultValue = "2s")
    private Duration interval;

    @Option(
            names = "--accounts",
            paramLabel = "N",
            description = "By default two for each byte of a block, up to 50 million.")
    private Integer accounts;

    @Option(
            names = "--real-blocks",
            paramLabel = "SIZE",
            converter = SizeConverter.class,
            description =
                    "So much of the newest blocks are real files, which hosts can download. Each 5GB adds a minute of a core to the start.")
    private long realBytes;

    @Option(names = "--seed", paramLabel = "N")
    private long seed = 1;

    @Option(
            names = "--delay",
            paramLabel = "TIME",
            defaultValue = "25ms",
            description = "The median time for a request to the archive.")
    private Duration delay;

    @Option(
            names = "--delay-p99",
            paramLabel = "TIME",
            description = "Makes that time log-normal, with this p99. 100ms is like a large store.")
    private Duration delayP99;

    @Option(
            names = "--reads-per-prefix",
            paramLabel = "N",
            description =
                    "Beyond so many a second, reads of one folder get SlowDown. Amazon allows 5500; divide that among several servers. 0 is no limit.")
    private int readsPerPrefix;

    @Option(
            names = "--prefix-length",
            paramLabel = "N",
            description = "Keys that begin with the same N characters share that limit too. 0 is like a new bucket.")
    private Integer prefixLength;

    @Option(
            names = "--stray-errors",
            paramLabel = "SHARE",
            description = "Such a share of requests, as in 0.001, gets 500, 502 or 503, or its answer breaks off.")
    private double strayShare;

    @Option(names = "--replicas", paramLabel = "N", description = "The size of the fleet that is sampled; at least 8.")
    private int replicas = 400;

    @Option(
            names = "--disk-budget",
            paramLabel = "SIZE",
            converter = SizeConverter.class,
            defaultValue = "7.5GB",
            description = "Each replica's. Two are filled, under TMPDIR.")
    private long budgetBytes;

    @Option(
            names = "--queries",
            paramLabel = "N",
            description = "How many of each kind to count, after as many to warm the caches.")
    private int queries = 1000;

    @Option(
            names = "--merged-up-to",
            paramLabel = "LEVEL",
            description =
                    "Leave undone the merges above this level that the last 32 blocks make due: 0 leaves all, and 3 the folds. Without --serve, time one replica's share of them, and no queries.")
    private int mergedLevel = MergePlanner.BASE_LEVEL;

    @Option(
            names = "--serve",
            paramLabel = "PORT",
            description = "Measure nothing, and serve the bucket s3://aged. What a fleet writes goes to --archive.")
    private Integer port;

    @Option(
            names = "--prepare",
            description =
                    "Lay out the bases of histories and headers before serving, and not at each part's first read. A year of 25MB blocks takes two minutes of a core.")
    private boolean prepare;

    @Option(
            names = "--bind",
            paramLabel = "ADDRESS",
            description = "Where to serve. Whoever reaches it may read and write.")
    private String address = "127.0.0.1";

    @Mixin
    private ArchiveOptions written;

    public static void main(String[] args) {
        System.exit(new CommandLine(new AgedCommand())
                .registerConverter(Duration.class, Units::duration)
                .setExecutionExceptionHandler((failure, command, _) -> {
                    if (!(failure instanceof SetupException)) {
                        throw failure;
                    }
                    command.getErr().println(failure.getMessage());
                    return CommandLine.ExitCode.USAGE;
                })
                .execute(args));
    }

    @Override
    public Integer call() throws Exception {
        LedgerSettings settings = SetupException.validated(this::settings);
        if (2L * Long.BYTES * settings.accounts() > Runtime.getRuntime().maxMemory()) {
            throw new SetupException("each account takes 16 bytes of the heap; give it more, as with HEAP=8g");
        }
        BucketHabits habits = SetupException.validated(() -> new BucketHabits(
                delay,
                Objects.requireNonNullElse(delayP99, delay),
                readsPerPrefix,
                Objects.requireNonNullElse(prefixLength, BucketHabits.WHOLE_FOLDER),
                strayShare));
        ComputedHistory history = SetupException.validated(
                () -> new ComputedHistory(settings, RunPolicy.DEFAULT, realBytes / blockBytes, mergedLevel));
        describe(history);
        if (port == null) {
            measure(history, habits);
        } else {
            serve(history, habits);
        }
        return 0;
    }

    private LedgerSettings settings() {
        LedgerSettings young = LedgerSettings.of(seed, blockBytes, interval);
        int segment = RunPolicy.DEFAULT.segmentBlocks();
        int blocks = (int) (days * Duration.ofDays(1).toMillis() / interval.toMillis()) / segment * segment;
        if (blocks <= 0 || queries < 1 || replicas < Owners.SMALLEST_SHARING_FLEET) {
            throw new SetupException("it takes at least 32 blocks, 1 query and 8 replicas");
        }
        return young.withAccounts(Objects.requireNonNullElse(accounts, young.accounts()))
                .withPastBlocks(blocks);
    }

    private static void describe(ComputedHistory history) {
        Catalog catalog = history.catalog;
        System.out.println("Ledger: " + history.settings);
        System.out.printf(
                "  %-18s %10s%n",
                "block files",
                Units.formatBytes(catalog.settledCount() * catalog.top().block().sizeBytes()));
        RunPolicy.DEFAULT
                .indexes()
                .kinds()
                .forEach(kind -> System.out.printf(
                        "  %-18s %10s in %,d runs%n",
                        kind,
                        Units.formatBytes(catalog.runs(kind).stream()
                                .mapToLong(SizedRun::bytes)
                                .sum()),
                        catalog.runs(kind).size()));
    }

    private void serve(ComputedHistory history, BucketHabits habits) throws IOException, InterruptedException {
        try (var archive = new ComputedArchive(history, written.required().open())) {
            if (prepare) {
                history.prepare();
            }
            archive.found();
            try (var server = new S3Server(
                    archive, () -> archive.requests() + history.layouts(), new InetSocketAddress(address, port))) {
                server.setHabits(habits);
                System.out.println("Serving --archive s3://" + S3Server.BUCKET + " --archive-endpoint " + server.url());
                Thread.currentThread().join();
            }
        }
    }

    private void measure(ComputedHistory history, BucketHabits habits) throws Exception {
        try (Resources open = new Resources();
                AutoCloseable _ = Lifecycle.closeOnSignal(open)) {
            Path folder = Files.createTempDirectory("tipfleet-aged-");
            open.add(() -> Folders.delete(folder));
            var archive = open.add(new ComputedArchive(history, new FolderStore(folder.resolve("archive"))));
            FleetId id = archive.found();
            var server = open.add(new S3Server(
                    archive,
                    () -> archive.requests().toString(),
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)));
            Archive reached = open.add(new Archive(server.location(folder).open(), () -> id));
            var fleet = open.add(new SampledFleet(folder, history, reached, replicas, budgetBytes));
            if (mergedLevel < MergePlanner.BASE_LEVEL) {
                new MergeMeasurement(
                                fleet.firstOwner(),
                                history,
                                archive,
                                server,
                                folder.resolve("archive").resolve(ArchiveKeys.RUNS))
                        .run();
                return;
            }
            fleet.fill();
            System.out.println("MB on a replica's disk: " + fleet.firstOwner().megabytesByKind());

            var measurement = new AgeMeasurement(fleet, history, archive.requests());
            List<AgeMeasurement.Cost> cold = measurement.costs(queries);
            List<AgeMeasurement.Cost> warm = measurement.costs(queries);
            System.out.println("Reads for one query, while the caches warm and afterwards:");
            for (int i = 0; i < warm.size(); i++) {
                System.out.printf(
                        Locale.ROOT,
                        "  %-26s %8.3f %8.3f  %s%n",
                        warm.get(i).kind(),
                        cold.get(i).reads(),
                        warm.get(i).reads(),
                        warm.get(i).details());
            }
            System.out.println("Searches at peers for 100 requests of the standard mix, if no key is in the window:");
            measurement
                    .peerSearches(queries)
                    .forEach((kind, count) -> System.out.printf(Locale.ROOT, "  %-26s %8.1f%n", kind, count));
            System.out.println("Percent of a core for each idle task:");
            fleet.firstOwner()
                    .idleShares(IDLE_TIME)
                    .forEach((task, share) -> System.out.printf(Locale.ROOT, "  %-10s %.3f%n", task, 100 * share));
            server.setHabits(habits);
            long refusals = measurement.refusals(MIX_TIME);
            warm.subList(warm.size() - 4, warm.size())
                    .forEach(cost -> System.out.printf(Locale.ROOT, "%s: %.3f%n", cost.kind(), cost.reads()));
            System.out.println("refused: " + refusals);
        }
    }
}
