package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Block;
import tipfleet.runtime.os.Folders;
import tipfleet.storage.blockfile.EncodedBlock;
import tipfleet.storage.blockfile.Key;
import tipfleet.storage.blockfile.RandomBlocks;

/** Six settled blocks and three unsettled ones, on a disk that goes bad. */
class StoreDamageTest {
    private static final int SETTLED = 6;

    private final RandomBlocks names = new RandomBlocks(1, 20, 600);
    private final Random random = new Random(1);
    private final List<Block> chain = new ArrayList<>();
    private final List<Settled> log = new ArrayList<>();
    private final AtomicInteger reports = new AtomicInteger();

    @TempDir
    Path data;

    private StoreFolder folder;
    private BlockStore store;

    @BeforeEach
    void fill() throws IOException {
        folder = StoreFolder.in(data);
        store = Stores.open(data, reports::incrementAndGet);
        while (chain.size() < SETTLED + 3) {
            chain.add(chain.isEmpty() ? names.block(1, Stores.ORIGIN, 80) : names.child(chain.getLast(), 80));
            BlockInfo info = Stores.add(store, chain.getLast());
            if (chain.size() <= SETTLED) {
                log.add(new Settled(log.size(), info, false));
                store.settle(log.getLast());
            }
        }
        assertThat(tables()).as("some blocks are in the base").isNotEmpty();
    }

