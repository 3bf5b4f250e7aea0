package tipfleet.lab.aged;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.synthetic.ComputedPast;
import tipfleet.lab.synthetic.Derived;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.SyntheticLedger;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.os.Resources;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.archive.FolderStore;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.ByteSource;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parity.ParityScrub;
import tipfleet.storage.parity.ProtectedBlocks;
import tipfleet.storage.parity.ScratchFiles;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.parts.LocalPart;
import tipfleet.storage.run.CompactionFilter;
import tipfleet.storage.run.DutyCycle;
import tipfleet.storage.run.MergePlanner;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.PartReader;
import tipfleet.storage.run.PartWriter;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.RunFormat;
import tipfleet.storage.run.RunPolicy;
import tipfleet.storage.run.Segment;
import tipfleet.storage.run.SegmentCutter;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.run.SortedRun;

/** Holds the computed objects against what the product makes of the same blocks. */
class ComputedHistoryTest {
    /** Periods have 16 blocks, so these go through every level and format. */
    private static final RunPolicy POLICY =
            new RunPolicy(2, 0, 2, 4 << 20, 7, ComputedPast.MOST_MENTIONS).with(Indexes.STANDARD.at(FeatureLevel.BASE));

    private static final LedgerSettings SETTINGS = LedgerSettings.of(3, 30_000, Duration.ofSeconds(2))
            .withAccounts(1501)
            .withPastBlocks(126);

    private final ComputedHistory history = new ComputedHistory(SETTINGS, POLICY, 3, MergePlanner.BASE_LEVEL);
    private final Shards shards = history.catalog.shards();
    private final Map<Long, byte[]> realBlocks = new HashMap<>();

    @TempDir
    private Path folder;

    @Test
    void blockGivesTheSameTransactionsAtTheSamePositionsAsARealFile() throws IOException {
        BlockInfo block = history.blocks.settled(77).block();
        BlockFile computed = new BlockFile(block, source(history.blocks.file(77).read(0, Integer.MAX_VALUE)));
        BlockFile real = realFile(block);

        assertThat(computed.ethereum()).isEqualTo(real.ethereum());
        for (int row = 0; row < block.header().transactionCount(); row++) {
            assertThat(computed.position(row)).isEqualTo(real.position(row));
            assertThat(computed.transaction(real.position(row)).decode())
                    .isEqualTo(real.transaction(real.position(row)).decode());
        }
    }

    @Test
    void aPreparedServerLaysOutNothingWhenGatewaysFirstReadHistoriesAndHeaders() {
        history.prepare();

        for (var index : List.of(Indexes.HISTORY, Indexes.BLOCKS)) {
            assertThat(history.catalog.runs(index.base()).stream()
                            .flatMap(base -> base.run().parts())
                            .map(ArchivedRuns::key))
                    .isNotEmpty()
                    .allMatch(key -> history.fileAtHand(key).isPresent());
        }
    }

    @Test
    void aScrubFindsEveryBlockAndItsParitySound() throws IOException {
        var written = new FolderStore(folder.resolve("written"));
        try (var archive = new ComputedArchive(history, written)) {
            archive.found();
            List<BlockInfo> blocks = LongStream.rangeClosed(SyntheticLedger.FIRST_HEIGHT, history.catalog.topHeight())
                    .mapToObj(height -> history.blocks.settled(height).block())
                    .toList();
            for (BlockInfo block : blocks) {
                assertThat(new ArchivedBlocks(archive).isSound(block, ArchivedRuns.TIMEOUT))
                        .isTrue();
            }
            new ParityScrub(archive, _ -> List.of(), ProtectedBlocks.Originals.NONE, ScratchFiles.in(folder))
                    .check(blocks.subList(0, 123));

            assertThat(written.listAll(ArchiveKeys.PARITY, ArchivedRuns.TIMEOUT))
                    .isEmpty();
            assertThat(new ArchivedBlocks(archive)
                            .download(blocks.get(123), folder.resolve("real"), ArchivedRuns.TIMEOUT))
                    .isTrue();
        }
    }

