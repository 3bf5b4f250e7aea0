package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.EncodedBlock;
import tipfleet.storage.blockfile.Key;
import tipfleet.storage.blockfile.RandomBlocks;
import tipfleet.storage.disk.DiskBudget;
import tipfleet.storage.disk.DiskFullException;
import tipfleet.storage.disk.Eviction;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.RunPolicy;
import tipfleet.storage.search.HeldNeeds;

class BlockStoreTest {
    private final RandomBlocks names = new RandomBlocks(1, 8, 100);
    private final Block first = names.block(10, Stores.ORIGIN, 5);
    private final Block second = names.child(first, 5);

    @TempDir
    Path data;

    private BlockStore store;

    @BeforeEach
    void open() throws IOException {
        store = Stores.open(data);
    }

    @AfterEach
    void close() {
        store.close();
    }

    @Test
    void readersSeeTheModelWhileBlocksSettleUnderThem() throws Exception {
        List<Block> chain = new ArrayList<>(List.of(first));
        while (chain.size() < 120) {
            chain.add(names.child(chain.getLast(), chain.size() % 5 == 0 ? 60 : 3));
        }
        AtomicInteger newest = new AtomicInteger();
        AtomicBoolean done = new AtomicBoolean();
        Stores.add(store, first);
        Callable<Integer> reader = () -> {
            int pins = 0;
            while (!done.get() || pins == 0) {
                ListLedger model = new ListLedger(chain.subList(0, newest.get() + 1));

                try (Snapshot snapshot = store.pin(model.tip().hash())) {
                    if (snapshot != null) {
                        model.checks(snapshot, names, List.of(), new Random(pins++))
                                .forEach(check -> Stores.waiting(check).run());
                    }
                }
            }
            return pins;
        };

        try (ExecutorService threads = Executors.newFixedThreadPool(2)) {
            List<Future<Integer>> readers = List.of(threads.submit(reader), threads.submit(reader));
            try {
                for (int i = 1; i < chain.size(); i++) {
                    Stores.add(store, chain.get(i));
                    newest.set(i);
                    if (i >= 3) {
                        store.settle(
                                new Settled(i - 3, store.info(chain.get(i - 3).hash()), false));
                    }
                    Stores.work(store);
                }
            } finally {
                done.set(true);
            }
            for (Future<Integer> pins : readers) {
                assertThat(pins.get()).isPositive();
            }
        }
        assertThat(store.inventory().damaged()).isEmpty();
    }

    @Test
    void aSnapshotThatOutlivesItsPinsOrItsStoreRefusesRatherThanCrashing() throws IOException {
        Stores.addAndSettle(store, first, false);
        Snapshot released = store.pin(first.hash());
        released.close();
        assertThat(released.tryRetain()).isFalse();
        assertThatThrownBy(() -> released.block(first.hash())).isInstanceOf(IllegalStateException.class);

        try (Snapshot orphaned = store.pin(first.hash())) {
            store.close();
            assertThatThrownBy(() -> orphaned.ethereum(first.header())).isInstanceOf(DamagedDataException.class);
        }
    }

    @Test
    void anInterruptedReaderHarmsNobodyElse() throws IOException {
        Stores.add(store, first);
        Stores.add(store, names.block(1000, Stores.ORIGIN, 1)); // The first block is now too old to be mapped.
        try (Snapshot snapshot = store.pin(first.hash())) {
            Thread.currentThread().interrupt();
            assertThatThrownBy(() -> snapshot.transactions(first.header(), 0, 5))
                    .isInstanceOf(DamagedDataException.class);
            assertThat(Thread.interrupted()).isTrue();

            assertThat(store.inventory().damaged()).isEmpty();
            assertThat(snapshot.transactions(first.header(), 0, 5)).isEqualTo(ListLedger.transactions(first));
        }
    }

    @Test
    void entriesThatDoNotFitTheLogChangeNothing() throws IOException {
        Stores.addAndSettle(store, first, false);
        BlockInfo rival = Stores.add(store, names.block(first.height() + 1, Stores.ORIGIN, 1));
        BlockInfo notAdded = EncodedBlock.of(second).info();

        for (Settled entry :
                List.of(new Settled(2, rival, true), new Settled(1, rival, false), new Settled(1, notAdded, false))) {
            assertThatThrownBy(() -> store.settle(entry)).isInstanceOf(IllegalArgumentException.class);
        }
        assertThat(store.settled(0, 10)).hasSize(1);
    }

    @Test
    void aSettledBlockIsNeitherDiscardedNorReplacedByOtherContent() throws IOException {
        Stores.addAndSettle(store, first, false);
        BlockInfo settled = store.info(first.hash());

        store.discard(first.hash());
        assertThatThrownBy(() -> Stores.add(store, emptied(first))).hasMessageContaining("other content");

        store.suspect(first.hash());
        assertThat(store.info(first.hash())).isEqualTo(settled);
    }