    @AfterEach
    void close() {
        store.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, SETTLED + 1})
    void aFileCutShortUnderAReaderIsRefusedReportedAndReplacedInPlace(int index) throws IOException {
        Block block = chain.get(index);
        try (Snapshot snapshot = pinTip()) {
            assertThat(refusals(snapshot)).isZero();
            Stores.truncate(store.path(block.hash()), 2000);

            assertThat(refusals(snapshot)).isPositive();
            assertThat(reports).hasValue(1);
            assertThat(store.has(block.hash())).isFalse();
            assertThat(Stores.holds(store, tip().hash())).isEqualTo(index < SETTLED);
            assertThat(store.inventory().damaged()).extracting(BlockInfo::hash).containsExactly(block.hash());

            Stores.add(store, block);
            assertThat(refusals(snapshot)).isZero();
            assertWhole();
        }
    }

    @Test
    void theScrubFindsDamageThatNobodyReads() throws IOException {
        Files.delete(store.path(chain.get(0).hash()));
        Stores.flipBit(store.path(chain.get(3).hash()), 9000);
        Stores.flipBit(store.path(tip().hash()), 9000);

        scrubEverything();

        assertThat(store.inventory().damaged()).extracting(BlockInfo::height).containsExactly(1L, 4L, 9L);
    }

    @Test
    void aFileThatWentMissingWhileStoppedIsFoundByTheFirstScrub() throws IOException {
        restartAfter(() -> Files.delete(store.path(chain.getFirst().hash())));

        store.scrub();

        assertThat(store.inventory().damaged()).extracting(BlockInfo::height).containsExactly(1L);
    }

    @Test
    void aDamagedBaseIsRebuiltFromThisDiskAndAnOldPinCarriesOn() throws IOException {
        restartAfter(() -> {});
        try (Snapshot snapshot = pinTip()) {
            for (Path table : tables()) {
                // Opening has put the first data block in the cache.
                Stores.flipBit(table, Files.size(table) / 2);
            }
            assertThat(refusals(snapshot)).isPositive();
            assertThat(reports).hasValue(1);
            assertThat(store.inventory().recovering()).isTrue();
            assertThat(Stores.holds(store, tip().hash())).isFalse();

            while (store.recover()) {
                refusals(snapshot);
                store.discard(chain.get(2).hash());
            }
            assertThat(refusals(snapshot)).isZero();
            assertWhole();
        }
    }

    /** A process that is out of descriptors fails in the same place, and nothing reopens the base after that. */
    @Test
    void aTableThatCouldNotBeOpenedForAMomentFailsNoLaterHistory() throws IOException {
        // Opening the base opens only its first few tables.
        while (tables().size() < 4) {
            settleOneMore();
        }
        store.close();
        Key sender = Key.of(chain.getFirst().transactions().getFirst().from());
        Path away = data.resolve("away");
        List<Long> heights = new ArrayList<>();
        try (BlockFiles files = new BlockFiles(folder, Stores.TINY, () -> {});
                Base base = Base.open(folder, Stores.TINY, files, () -> {});
                BaseView view = base.view()) {
            Runnable history = () -> view.history(sender, tip().height(), 1, (height, _) -> heights.add(height));
            Files.move(folder.base(), away);
            assertThatThrownBy(history::run).isInstanceOf(DamagedDataException.class);
            Files.move(away, folder.base());

            history.run();
        }
        assertThat(heights).endsWith(1L);
    }

    @Test
    void aMergeThatMeetsADamagedBlockHalfWayStartsAgainOnceItIsReplaced() throws IOException {
        Path table = folder.staging().resolve("batch.sst");
        store.close();
        store = BlockStore.open(data, Stores.tiny(1), () -> {});
        Stores.recover(store);
        settleOneMore();
        assertThat(table).exists();
        Block merging = chain.get(SETTLED - 1);
        Stores.truncate(store.path(merging.hash()), 2000);

        assertThatThrownBy(this::settleOneMore).isInstanceOf(DamagedDataException.class);
        assertThat(table).doesNotExist();

        healFromPeer();
        assertWhole();
    }

    @Test
    void aRebuildWaitsForADamagedBlockAndThenFinishes() throws IOException {
        Block lost = chain.get(2);
        restartAfter(() -> {
            Folders.delete(folder.base());
            Files.delete(store.path(lost.hash()));
        });
        assertThat(store.inventory().settledCount()).isEqualTo(2);
        assertThat(store.inventory().recovering()).isTrue();
        assertThat(store.inventory().damaged()).extracting(BlockInfo::hash).containsExactly(lost.hash());
        assertThat(store.settled(0, 100)).isEqualTo(log);
        assertThatThrownBy(() -> store.describe(chain.get(3).hash())).isInstanceOf(DamagedDataException.class);

        Stores.add(store, lost);
        Stores.recover(store);
        assertWhole();
    }

    @Test
    void aDamagedOrLostLogIsMendedFromTheBase() throws IOException {
        Stores.flipBit(folder.log(), 2L * SettledRecord.BYTES + 30);
        assertThat(store.settled(0, 100)).isEqualTo(log.subList(0, 2));
        assertThat(reports).hasValue(1);
        Stores.recover(store);
        assertWhole();

        restartAfter(() -> Files.delete(folder.log()));
        assertThat(store.settled(0, 100)).isNotEmpty().isEqualTo(log.subList(0, (int) store.settledCount()));
        for (Settled unmerged : log.subList((int) store.settledCount(), SETTLED)) {
            store.settle(unmerged);
        }
        assertWhole();
    }

    @Test
    void whatNeitherTheLogNorTheBaseHasComesFromAPeer() throws IOException {
        restartAfter(() -> {
            Folders.delete(folder.base());
            Stores.flipBit(folder.log(), 2L * SettledRecord.BYTES + 30);
        });
        assertThat(store.inventory().settledCount()).isEqualTo(2);
        assertThat(store.inventory().recovering()).isFalse();

        healFromPeer();
        assertWhole();
    }

    @Test
    void noDamageToAnyFileGivesAWrongAnswerOrStopsRecovery() throws IOException {
        for (int round = 0; round < 60; round++) {
            restartAfter(this::damageSomeFile);
            try (Snapshot snapshot = pinTip()) {
                if (snapshot != null) {
                    refusals(snapshot);
                }
            }
            scrubEverything();
            healFromPeer();
            assertWhole();
        }
    }

    @Test
    void anAbandonedBlockThatSettlesWithoutItsFileIsWantedUntilItArrives() throws IOException {
        Block rival = names.child(chain.get(2), 5);
        BlockInfo info = EncodedBlock.of(rival).info();
        log.add(new Settled(SETTLED, info, true));
        store.settle(log.getLast());

        restartAfter(() -> {});
        assertThat(store.inventory().damaged()).containsExactly(info);
        assertThat(store.has(rival.hash())).isFalse();
        assertThat(store.describe(rival.hash())).isEqualTo(info);
        assertThat(store.describe(Stores.ORIGIN)).isNull();

        Stores.add(store, rival);
        restartAfter(() -> {});
        assertThat(store.has(rival.hash())).isTrue();
        assertWhole();
    }

    @Test
    void aMarkerThatComesBackNeverCostsASettledBlockItsFile() throws IOException {
        BlockInfo merged = log.getFirst().block();
        restartAfter(() -> Files.createFile(folder.marker(merged)));

        store.discard(merged.hash());

        assertThat(folder.marker(merged)).doesNotExist();
        assertWhole();
    }

    private void settleOneMore() throws IOException {
        chain.add(names.child(tip(), 80));
        Stores.add(store, tip());
        log.add(new Settled(log.size(), store.info(chain.get(log.size()).hash()), false));
        store.settle(log.getLast());
    }

    private void damageSomeFile() throws IOException {
        List<Path> files;
        try (Stream<Path> all = Files.walk(random.nextBoolean() ? folder.base() : folder.root())) {
            files = all.filter(Files::isRegularFile).sorted().toList();
        }
        Path file = files.get(random.nextInt(files.size()));
        long position = (long) (random.nextDouble() * Files.size(file));
        switch (random.nextInt(3)) {
            case 0 -> Files.delete(file);
            case 1 -> Stores.truncate(file, position);
            default -> Stores.flipBit(file, position);
        }
    }

    /** What a replica does with its peers' help: fetches what is damaged or absent, and settles what they have. */
    private void healFromPeer() throws IOException {
        for (int attempt = 0; attempt < 2; attempt++) {
            Stores.recover(store);
            for (Block block : chain) {
                if (!store.has(block.hash())) {
                    Stores.add(store, block);
                }
            }
            Stores.recover(store);
            while (store.settledCount() < log.size()) {
                store.settle(log.get((int) store.settledCount()));
            }
        }
    }

    private void scrubEverything() throws IOException {
        for (int i = 0; i < chain.size(); i++) {
            store.scrub();
        }
    }

    private void assertWhole() throws IOException {
        Inventory inventory = store.inventory();
        assertThat(inventory.settledCount()).isEqualTo(log.size());
        assertThat(inventory.unsettled()).hasSize(3);
        assertThat(inventory.damaged()).isEmpty();
        assertThat(inventory.recovering()).isFalse();
        assertThat(store.settled(0, 100)).isEqualTo(log);
        try (Snapshot snapshot = pinTip()) {
            assertThat(refusals(snapshot)).isZero();
        }
    }

    /** Asks everything. A wrong answer fails the test; a refusal is counted. */
    private int refusals(Snapshot snapshot) {
        int refusals = 0;
        for (Runnable check : new ListLedger(chain).checks(snapshot, chain.size() - 3, names, chain, random)) {
            try {
                check.run();
            } catch (DamagedDataException e) {
                refusals++;
            }
        }
        return refusals;
    }

    private void restartAfter(Stores.Action whileStopped) throws IOException {
        store.close();
        whileStopped.run();
        store = Stores.open(data, reports::incrementAndGet);
    }

    private List<Path> tables() throws IOException {
        return StoreFolder.list(folder.base()).stream()
                .filter(file -> file.toString().endsWith(".sst"))
                .toList();
    }

    private Snapshot pinTip() {
        return store.pin(tip().hash(), chain.size() - 3);
    }

    private Block tip() {
        return chain.getLast();
    }
}
