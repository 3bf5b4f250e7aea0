package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.backup.HistoryCopy;
import tipfleet.backup.Recheck;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.os.Folders;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.archive.FakeObjectStore;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.catalog.ArchivedLog;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.index.Index;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.MergePlanner;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.RunPolicy;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.run.SizedRun;

/** Old history, as a replica with nothing on its disk reads it in the archive. */
class BaseTest {
    private static final String ID = "replica-0";
    private static final Address QUIET = new Address(1, 2, 3);
    private static final int QUIET_HEIGHT = 10;
    private static final Hash OLD = new Hash(9, 9, 9, 9);

    @TempDir
    Path folder;

    private StoreFleet fleet;

    @AfterEach
    void close() {
        fleet.close();
    }

    @Test
    void aSearchReadsTheBaseAndOnlyTheRunsThatHaveItsKey() throws IOException {
        start(true);
        grow(170);
        assertThat(catalog().runs(Indexes.HISTORY)).hasSizeGreaterThan(10);
        Stores.evictCache(fleet.stores.get(ID));

        assertThat(readsOf(Indexes.HISTORY, new Address(4, 5, 6), ScanRange.down(130, 0, 25), 0))
                .isEqualTo(2);
        assertThat(readsOf(Indexes.HISTORY, QUIET, ScanRange.down(130, 0, 3), 3))
                .isLessThanOrEqualTo(2);
        // The oldest two of its five are beyond its head, in a cell that two runs share.
        assertThat(readsOf(Indexes.HISTORY, QUIET, ScanRange.up(0, 130, 25), 5)).isLessThanOrEqualTo(6);
        assertThat(readsOf(Indexes.STATES, QUIET, ScanRange.down(130, 0, 1), 1)).isEqualTo(2);
        assertThat(readsOf(Indexes.STATES, QUIET, ScanRange.down(QUIET_HEIGHT + 1, 0, 1), 1))
                .isLessThanOrEqualTo(4);
        // The first round reads the filters of the few runs above the bases.
        for (int round = 0; round < 2; round++) {
            for (int i = 0; i < 20; i++) {
                Hash absent = new Hash(1, 2, 3, i);
                long reads = reads(
                        snapshot -> assertThat(snapshot.transaction(absent)).isNull());
                assertThat(round == 0 || reads <= Stores.FOLDING.fanIn())
                        .as(reads + " reads")
                        .isTrue();
            }
        }
        assertThat(fleet.refusals(ID)).isZero();
    }

    @Test
    void ownersThatKeepLackingABaseAreAskedForItOnlyOnceASecond() throws IOException {
        fleet = new StoreFleet(folder, 1, 2, 1L << 32, Stores.FOLDING);
        fleet.found(1);
        fleet.raiseLevel();
        grow(37);
        fleet.skippedTasks.addAll(List.of("refill", "merge"));
        Stores.evictCache(fleet.stores.get(ID));
        fleet.stop("replica-1");
        try (var bases =
                Files.newDirectoryStream(StoreFolder.in(fleet.data("replica-1")).runs(), "*-v[23]-*")) {
            for (Path part : bases) {
                Files.delete(part);
            }
        }
        fleet.start("replica-1");
        Random keys = new Random(1);
        Runnable misses = () -> keys.longs(20)
                .forEach(key -> readsOf(Indexes.HISTORY, new Address(key, 0, 0), ScanRange.down(12, 0, 25), 0));
        misses.run();

        long before = fleet.peerCalls.get();
        fleet.sleep(Duration.ofSeconds(1));
        misses.run();

        assertThat(fleet.peerCalls.get() - before).isOne();
        // The other owner still gives the newer runs, and the archive the rest.
        assertThat(fleet.refusals(ID)).isZero();
    }

    @Test
    void aCandidateWithAnotherHashIsNeitherGivenNorHidesTheRightOne() throws IOException {
        start(true);
        Hash newer = withPointOfOld(1);
        Hash absent = withPointOfOld(2);
        post(newer);
        grow(40);
        assertThat(catalog()
                        .isFolded(
                                catalog().runs(Indexes.TRANSACTIONS).getFirst().run()))
                .isTrue();

        long _ = reads(snapshot -> {
            assertThat(snapshot.transaction(absent)).isNull();
            assertThat(snapshot.transaction(OLD).block().height()).isEqualTo(QUIET_HEIGHT);
            assertThat(snapshot.transaction(newer).block().height()).isEqualTo(QUIET_HEIGHT + 5);
        });
    }

