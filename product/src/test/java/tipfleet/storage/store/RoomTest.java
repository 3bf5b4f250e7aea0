package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.replica.BlockRoles;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.os.Folders;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.archive.FakeObjectStore;
import tipfleet.storage.blockfile.EncodedBlock;
import tipfleet.storage.blockfile.RandomBlocks;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.disk.DiskBudget;
import tipfleet.storage.disk.DiskFullException;
import tipfleet.storage.disk.Eviction;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.RunPolicy;
import tipfleet.storage.run.Segment;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.search.PeerSearch;
import tipfleet.testing.CrashableDisk;
import tipfleet.testing.KnownIssue;

/** Nothing but the blocks that the archive lacks may take the room that the tip needs. */
class RoomTest {
    private final RandomBlocks names = new RandomBlocks(1, 8, 100);
    private final FakeObjectStore bucket = new FakeObjectStore();
    private final Archive archive = Archives.over(bucket);
    private final AtomicLong nanos = new AtomicLong();

    @TempDir
    Path data;

    @Test
    void anAbandonedTipGivesWayFirstButOnlyOnceTheArchivesCopyHasBeenReadBack() throws IOException {
        try (BlockStore store = open(8 << 20, RunPolicy.DEFAULT)) {
            Block first = names.block(10, Stores.ORIGIN, 5);
            Stores.addAndSettle(store, first, false);
            Block abandoned = names.child(first, 200);
            Stores.addAndSettle(store, abandoned, true);

            bucket.setAway(true);
            assertThatThrownBy(() -> overfill(store)).isInstanceOf(DiskFullException.class);
            bucket.setAway(false);
            bucket.damageOnArrival(_ -> true);
            assertThatThrownBy(() -> overfill(store)).isInstanceOf(DiskFullException.class);
            assertThat(store.path(abandoned.hash())).exists();

            bucket.damageOnArrival(_ -> false);
            overfill(store);
            store.scrub();
            assertThat(store.path(abandoned.hash())).doesNotExist();
            assertThat(store.path(first.hash())).exists();
            assertThat(store.inventory().damaged()).isEmpty();
            assertThat(BlockExport.from(data, archive).block(abandoned.hash())).isEqualTo(abandoned);
        }
    }

    @Test
    void aLogThatBeginsWithAnAbandonedTipNamesTheOriginAfterARestart() throws IOException {
        Block first = names.block(10, Stores.ORIGIN, 5);
        try (BlockStore store = open(8 << 20, RunPolicy.DEFAULT)) {
            Stores.addAndSettle(store, names.block(10, Stores.ORIGIN, 5), true);
            Stores.add(store, first);
        }
        try (BlockStore store = BlockStore.open(data, StoreSettings.DEFAULT, archive, PeerSearch.NONE, () -> {})) {
            store.recover();
            assertIsRead(first, store.pin(first.hash()));
        }
    }

    @Test
    void aStagedBlockGivesWayOnlyOnceFeedsCanFindItInTheArchive() throws IOException {
        try (BlockStore store = open(8 << 20, RunPolicy.DEFAULT)) {
            BlockInfo lost = Stores.add(store, names.block(10, Stores.ORIGIN, 5));
            BlockInfo staged = Stores.add(store, names.block(10, Stores.ORIGIN, 5));
            store.rank(new BlockRoles(
                    Set.of(), Set.of(), new LinkedHashSet<>(Set.of(lost)), new LinkedHashSet<>(Set.of(staged))));

            bucket.setAway(true);
            assertThatThrownBy(() -> overfill(store)).isInstanceOf(DiskFullException.class);
            assertThat(store.inventory().unsettled()).containsExactlyInAnyOrder(lost, staged);

            bucket.setAway(false);
            overfill(store);
            assertThat(store.inventory().unsettled()).containsExactly(staged);
            overfill(store);
            ArchivedBlocks served = new ArchivedBlocks(bucket);
            assertThat(store.inventory().unsettled()).isEmpty();
            for (BlockInfo block : List.of(lost, staged)) {
                assertThat(served.pending().isSound(block, Archives.TIMEOUT)).isTrue();
                assertThat(served.has(block, Archives.TIMEOUT)).isFalse();
            }
        }
    }

