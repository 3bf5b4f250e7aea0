package tipfleet.storage.run;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.SyntheticLedger;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.ByteSource;
import tipfleet.storage.blockfile.EncodedBlock;
import tipfleet.storage.index.IndexPass;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.index.ParsedEvents;

/** Prints what each index costs a block: the processor time to cut it, and its bytes in the archive. See journal/explorer-indexes.md. */
final class IndexCosts {
    private static final Shards SHARDS = new Shards(1);
    private static final int ROUNDS = 3;

    private final Path folder;
    private final List<Settled> entries = new ArrayList<>();
    private final SegmentCutter.Blocks blocks = this::read;
    private long writtenBytes;

    private IndexCosts(Path folder) {
        this.folder = folder;
    }

    /** Takes a folder for 1 GB of scratch files. */
    public static void main(String[] args) throws IOException {
        for (boolean tokens : List.of(false, true)) {
            System.out.println(tokens ? "with tokens" : "the standard ledger");
            new IndexCosts(Files.createDirectories(Path.of(args[0])))
                    .run(LedgerSettings.of(1, 25_000_000, Duration.ofSeconds(2))
                            .withForkPercent(0)
                            .withTokens(tokens));
        }
    }

    private void run(LedgerSettings settings) throws IOException {
        SyntheticLedger ledger = new SyntheticLedger(settings);
        while (entries.size() < RunPolicy.DEFAULT.segmentBlocks()) {
            EncodedBlock block = EncodedBlock.of(ledger.next().toBlock());
            Files.deleteIfExists(file(block.info()));
            block.writeTo(file(block.info()));
            entries.add(new Settled(entries.size(), block.info(), false));
        }
        Segment segment = new Segment(entries);
        double window = millisPerBlock(() -> {
            for (BlockInfo block : segment.finalBlocks()) {
                writtenBytes +=
                        read(block, file -> ParsedEvents.of(file, () -> {})).sizeBytes();
            }
        });
        System.out.printf(
                "  blocks of %.1f MB; the window's events take %.1f ms and %.2f MB of memory%n",
                megabytes(segment.bytes()), window, megabytes(writtenBytes));
        List<SizedRun> runs = RunPolicy.DEFAULT.cut(segment, SHARDS, true, true);
        for (SizedRun each : runs) {
            double millis = cut(each.run().parts(), true);
            System.out.printf(
                    "  %-12s %6.1f ms %6.2f MB in %d parts%n",
                    each.run().kind(),
                    millis,
                    megabytes(writtenBytes),
                    each.run().partCount());
        }
        for (int level : List.of(FeatureLevel.BASE, FeatureLevel.ONE)) {
            RunPolicy policy = RunPolicy.DEFAULT.with(Indexes.STANDARD.at(level));
            Function<Boolean, Stream<Part>> parts = shared -> policy.cut(segment, SHARDS, shared, true).stream()
                    .flatMap(each -> each.run().parts());
            System.out.printf(
                    "  all at level %d: %.1f ms alone, %.1f ms for the first 1/32 of the shards%n",
                    level,
                    cut(parts.apply(false), false),
                    cut(
                            parts.apply(true)
                                    .filter(part -> !part.run().kind().isSharded()
                                            || 32 * part.index() < part.run().partCount()),
                            true));
        }
    }

    private double cut(Stream<Part> wanted, boolean whole) throws IOException {
        List<Part> parts = wanted.toList();
        return millisPerBlock(() -> {
            SegmentCutter cutter =
                    new SegmentCutter(new Segment(entries), SHARDS, whole, blocks, new DutyCycle(() -> false));
            CompactionFilter compaction = new CompactionFilter(RunPolicy.DEFAULT, whole ? cutter::body : null);
            cutter.cut(parts, (part, sorted) -> {
                try (FileChannel out = FileChannel.open(
                        folder.resolve("part"),
                        StandardOpenOption.CREATE_NEW,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE)) {
                    compaction.write(part.run().kind(), sorted, PartWriter.open(part, SHARDS, out, _ -> {}));
                    writtenBytes += out.size();
                }
            });
        });
    }

    /** The least of a few rounds. */
    private double millisPerBlock(IndexPass.Pace work) throws IOException {
        long least = Long.MAX_VALUE;
        for (int round = 0; round < ROUNDS; round++) {
            writtenBytes = 0;
            long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            work.step();
            least = Math.min(least, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start);
        }
        return least / 1e6 / entries.size();
    }

    private double megabytes(long bytes) {
        return bytes / 1e6 / entries.size();
    }

    private Path file(BlockInfo block) {
        return folder.resolve("block-" + block.height());
    }

    private <T> T read(BlockInfo block, SegmentCutter.Reading<T> reading) throws IOException {
        try (FileChannel channel = FileChannel.open(file(block))) {
            return reading.from(new BlockFile(block, ByteSource.of(channel)));
        }
    }
}