    @Test
    void anUnsettledBlockIsReplacedByOtherContentUnderTheSameHash() throws IOException {
        Stores.add(store, first);
        BlockInfo replacement = Stores.add(store, emptied(first));
        store.close();
        store = Stores.open(data);

        assertThat(store.inventory().unsettled()).containsExactly(replacement);
    }

    @Test
    void aDiskBelowItsReserveTakesNoNewBlockButKeepsServingAndSettling() throws IOException {
        BlockInfo stored = Stores.add(store, first);
        store.close();
        store = Stores.open(data, Stores.TINY.withDisk(1L << 32, Long.MAX_VALUE / 2), Archives.inMemory(), () -> {});

        assertThatThrownBy(() -> Stores.add(store, second)).isInstanceOf(DiskFullException.class);
        store.settle(new Settled(0, stored, false));
        assertThat(Stores.holds(store, first.hash())).isTrue();
    }

    @Test
    void aStartClearsUnfinishedDownloads() throws IOException {
        Path staged = Files.writeString(
                store.stage(EncodedBlock.of(first).info(), Eviction.LOCAL).path(), "half");
        store.close();
        store = Stores.open(data);

        assertThat(staged).doesNotExist();
    }

    @Test
    void openFilesStayBoundedHoweverManyBlocksAreRead() throws IOException {
        List<Block> chain = new ArrayList<>(List.of(first));
        while (chain.size() < 300) {
            Stores.addAndSettle(store, chain.getLast(), false);
            chain.add(names.child(chain.getLast(), 2));
        }
        Stores.add(store, chain.getLast());
        try (Snapshot snapshot = store.pin(chain.getLast().hash())) {
            chain.forEach(block ->
                    assertThat(snapshot.transactions(block.header(), 0, 10)).isEqualTo(ListLedger.transactions(block)));
        }

        assertThat(ProcessUse.openFiles())
                .filteredOn(file -> file.startsWith(StoreFolder.in(data).blocks()))
                .hasSizeBetween(1, 2 * Stores.TINY.openFiles());
    }

    @Test
    void readingOldBlocksLeavesTheNewestOpenAndUsesUpTheDescriptorsExactly() throws IOException {
        List<BlockInfo> chain = new ArrayList<>();
        for (Block block = first; chain.size() < 100; block = names.child(block, 2)) {
            chain.add(Stores.add(store, block));
        }
        store.close();
        StoreFolder folder = StoreFolder.in(data);
        try (BlockFiles files = files(64, false)) {
            for (BlockInfo block : chain.reversed()) {
                files.reader(block).ethereum();
            }

            assertThat(ProcessUse.openFiles())
                    .filteredOn(file -> file.startsWith(folder.blocks()))
                    .hasSize(2 * 64)
                    .containsAll(chain.subList(38, 100).stream()
                            .map(block -> folder.block(block.hash()))
                            .toList());
        }
    }

    @Test
    void aReadAfterClosingLeavesNoFileOpen() throws IOException {
        Stores.add(store, first);
        BlockFiles files = files(1, false);
        BlockFile reader = files.reader(store.info(first.hash()));
        store.close();
        files.close();

        assertThatThrownBy(reader::ethereum).isInstanceOf(ClosedChannelException.class);
        assertThat(ProcessUse.openFiles()).noneMatch(file -> file.startsWith(data));
    }

    @Test
    void anIndexIsFreedOnlyOnceItsLastReaderIsDone() throws IOException {
        BlockInfo block = Stores.add(store, first);
        store.close();
        var address = first.accounts().getFirst().address();
        Key account = Key.of(address);
        try (BlockFiles files = files(3, true)) {
            WindowKeeper keeper = new WindowKeeper(files, new DiskBudget(1, () -> 0), Catalog.EMPTY, List.of());
            IndexedBlock indexed = keeper.window().unsettled().get(block.hash());
            assertThat(indexed.tryRetain()).isTrue();

            keeper.close();
            files.index(block).close();
            assertThat(indexed.index().account(account, address)).isNotNull();

            indexed.close();
            files.index(block).close();
            assertThatThrownBy(() -> indexed.index().account(account, address))
                    .isInstanceOf(IllegalStateException.class);
        }
    }

    private BlockFiles files(int descriptors, boolean offHeap) throws IOException {
        StoreFolder folder = StoreFolder.in(data);
        StoreSettings settings =
                new StoreSettings(1, 0, descriptors, offHeap, RunPolicy.DEFAULT, HistoryTiming.DEFAULT);
        return new BlockFiles(
                folder,
                settings,
                new SealedFile(folder.sealed(), Indexes.STANDARD),
                new ArchivedBlockBytes(new HeldNeeds()),
                () -> {});
    }

    private static Block emptied(Block block) {
        return new Block(block.height(), block.hash(), block.parent(), 0, List.of(), List.of(), Bytes.EMPTY);
    }
}