    @Test
    void anAbandonedTipThatHasGivenWayIsStillFoundAndReadBeforeAndAfterItSettles() throws IOException {
        try (BlockStore store = open(8 << 20, RunPolicy.DEFAULT)) {
            Block first = names.block(10, Stores.ORIGIN, 5);
            Stores.addAndSettle(store, first, false);
            Block left = names.child(first, 200);
            BlockInfo abandoned = Stores.add(store, left);
            store.rank(new BlockRoles(Set.of(), Set.of(abandoned), new LinkedHashSet<>(), new LinkedHashSet<>()));

            overfill(store);
            assertIsRead(left, store.pin(first.hash()));

            store.settle(new Settled(1, abandoned, true));
            assertIsRead(left, store.pin(first.hash()));
            assertThat(store.path(left.hash())).doesNotExist();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anOffloadedBlockComesBackWithTheRoomAndIsAskedForIfTheArchiveHasLostIt(boolean lost) throws IOException {
        try (BlockStore store = open(8 << 20, RunPolicy.DEFAULT)) {
            BlockInfo block = Stores.add(store, names.block(10, Stores.ORIGIN, 5));
            overfill(store);
            assertThat(store.usage().offloadedBlocks()).isOne();
            assertThat(store.hasFile(block.hash())).isFalse();
            for (String key : bucket.keys()) {
                if (lost && !key.equals(ArchiveKeys.MARKER)) {
                    bucket.delete(key, Archives.TIMEOUT);
                }
            }

            work(store);

            assertThat(store.usage().offloadedBlocks()).isZero();
            assertThat(Files.exists(store.path(block.hash()))).isEqualTo(!lost);
            assertThat(store.inventory().damaged()).hasSize(lost ? 1 : 0);
        }
    }

    @Test
    void aRetiredBlockThatTheArchiveKeepsSpoilingHoldsUpNoOther() throws IOException {
        try (BlockStore store = open(8 << 20, RunPolicy.DEFAULT)) {
            List<BlockInfo> blocks = new ArrayList<>();
            for (int i = 0; i < 20; i++) {
                blocks.add(Stores.add(store, names.block(10, Stores.ORIGIN, 5)));
                store.keepForExport(blocks.getLast().hash());
                store.discard(blocks.getLast().hash());
            }
            BlockInfo spoiled = blocks.getFirst();
            bucket.damageOnArrival(ArchiveKeys.block(spoiled.hash(), spoiled.digest())::equals);

            work(store);

            assertThat(store.usage().unsealedBytes()).isEqualTo(DiskBudget.onDisk(spoiled.sizeBytes()));
        }
    }

    /** Asks for a little more room than is free. */
    private static void overfill(BlockStore store) throws IOException {
        long bytes = store.usage().budgetBytes() - store.usage().usedBytes() + 1;
        BlockHeader header = new BlockHeader(0, Stores.ORIGIN, Stores.ORIGIN, 0, 0);
        store.stage(new BlockInfo(header, bytes, Stores.ORIGIN), Eviction.ANY).close();
    }

    private static void assertIsRead(Block abandoned, Snapshot pinned) {
        try (pinned) {
            assertThat(pinned.storedBlock(abandoned.hash())).isEqualTo(abandoned.header());
            Stores.waiting(() -> assertThat(pinned.transactions(abandoned.header(), 0, Integer.MAX_VALUE))
                            .map(StoredTransaction::transaction)
                            .isEqualTo(abandoned.transactions()))
                    .run();
        }
    }

    @Test
    void aWideRunOfRecordsIsEvictedLikeAnyCache() throws IOException {
        long budget = 7 << 20;
        try (BlockStore store = open(budget, new RunPolicy(16, 0, 4, 64 << 10, 7, 3))) {
            Block block = names.block(0, Stores.ORIGIN, 0);
            for (int i = 0; i < 4_200; i++, block = names.child(block, 0)) {
                Stores.addAndSettle(store, block, false);
                if (i % 16 == 15) {
                    work(store);
                }
            }

            SizedRun wide =
                    new ArchivedCatalogs(archive).read().runs(Indexes.BLOCKS).getFirst();
            assertThat(wide.run().last()).isEqualTo(4_095);
            assertThat(store.usage().runBytes()).isLessThan(wide.bytes());
        }
    }

    @Test
    void withTheArchiveAwayABudgetThatIsFullOfUnsealedBlocksStopsImports() throws IOException {
        try (BlockStore store = open(6 << 20, Stores.TINY.policy())) {
            bucket.setAway(true);
            Block block = names.block(0, Stores.ORIGIN, 200);
            try {
                for (int i = 0; i < 100; i++, block = names.child(block, 200)) {
                    Stores.addAndSettle(store, block, false);
                    work(store);
                }
            } catch (DiskFullException e) {
                assertThat(e).hasMessageContaining("not sealed in the archive yet");
            }

            assertThat(store.settledCount()).isBetween(1L, 99L);
            // The budget keeps 4 MiB for small files.
            long blockBytes = EncodedBlock.of(block).info().sizeBytes();
            assertThat(store.usage().unsealedBytes()).isBetween((2L << 20) - 2 * blockBytes, 2L << 20);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDamagedBlockIsMendedThoughTheBudgetIsFull(boolean fromArchive) throws IOException {
        try (BlockStore store = Stores.open(
                data,
                new StoreSettings(6 << 20, 0, 8, false, RunPolicy.DEFAULT, Stores.TINY.timing()),
                archive,
                () -> {})) {
            Block first = names.block(0, Stores.ORIGIN, 200);
            Stores.addAndSettle(store, first, false);
            BlockInfo damaged = store.info(first.hash());
            new ArchivedBlocks(archive).upload(damaged, store.path(first.hash()), Archives.TIMEOUT);
            assertThatThrownBy(() -> {
                        for (Block block = names.child(first, 20); ; block = names.child(block, 20)) {
                            Stores.addAndSettle(store, block, false);
                        }
                    })
                    .isInstanceOf(DiskFullException.class);
            Stores.flipBit(store.path(first.hash()), 500);
            store.suspect(first.hash());
            assertThat(store.inventory().damaged()).containsExactly(damaged);

            if (fromArchive) {
                store.addFromArchive(damaged, store.stage(damaged, Eviction.LOCAL));
            } else {
                Stores.add(store, first);
            }

            assertThat(store.inventory().damaged()).isEmpty();
        }
    }

    @Test
    void onAFullVolumeADamagedFileIsReplacedButALostOneTakesNoRoomThatMustStayFree() throws IOException {
        Block first = names.block(0, Stores.ORIGIN, 5);
        BlockInfo block = EncodedBlock.of(first).info();
        try (BlockStore store = Stores.open(data, Stores.TINY, archive, () -> {})) {
            Stores.addAndSettle(store, first, false);
            new ArchivedBlocks(archive).upload(block, store.path(block.hash()), Archives.TIMEOUT);
        }
        StoreSettings full =
                new StoreSettings(1L << 32, 1L << 60, 8, false, Stores.TINY.policy(), Stores.TINY.timing());
        try (BlockStore store = Stores.open(data, full, archive, () -> {})) {
            Stores.flipBit(store.path(block.hash()), 500);
            store.suspect(block.hash());
            assertThat(store.inventory().damaged()).containsExactly(block);
            store.addFromArchive(block, store.stage(block, Eviction.LOCAL));
            assertThat(store.inventory().damaged()).isEmpty();

            Files.delete(store.path(block.hash()));
            store.suspect(block.hash());
            assertThat(store.inventory().damaged()).containsExactly(block);
            assertThatThrownBy(() -> store.addFromArchive(block, store.stage(block, Eviction.LOCAL)))
                    .isInstanceOf(DiskFullException.class);
        }
    }

    @Test
    void aLongWindowOfSmallBlocksIsLoadedInOneStep() throws IOException {
        Path folder = new CrashableDisk(data).root();
        Block block = names.block(0, Stores.ORIGIN, 1);
        try (BlockStore store = Stores.open(folder, Stores.TINY, archive, () -> {})) {
            for (int i = 0; i < 300; i++, block = names.child(block, 1)) {
                Stores.addAndSettle(store, block, false);
            }
        }

        try (BlockStore store = BlockStore.open(folder, Stores.TINY, archive, PeerSearch.NONE, () -> {})) {
            assertThat(store.recover()).isTrue();
            assertThat(Stores.holds(store, block.parent())).isTrue();
        }
    }

    /** A garbage collection waits for a thread that is in a page fault, so on a hung disk a mapping stops the whole process. */
    @Test
    void noFileOfAStoreIsMapped() throws IOException {
        try (BlockStore store = Stores.open(data)) {
            List<Block> chain = new ArrayList<>(List.of(names.block(0, Stores.ORIGIN, 5)));
            while (chain.size() < 8) {
                Stores.addAndSettle(store, chain.getLast(), false);
                chain.add(names.child(chain.getLast(), 5));
            }
            Stores.add(store, chain.getLast());
            Stores.work(store);
            try (Snapshot tip = store.pin(chain.getLast().hash())) {
                for (Block block : chain) {
                    assertThat(tip.transaction(block.transactions().getFirst().hash()))
                            .isNotNull();
                }
            }

            assertThat(store.usage().runBytes()).isPositive();
            assertThat(Files.readString(Path.of("/proc/self/maps"))).doesNotContain(data.toString());
        }
    }

    @Test
    void noBlockFileThatWasLetGoComesBackAfterAPowerCut() throws IOException {
        try (StoreFleet bare = new StoreFleet(data, 2, 1, SharedHistoryTest.BARE)) {
            bare.grow(20);
            bare.rest();
            List<Path> gone = bare.log.stream()
                    .map(entry -> bare.stores
                            .get("replica-0")
                            .path(entry.block().hash())
                            .toFile()
                            .toPath())
                    .filter(Files::notExists)
                    .toList();
            bare.stop("replica-0");

            bare.disk("replica-0").crash();

            assertThat(gone).isNotEmpty().allMatch(Files::notExists);
        }
    }

    @Test
    void anAbandonedTipThatHasYetToArriveIsNotCalledDamaged() throws IOException {
        PrintStream standardError = System.err;
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        BlockInfo absent = EncodedBlock.of(names.block(0, Stores.ORIGIN, 1)).info();
        try (BlockStore store = Stores.open(data)) {
            System.setErr(new PrintStream(log, true, StandardCharsets.UTF_8));
            store.settle(new Settled(0, absent, true));
            assertThat(store.inventory().damaged()).containsExactly(absent);
        } finally {
            System.setErr(standardError);
        }

        assertThat(log.toString(StandardCharsets.UTF_8))
                .contains("has no file here")
                .doesNotContain(absent + " is damaged");
    }

    @ParameterizedTest
    @ValueSource(strings = {"runs", "unsettled", "staging", "kept"})
    void aFolderThatIsLostIsMadeAgain(String name) throws IOException {
        try (BlockStore store = open(1L << 32, Stores.TINY.policy())) {
            Folders.delete(data.resolve("store").resolve(name));
            Block block = names.block(0, Stores.ORIGIN, 3);
            for (int i = 0; i < 3; i++, block = names.child(block, 3)) {
                Stores.addAndSettle(store, block, false);
            }
            Folders.delete(data.resolve("store").resolve(name));

            work(store);

            assertThat(store.usage().sealedHeight()).isEqualTo(2);
            assertThat(store.usage().runBytes()).isPositive();
        }
    }

    @Test
    void aSegmentOfTransfersIsPlannedInPartsOfTheUsualSize() {
        List<Settled> entries = LongStream.range(0, 32)
                .mapToObj(i -> new Settled(
                        i,
                        new BlockInfo(
                                new BlockHeader(i, new Hash(i, 0, 0, 0), Stores.ORIGIN, 0, 800),
                                5_900_000,
                                Stores.ORIGIN),
                        false))
                .toList();
        long historyBytes = 77_000_000;

        assertThat(RunPolicy.DEFAULT.cut(new Segment(entries), new Shards(1), false, true))
                .filteredOn(each -> each.run().kind().equals(Indexes.HISTORY))
                .allMatch(each -> historyBytes / each.run().partCount() < RunPolicy.DEFAULT.partBytes());
    }

    @Test
    void aBudgetThatIsSmallerThanOnePartStopsNoSealing() throws IOException {
        try (BlockStore store = open((4 << 20) + 70_000, new RunPolicy(32, 0, 8, 1 << 30, 51, 16))) {
            RandomBlocks many = new RandomBlocks(1, 8, 10_000);
            Block block = many.block(0, Stores.ORIGIN, 100);
            for (int i = 0; i < 32; i++, block = many.child(block, 100)) {
                store.stage(EncodedBlock.of(block).info(), Eviction.ANY).close();
                Stores.addAndSettle(store, block, false);
            }
            work(store);

            assertThat(store.usage().oversizedRefusals()).isPositive();
            KnownIssue.shows(() -> assertThat(store.usage().sealedHeight()).isEqualTo(31));
        }
    }

    /** A tip that is abandoned settles without its file, so its size can stand for that of many offloaded blocks. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWindowThatTheDiskCannotHoldStopsNoImport(boolean passesTheLimit) throws IOException {
        try (BlockStore store = open(8 << 20, RunPolicy.DEFAULT)) {
            Stores.addAndSettle(store, names.block(10, Stores.ORIGIN, 5), false);
            long size = 250_000_000;
            for (long left = Settler.LARGEST_INDEXED_BYTES - (passesTheLimit ? 0 : size); left > 0; left -= size) {
                BlockHeader header = new BlockHeader(10, new Hash(left, 0, 0, 0), Stores.ORIGIN, 0, 0);
                store.settle(new Settled(store.settledCount(), new BlockInfo(header, size, Stores.ORIGIN), true));
            }

            Throwable refusal = catchThrowable(() -> overfill(store));

            if (passesTheLimit) {
                KnownIssue.shows(() -> assertThat(refusal).isNull());
            } else {
                assertThat(refusal).isNull();
                assertThat(store.usage().offloadedBlocks()).isOne();
            }
        }
    }

    private BlockStore open(long budget, RunPolicy policy) throws IOException {
        HistoryTiming timing = new HistoryTiming(nanos::get, Duration.ofSeconds(10), Duration.ofDays(100), false);
        return Stores.open(
                new CrashableDisk(data).root(),
                new StoreSettings(budget, 0, 8, false, policy, timing),
                archive,
                () -> {});
    }

    private void work(BlockStore store) {
        for (int round = 0; round < 3; round++) {
            nanos.addAndGet(Duration.ofSeconds(5).toNanos());
            Stores.work(store);
        }
    }
}
