package tipfleet.storage.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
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
import tipfleet.runtime.os.Folders;
import tipfleet.runtime.os.Units;
import tipfleet.storage.blockfile.EncodedBlock;

/** Times one store alone: importing the synthetic ledger, restarting, reading and rebuilding. See docs/storage.md. */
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

    @Option(names = "--keep-bodies", description = "Delete older block files, to fit a long run on a small disk.")
    private int keepBodies = Integer.MAX_VALUE;

    @Option(names = "--reads", description = "Time only the reads whose names match this pattern.")
    private Pattern reads = Pattern.compile("");

    @Option(names = "--rebuild", description = "First wipe the base, and time its rebuild from the block files.")
    private boolean rebuild;

    @Option(names = "--cold", description = "Then empty the page cache of the store's files, and time history pages.")
    private boolean cold;

    public static void main(String[] args) {
        System.exit(new CommandLine(new StoreBenchmark()).execute(args));
    }

    @Override
    public Integer call() throws Exception {
        LedgerSettings ledger = LedgerSettings.of(1, Units.bytes(blockSize), Duration.ofSeconds(2))
                .withForkPercent(0);
        if (!Files.exists(StoreFolder.in(directory).log())) {
            try (BlockStore store = open()) {
                fill(store, new SyntheticLedger(ledger));
            }
        }
        if (rebuild) {
            Folders.delete(StoreFolder.in(directory).base());
            long start = System.nanoTime();
            try (BlockStore store = open()) {
                System.out.printf(
                        "rebuild of %d blocks: %.1f s%n", store.settledCount(), (System.nanoTime() - start) / 1e9);
                awaitCompactions();
            }
        }
        long start = System.nanoTime();
        try (BlockStore store = open()) {
            System.out.printf("restart: %d ms%n", (System.nanoTime() - start) / 1_000_000);
            awaitCompactions();
            BlockInfo tip = store.inventory().unsettled().getLast();
            try (Snapshot snapshot = store.pin(tip.hash(), tip.height())) {
                new ReadBenchmark(snapshot, ledger, Math.min(keepBodies, tip.height()), reads).run();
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
            try (Snapshot snapshot = store.pin(tip.hash(), tip.height())) {
                new ReadBenchmark(snapshot, ledger, tip.height(), reads).coldPages();
            }
        }
    }

    private BlockStore open() throws IOException {
        BlockStore store = BlockStore.open(directory, StoreSettings.DEFAULT, () -> {});
        store.begin(ORIGIN);
        for (boolean more = true; more; ) {
            try {
                more = store.recover();
            } catch (IOException e) {
                waitOut(e);
            }
        }
        return store;
    }

    /** Making, encoding and writing a block stand in for the feed and the relay, and are not counted as importing. */
    private void fill(BlockStore store, SyntheticLedger ledger) throws IOException {
        Histogram encodeMicros = new Histogram(2);
        Histogram addMicros = new Histogram(2);
        Deque<BlockInfo> unsettled = new ArrayDeque<>();
        Deque<BlockInfo> bodies = new ArrayDeque<>();
        long addCpu = 0;
        long mergeCpu = 0;
        long bytes = 0;
        for (int count = 1; count <= blocks; count++) {
            Block block = ledger.next().toBlock();
            long start = System.nanoTime();
            EncodedBlock encoded = EncodedBlock.of(block);
            encodeMicros.recordValue((System.nanoTime() - start) / 1000);
            BlockInfo info = encoded.info();
            Path staged = store.stagingPath(info);
            encoded.writeTo(staged);
            bytes += info.sizeBytes();

            start = System.nanoTime();
            addCpu -= ProcessUse.threadCpuNanos();
            store.add(info, staged);
            addCpu += ProcessUse.threadCpuNanos();
            addMicros.recordValue((System.nanoTime() - start) / 1000);
            unsettled.add(info);
            bodies.add(info);
            if (unsettled.size() > UNSETTLED) {
                mergeCpu -= ProcessUse.threadCpuNanos();
                settle(store, unsettled.remove());
                mergeCpu += ProcessUse.threadCpuNanos();
            }
            if (bodies.size() > keepBodies) {
                Files.delete(store.path(bodies.remove().hash()));
            }
            if (count % Math.max(1, blocks / 10) == 0) {
                double merged = Math.max(1, store.settledCount()) * 1e6;
                System.out.printf(
                        "%d blocks of %s: CPU ms a block: add %.1f, merge %.1f, compaction %.1f; base %s; %s%n",
                        count,
                        Units.formatBytes(bytes / count),
                        addCpu / 1e6 / count,
                        mergeCpu / merged,
                        ProcessUse.rocksCpuNanos() / merged,
                        Units.formatBytes(baseBytes()),
                        ProcessUse.describe());
            }
        }
        awaitCompactions();
        System.out.printf(
                "compaction, finished: %.1f CPU ms a block%n", ProcessUse.rocksCpuNanos() / 1e6 / store.settledCount());
        System.out.println("encode: " + percentiles(encodeMicros) + "; add: " + percentiles(addMicros));
    }

    private static void settle(BlockStore store, BlockInfo block) throws IOException {
        while (true) {
            try {
                store.settle(new Settled(store.settledCount(), block, false));
                return;
            } catch (IOException e) {
                waitOut(e);
            }
        }
    }

    /** Merges are refused while compactions are behind. */
    private static void waitOut(IOException refusal) throws IOException {
        if (!String.valueOf(refusal.getMessage()).contains("compactions")) {
            throw refusal;
        }
    }

    /** Blocks come much faster here than in a fleet, so compactions have a backlog that they would not have there. */
    private static void awaitCompactions() throws IOException {
        for (long before = -1, now = 0; now != before; now = ProcessUse.rocksCpuNanos()) {
            before = now;
            LockSupport.parkNanos(500_000_000);
        }
    }

    private long baseBytes() throws IOException {
        return StoreFolder.list(StoreFolder.in(directory).base()).stream()
                .mapToLong(file -> file.toFile().length())
                .sum();
    }

    private static String percentiles(Histogram micros) {
        return "p50 %.1f ms, p99 %.1f ms"
                .formatted(micros.getValueAtPercentile(50) / 1e3, micros.getValueAtPercentile(99) / 1e3);
    }
}