    @Test
    void damagedBasesAreRefusedAndThenRebuiltWithoutAnyBlock() throws IOException {
        start(true);
        grow(50);
        fleet.skippedTasks.add("refill");
        fleet.wipe(ID);
        fleet.rest();
        fleet.bucket.keys().stream().filter(key -> key.contains("_BASE")).forEach(fleet.bucket::makeUnreadable);

        int rounds = 0;
        for (; fleet.refusals(ID) > 0 && rounds < 5; rounds++) {
            fleet.bucket.refuse(key -> key.startsWith(ArchiveKeys.BLOCKS));
            fleet.rest();
            fleet.bucket.refuse(_ -> false);
        }

        assertThat(rounds).isBetween(1, 4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFoldedRunOfHashesIsRebuiltFromTheBaseOrIfThatIsDamagedTooFromBlocks(boolean baseToo) throws IOException {
        start(true);
        grow(50);
        String key = ArchivedRuns.key(
                new Part(catalog().runs(Indexes.TRANSACTIONS).get(1).run(), 0));
        byte[] sound = fleet.bucket.get(key, Archives.TIMEOUT).orElseThrow();
        fleet.skippedTasks.add("refill");

        fleet.wipe(ID);
        fleet.bucket.flipBit(key);
        for (String other : fleet.bucket.keys()) {
            if (baseToo && other.contains("TRANSACTIONS_BASE")) {
                fleet.bucket.makeUnreadable(other);
            } else if (!baseToo && (other.startsWith(ArchiveKeys.BLOCKS) || other.startsWith(ArchiveKeys.PARITY))) {
                fleet.bucket.delete(other, Archives.TIMEOUT);
            }
        }

        // No query reads the run, so it is left to the scrub.
        for (int rounds = 0;
                !Arrays.equals(sound, fleet.bucket.get(key, Archives.TIMEOUT).orElseThrow());
                rounds++) {
            assertThat(rounds).isLessThan(1000);
            fleet.round();
        }
    }

    @Test
    void anEarlierReleasesRunsAreConvertedOnAQuietLedgerAmidCrashes() throws IOException {
        start(false);
        grow(90);
        assertThat(fleet.bucket.keys()).noneMatch(key -> key.contains("_BASE") || key.contains("-v"));
        List<String> old = catalog().runs().stream()
                .filter(each -> each.level() > MergePlanner.PERIOD_LEVEL
                        && !each.run().kind().equals(Indexes.BLOCKS))
                .flatMap(each -> ArchivedRuns.folders(each.run()).stream())
                .toList();
        assertThat(old).hasSizeGreaterThanOrEqualTo(15);

        fleet.raiseLevel();
        for (int calls = 3; calls < 150; calls += 7) {
            fleet.line(ID).interruptAfter(calls, () -> fleet.kill(ID));
            fleet.round();
            fleet.line(ID).interruptAfter(-1, () -> {});
            assertThat(fleet.refusals(ID)).isZero();
        }
        fleet.rest();
        fleet.rest();

        assertThat(fleet.bucket.keys()).noneMatch(key -> old.stream().anyMatch(key::startsWith));
        fleet.wipe(ID);
        fleet.rest();
        assertThat(fleet.refusals(ID)).isZero();
    }

    @Test
    void theFeedFindsABlocksHashInTheBaseOrElseInTheRuns() throws IOException {
        start(true);
        grow(120);
        fleet.remembered = 3;
        ArchivedLog log = new ArchivedLog(fleet.archive, fleet.granted());
        Settled old = fleet.log.get(20);
        List<String> folded = catalog().runs(Indexes.BLOCKS).stream()
                .map(SizedRun::run)
                .filter(catalog()::isFolded)
                .flatMap(run -> ArchivedRuns.folders(run).stream())
                .toList();
        fleet.bucket.refuse(key -> folded.stream().anyMatch(key::startsWith));

        assertThat(folded).hasSizeGreaterThan(3);
        assertThat(log.find(old.block().hash())).isEqualTo(old);
        assertThat(log.find(OLD)).isNull();

        fleet.bucket.refuse(_ -> false);
        fleet.bucket.keys().stream().filter(key -> key.contains("BLOCKS_BASE")).forEach(fleet.bucket::flipBit);
        for (Settled entry : fleet.log) {
            assertThat(log.find(entry.block().hash())).isEqualTo(entry);
        }
    }

    @Test
    void aFoldRestsAfterEachPartThatItMergesFromTheArchive() throws IOException {
        start(false);
        grow(40);
        fleet.stop(ID);
        Folders.delete(StoreFolder.in(fleet.data(ID)).runs());
        HistoryTiming usual = fleet.settings().timing();
        HistoryTiming paced = new HistoryTiming(usual.clock(), usual.patience(), usual.grace(), true);
        BlockStore store = Stores.open(
                fleet.data(ID),
                new StoreSettings(1L << 32, 0, 8, false, new RunPolicy(1, 0, 2, 2048, 3, 2), paced),
                fleet.archive,
                () -> {});
        fleet.join(ID, store);
        fleet.skippedTasks.add("refill");
        fleet.raiseLevel();
        List<Long> counts = new ArrayList<>();
        fleet.invariants = () -> counts.add(fleet.bucket.keys().stream()
                .filter(key -> key.contains("HISTORY_BASE"))
                .count());

        fleet.round();

        assertThat(counts).startsWith(1L, 2L);
    }

    @Test
    void aBackupAfterFurtherFoldsHasOneOfEachBaseAndGivesEveryAnswer() throws IOException {
        start(true);
        FakeObjectStore copy = new FakeObjectStore();
        for (int backup = 0; backup < 2; backup++) {
            grow(25);
            Path scratch = Files.createDirectories(folder.resolve("scratch"));
            HistoryCopy history = new HistoryCopy(
                    fleet.bucket, copy, fleet.granted(), List.of(catalog()), Recheck.EVERYTHING, scratch);
            assertThat(history.copy(0, Duration.ZERO)).isZero();
            history.commit();
            history.prune();
        }
        assertThat(copy.keys())
                .filteredOn(key -> key.contains("_BASE"))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(catalog().runs().stream()
                        .filter(each -> each.run().kind().isBase())
                        .flatMap(each -> each.run().parts())
                        .map(ArchivedRuns::key)
                        .toList());

        for (String key : fleet.bucket.keys()) {
            if (!key.equals(ArchiveKeys.MARKER)) {
                fleet.bucket.delete(key, Archives.TIMEOUT);
            }
        }
        for (String key : copy.keys()) {
            fleet.bucket.put(key, copy.get(key, Archives.TIMEOUT).orElseThrow(), Archives.TIMEOUT);
        }
        fleet.wipe(ID);
        fleet.rest();
        assertThat(fleet.refusals(ID)).isZero();
    }

    /** The quiet account pays once in each of five blocks, from {@link #QUIET_HEIGHT} on. */
    private void start(boolean folding) throws IOException {
        fleet = new StoreFleet(folder, 1, 1, 1L << 32, Stores.FOLDING);
        fleet.found(1);
        if (folding) {
            fleet.raiseLevel();
        }
        fleet.grow(5);
        for (int i = 0; i < 5; i++) {
            post(i == 0 ? OLD : new Hash(8, 8, 8, i));
        }
    }

    private void post(Hash hash) throws IOException {
        Block parent = fleet.chain.getLast();
        long height = parent.height() + 1;
        Amount amount = Amount.of(BigInteger.valueOf(height));
        Transaction payment =
                new Transaction(hash, QUIET, null, amount, amount, height, true, Bytes.EMPTY, Bytes.EMPTY);
        fleet.repost(new Block(
                height,
                new Hash(5, 5, 5, height),
                parent.hash(),
                0,
                List.of(payment),
                List.of(new Account(QUIET, amount, height)),
                Bytes.EMPTY));
        fleet.grow(1);
    }

    /** Its last word makes up for the difference in its third. */
    private Hash withPointOfOld(long third) throws IOException {
        long start = Shards.mix(Shards.mix(catalog().salt(), OLD.w0()), OLD.w1());
        Hash twin =
                new Hash(OLD.w0(), OLD.w1(), third, Shards.mix(start, third) ^ Shards.mix(start, OLD.w2()) ^ OLD.w3());
        assertThat(catalog().shards().point(twin)).isEqualTo(catalog().shards().point(OLD));
        return twin;
    }

    private void grow(int blocks) throws IOException {
        fleet.grow(blocks);
        fleet.rest();
    }

    private Catalog catalog() throws IOException {
        return new ArchivedCatalogs(fleet.archive).read();
    }

    private long readsOf(Index index, Address key, ScanRange range, int entries) {
        return reads(snapshot -> assertThat(snapshot.scan(index, Bytes.wrap(key.toBytes()), range))
                .hasSize(entries));
    }

    private long reads(Consumer<Snapshot> query) {
        long before = fleet.bucket.reads();
        try (Snapshot snapshot = fleet.stores.get(ID).pin(fleet.chain.getLast().hash())) {
            Stores.waiting(() -> query.accept(snapshot)).run();
        }
        return fleet.bucket.reads() - before;
    }
}