    @Test
    void everyPartHasTheEntriesAndTheSizeOfOneThatIsCutFromRealBlocks() throws IOException {
        assertThat(history.catalog.runs().stream()
                        .map(each -> each.run().format().version()))
                .contains(RunFormat.FILTERED, RunFormat.UNFILTERED, RunFormat.HASHED);
        for (SizedRun sized : history.catalog.runs()) {
            SortedRun run = sized.run();
            var segment = new Segment(LongStream.rangeClosed(run.first(), run.last())
                    .mapToObj(history.blocks::settled)
                    .toList());
            var cutter = new SegmentCutter(
                    run.kind().source().equals(Indexes.BLOCKS) ? segment : inflated(segment),
                    shards,
                    true,
                    this::read,
                    new DutyCycle(() -> false));
            SortedRun cut = new SortedRun(run.kind().source(), run.first(), run.last(), 0, run.partBits());
            cutter.cut(cut.parts().toList(), (piece, entries) -> {
                Part part = new Part(run, piece.index());
                Path real = Files.createTempFile(folder, "real", "");
                try (FileChannel file = FileChannel.open(real, StandardOpenOption.WRITE)) {
                    new CompactionFilter(POLICY, cutter::body)
                            .write(run.kind(), entries, PartWriter.open(part, shards, file, _ -> {}));
                }
                Path computed = Files.write(
                        folder.resolve("computed"),
                        history.file(ArchivedRuns.key(part)).orElseThrow().read(0, Integer.MAX_VALUE));

                assertThat(entries(part, computed)).as("%s", part).isEqualTo(entries(part, real));
                assertThat(computed).as("%s", part).hasSize(Files.size(real));
            });
        }
    }

    /** These blocks have rows on both sides of 127, where a varint grows. */
    @Test
    void paddedRowsOfLargerBlocksReadBackAsThePastHasThem() throws IOException {
        LedgerSettings larger = LedgerSettings.of(3, 100_000, Duration.ofSeconds(2))
                .withAccounts(1501)
                .withPastBlocks(200);
        var computed = new ComputedHistory(larger, POLICY, 0, MergePlanner.BASE_LEVEL);
        var past = new ComputedPast(larger);
        var derived = new Derived(larger);
        SortedRun run = new SortedRun(Indexes.HISTORY, SyntheticLedger.FIRST_HEIGHT, past.topHeight(), 0, 0);
        Path file = Files.write(
                folder.resolve("padded"), computed.parts.file(new Part(run, 0)).read(0, Integer.MAX_VALUE));

        List<RunEntry> found = entries(new Part(run, 0), file);

        assertThat(found).hasSize(2 * larger.pastBlocks() * larger.meanPayments());
        assertThat(found).anyMatch(entry -> entry.index() > 127);
        assertThat(found.stream().map(entry -> List.of(entry.height(), (long) entry.index())))
                .containsExactlyElementsOf(IntStream.range(0, larger.accounts())
                        .boxed()
                        .sorted(Comparator.comparing(
                                account -> shards.point(derived.address(account)), Long::compareUnsigned))
                        .map(past::of)
                        .flatMap(mentions -> LongStream.iterate(
                                        mentions.countTo(run.last()) - 1, i -> i >= 0, i -> i - 1)
                                .mapToObj(i -> List.of(mentions.height(i), (long) mentions.row(i))))
                        .toList());
    }

    /** A fold cannot fetch the transactions that a cut leaves out of a crowded slot, so the blocks claim room for them all. */
    private static Segment inflated(Segment segment) {
        return new Segment(segment.entries().stream()
                .map(entry -> new Settled(
                        entry.sequence(),
                        new BlockInfo(
                                entry.block().header(), 1 << 20, entry.block().digest()),
                        false))
                .toList());
    }

    private List<RunEntry> entries(Part part, Path file) throws IOException {
        try (Resources open = new Resources()) {
            PartReader reader = new LocalPart(part, file, 0).openForScan(shards, open);
            reader.verify();
            return reader.firstEntries(Integer.MAX_VALUE);
        }
    }

    private <T> T read(BlockInfo block, SegmentCutter.Reading<T> reading) throws IOException {
        return reading.from(realFile(block));
    }

    private BlockFile realFile(BlockInfo block) {
        byte[] bytes = realBlocks.computeIfAbsent(block.height(), height -> {
            ByteBuffer file = history.blocks.encode(height).bytes();
            return Bytes.read(file, file.remaining()).array();
        });
        return new BlockFile(new BlockInfo(block.header(), bytes.length, block.digest()), source(bytes));
    }

    private static ByteSource source(byte[] bytes) {
        return (position, into) -> System.arraycopy(bytes, (int) position, into, 0, into.length);
    }
}
