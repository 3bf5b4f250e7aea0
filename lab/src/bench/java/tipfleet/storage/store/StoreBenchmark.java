package tipfleet.storage.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.SyntheticLedger;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.shard.Owners;
import tipfleet.runtime.os.Units;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.blockfile.EncodedBlock;
import tipfleet.storage.disk.Eviction;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.duty.TaskStep;

/** Times one store alone: importing the synthetic ledger, restarting and reading. See journal/sharing-history.md. */
@Command(name = "store-benchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
final class StoreBenchmark implements Callable<Integer> {
    /** The default fork window, and two blocks on their way. */
    static final int UNSETTLED = 18;

    private static final Hash ORIGIN = new Hash(0, 0, 0, 0);

    @Option(names = "--dir", required = true, description = "Created if missing. A full one is only read.")
    private Path directory;

    @Option(names = "--blocks")
    private int blocks = 200;

    @Option(names = "--block-size")
    private String blockSize = "25MB";

    @Option(names = "--among", description = "Do the work of one replica in a fleet of so many.")
    private int fleetSize = 2;

    @Option(names = "--disk-budget")
    private String diskBudget = "7.5GB";

    @Option(names = "--reads", description = "Time only the reads whose names match this pattern.")
    private Pattern reads = Pattern.compile("");

    @Option(names = "--cold", description = "Then empty the page cache of the store's files, and time history pages.")
    private boolean cold;

    private PretendArchive archive;

    /** Waiting for the turn of replicas that do not exist takes no time. */
    private long skippedNanos;

    public static void main(String[] args) {
        System.exit(new CommandLine(new StoreBenchmark()).execute(args));
    }

    @Override
    public Integer call() throws Exception {
        LedgerSettings ledger = LedgerSettings.of(1, Units.bytes(blockSize), Duration.ofSeconds(2))
                .withForkPercent(0);
        archive = new PretendArchive(Archives.inFolder(directory.resolve("archive")));
        if (!Files.exists(StoreFolder.in(directory).log())) {
            try (BlockStore store = open()) {
                fill(store, new SyntheticLedger(ledger));
            }
        }
        long start = System.nanoTime();
        try (BlockStore store = open()) {
            System.out.printf("restart: %d ms%n", (System.nanoTime() - start) / 1_000_000);
            BlockInfo tip = store.inventory().unsettled().getLast();
            try (Snapshot snapshot = store.pin(tip.hash())) {
                new ReadBenchmark(snapshot, ledger, reads).run();
            }
            System.out.println("after reading: " + ProcessUse.describe());
        }
        if (cold) {
            timeColdPages(ledger);
        }
        return 0;
    }

    private void timeColdPages(LedgerSettings ledger) throws IOException, InterruptedException {
        String evict = "sync; find \"$0\" -type f -exec dd if={} iflag=nocache count=0 status=none \\;";
        new ProcessBuilder("sh", "-c", evict, directory.toString())
                .inheritIO()
                .start()
                .waitFor();
        try (BlockStore store = open()) {
            // As in a replica, the first scrub brings the newest blocks back.
            store.scrub();
            BlockInfo tip = store.inventory().unsettled().getLast();
            try (Snapshot snapshot = store.pin(tip.hash())) {
                new ReadBenchmark(snapshot, ledger, reads).coldPages();
            }
        }
    }

    private BlockStore open() throws IOException {
        StoreSettings usual = StoreSettings.DEFAULT;
        HistoryTiming impatient = new HistoryTiming(
                () -> System.nanoTime() + skippedNanos, usual.timing().patience(), Duration.ofDays(1000), false);
        StoreSettings settings = new StoreSettings(
                Units.bytes(diskBudget), 0, usual.openFiles(), usual.offHeapIndexes(), usual.policy(), impatient);
        BlockStore store = Stores.open(directory, settings, Archives.over(archive), () -> {});
        store.begin(ORIGIN);
        Owners owners = Owners.of(
                IntStream.range(0, fleetSize).mapToObj(i -> "replica-" + i).toList());
        store.assign(new Duties("replica-0", owners, owners.replicas()));
        return store;
    }

    /** Making, encoding and writing a block stand in for the feed and the relay, and are not counted as importing. */
    private void fill(BlockStore store, SyntheticLedger ledger) throws IOException {
        Histogram encodeMicros = new Histogram(2);
        Histogram addMicros = new Histogram(2);
        Deque<BlockInfo> unsettled = new ArrayDeque<>();

        long addCpu = 0;
        Map<String, Long> taskCpu = new TreeMap<>();
        long bytes = 0;
        for (int count = 1; count <= blocks; count++) {
            Block block = ledger.next().toBlock();
            long start = System.nanoTime();
            EncodedBlock encoded = EncodedBlock.of(block);
            encodeMicros.recordValue((System.nanoTime() - start) / 1000);
            BlockInfo info = encoded.info();
            StagedFile staged = store.stage(info, Eviction.LOCAL);
            encoded.writeTo(staged.path());
            bytes += info.sizeBytes();

            start = System.nanoTime();
            addCpu -= ProcessUse.threadCpuNanos();
            store.add(info, staged);
            addCpu += ProcessUse.threadCpuNanos();
            addMicros.recordValue((System.nanoTime() - start) / 1000);
            unsettled.add(info);
            new ArchivedBlocks(archive).upload(info, store.path(info.hash()), Archives.TIMEOUT);
            if (unsettled.size() > UNSETTLED) {
                store.settle(new Settled(store.settledCount(), unsettled.remove(), false));
                store.upkeep().tasks().forEach(task -> taskCpu.merge(task.name(), cpuToFinish(task), Long::sum));
            }
            if (count % Math.max(1, blocks / 10) == 0) {
                double sealed = Math.max(1, store.inventory().sealedCount()) * 1e6;
                System.out.printf(
                        "%d blocks of %s: CPU ms a block: add %.1f, cut %.1f, merge %.1f; runs %s, all %s; %s%n",
                        count,
                        Units.formatBytes(bytes / count),
                        addCpu / 1e6 / count,
                        taskCpu.getOrDefault("seal", 0L) / sealed,
                        taskCpu.getOrDefault("merge", 0L) / sealed,
                        Units.formatBytes(store.usage().runBytes()),
                        Units.formatBytes(store.usage().usedBytes()),
                        ProcessUse.describe());
            }
        }
        System.out.println("encode: " + percentiles(encodeMicros) + "; add: " + percentiles(addMicros));
    }

    private long cpuToFinish(Upkeep.Task task) {
        long start = ProcessUse.threadCpuNanos();
        try {
            for (TaskStep step = task.step(); step != TaskStep.IDLE; step = task.step()) {
                skippedNanos +=
                        step == TaskStep.WAITING ? Duration.ofMinutes(10).toNanos() : 0;
            }
        } catch (IOException e) {
            // It wanted another owner's part, which the archive only pretends to have.
        }
        return ProcessUse.threadCpuNanos() - start;
    }

    private static String percentiles(Histogram micros) {
        return "p50 %.1f ms, p99 %.1f ms"
                .formatted(micros.getValueAtPercentile(50) / 1e3, micros.getValueAtPercentile(99) / 1e3);
    }
}
