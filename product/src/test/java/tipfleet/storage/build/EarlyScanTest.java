package tipfleet.storage.build;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.shard.Owners;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.archive.FakeObjectStore;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.EncodedBlock;
import tipfleet.storage.blockfile.RandomBlocks;
import tipfleet.storage.cache.Retention;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.disk.DiskBudget;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.duty.HistoryCounters;
import tipfleet.storage.duty.HistoryPressure;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.parts.LocalRuns;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.CursorText;
import tipfleet.storage.run.DutyCycle;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.RunPolicy;
import tipfleet.storage.run.Segment;
import tipfleet.storage.run.SegmentCutter;

/** A cut with a head start gives the entries that a cut from the files does. */
class EarlyScanTest implements WindowBlocks {
    private static final Shards SHARDS = Shards.ofFleet("test");
    private static final RunPolicy POLICY = new RunPolicy(8, 0, 2, 16 << 10, 7, 3);

    private final RandomBlocks random = new RandomBlocks(1, 300, 600).withTransfers();
    private final Map<BlockInfo, EncodedBlock> stored = new HashMap<>();
    private final List<BlockInfo> reads = new ArrayList<>();
    private final DutyCycle pace = new DutyCycle(() -> false);
    private Duties duties = dutiesAmong(16);
    private List<BlockInfo> chain;
    private BlockInfo failsAfterReading;
    private PartFiles files;
    private EarlyScan early;

    @BeforeEach
    void open(@TempDir Path folder) throws IOException {
        FakeObjectStore archive = new FakeObjectStore();
        DiskBudget budget = new DiskBudget(1L << 32, () -> 1L << 32);
        LocalRuns local = new LocalRuns(folder, 1, POLICY.indexes());
        Retention retention = new Retention(
                local,
                budget,
                new ArchivedCatalogs(archive),
                () -> Catalog.EMPTY,
                () -> duties,
                new HistoryPressure(HistoryTiming.DEFAULT));
        files = new PartFiles(folder, budget, local, new ArchivedRuns(archive), retention, new HistoryCounters());
        early = new EarlyScan(this, files, pace);
        chain = grown(List.of());
    }

    @Test
    void eachBlockIsReadOnceAndOnlyTheLastAtTheCut() throws IOException {
        scanAllButTheLast();
        assertThat(reads).isEqualTo(chain.subList(0, 7));

        assertThat(readsOfARightCut()).containsExactly(chain.getLast());
    }

    @Test
    void shardsThatCameAfterTheScanBeganAreCutFromTheFiles() throws IOException {
        scanAllButTheLast();
        duties = dutiesAmong(8);

        assertThat(readsOfARightCut()).containsAll(chain);
    }

    @Test
    void aScanOfBlocksThatARewindHasTakenIsNotUsed() throws IOException {
        scanAllButTheLast();
        chain = grown(chain.subList(0, 3));

        assertThat(readsOfARightCut()).containsAll(chain);
    }

    @Test
    void aScanThatFailedWithinABlockIsNotUsed() throws IOException {
        failsAfterReading = chain.get(4);
        scanAllButTheLast();
        failsAfterReading = null;

        assertThat(readsOfARightCut()).containsAll(chain);
    }

    private void scanAllButTheLast() {
        for (int count = 1; count < chain.size(); count++) {
            early.advance(chain.subList(0, count), POLICY, SHARDS, true);
        }
    }

    private List<BlockInfo> readsOfARightCut() throws IOException {
        Segment segment = new Segment(IntStream.range(0, chain.size())
                .mapToObj(i -> new Settled(i, chain.get(i), false))
                .toList());
        List<Part> parts = POLICY.cut(segment, SHARDS, true, true).stream()
                .flatMap(each -> each.run().parts())
                .filter(files::isWanted)
                .toList();
        SegmentCutter cutter = new SegmentCutter(segment, SHARDS, true, this, pace);
        List<String> expected = new ArrayList<>();
        cutter.cut(parts, (part, entries) -> expected.add(CursorText.of(part, entries)));

        reads.clear();
        List<String> cut = new ArrayList<>();
        early.cut(
                segment.finalBlocks().getFirst(),
                cutter,
                parts,
                (part, entries) -> cut.add(CursorText.of(part, entries)));
        assertThat(cut).hasSizeGreaterThan(20).isEqualTo(expected);
        return reads;
    }

    private List<BlockInfo> grown(List<BlockInfo> start) {
        List<BlockInfo> blocks = new ArrayList<>(start);
        while (blocks.size() < POLICY.segmentBlocks()) {
            Hash parent =
                    blocks.isEmpty() ? new Hash(0, 0, 0, 0) : blocks.getLast().hash();
            EncodedBlock block = EncodedBlock.of(random.block(blocks.size() + 1, parent, 40));
            stored.put(block.info(), block);
            blocks.add(block.info());
        }
        return blocks;
    }

    private static Duties dutiesAmong(int replicas) {
        List<String> ids = IntStream.range(0, replicas)
                .mapToObj(i -> "replica-" + i)
                .sorted()
                .toList();
        return new Duties("replica-0", Owners.of(ids), ids);
    }

    @Override
    public <T> T read(BlockInfo block, SegmentCutter.Reading<T> reading) throws IOException {
        reads.add(block);
        T result = reading.from(
                new BlockFile(block, (at, into) -> stored.get(block).bytes().get((int) at, into)));
        if (block.equals(failsAfterReading)) {
            throw new IOException("a bad sector");
        }
        return result;
    }

    @Override
    public void replace(BlockInfo block) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isInArchive(BlockInfo block) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isBorrowed(BlockInfo block) {
        return false;
    }

    @Override
    public void archiveMembers(List<BlockInfo> finalBlocks) {
        throw new UnsupportedOperationException();
    }
}
