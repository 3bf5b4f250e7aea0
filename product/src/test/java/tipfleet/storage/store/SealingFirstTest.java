package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.blockfile.EncodedBlock;
import tipfleet.storage.disk.DiskBudget;
import tipfleet.storage.run.RunPolicy;
import tipfleet.storage.search.HistoryUnavailableException;
import tipfleet.storage.search.SlowReads;

/** Queries for evicted history leave the archive to sealing while that is behind, since the tip stops without it. */
class SealingFirstTest {
    private static final String ID = "replica-0";
    private static final int QUERIES = 50;
    private static final int FAN_IN = 8;
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    @TempDir
    Path folder;

    @Test
    void searchesOfManyRunsMakeFewReadsUntilSealingHasCaughtUp() throws IOException {
        try (StoreFleet fleet = outgrownFleet()) {
            assertYieldsToSealing(fleet, snapshot -> snapshot.transaction(new Hash(1, 2, 3, 4)));
        }
    }

    @Test
    void pagesOfOldBlocksMakeFewReadsUntilSealingHasCaughtUp() throws IOException {
        try (StoreFleet fleet = outgrownFleet()) {
            BlockHeader old = fleet.chain.stream()
                    .filter(block -> !block.transactions().isEmpty())
                    .findFirst()
                    .orElseThrow()
                    .header();
            assertYieldsToSealing(fleet, snapshot -> snapshot.transactions(old, 0, 100));
        }
    }

    @Test
    void queriesMakeFewReadsUntilMergesHaveCaughtUp() throws IOException {
        try (StoreFleet fleet = outgrownFleet()) {
            Function<Snapshot, Object> query = snapshot -> snapshot.transaction(new Hash(1, 2, 3, 4));
            fleet.skippedTasks.clear();
            fleet.bucket.setFull(true);
            fleet.round();
            assertThat(readsAtOnce(fleet, query)).isEqualTo(16);

            fleet.bucket.setFull(false);
            fleet.rest();
            assertThat(readsAtOnce(fleet, query)).isEqualTo(32);
        }
    }

    /** A merge that waited for each input in turn got one read through a busy archive for every 32 of the queries'. */
    @Test
    void aMergeReadsItsEvictedInputsSideBySide() throws Exception {
        whileAMergeHangs(false, reads -> await().atMost(PATIENCE).until(() -> reads.getAsLong() >= FAN_IN));
    }

    @Test
    void aMergeReadsOneInputAtATimeWhileSealingIsLate() throws Exception {
        whileAMergeHangs(
                true,
                reads ->
                        await().during(Duration.ofSeconds(1)).atMost(PATIENCE).until(() -> reads.getAsLong() < FAN_IN));
    }

    /** Each such eviction waits for a listing, on the thread that seals. */
    @Test
    void blockFilesAreEvictedManyAtATime() throws IOException {
        long budgetBytes = SharedHistoryTest.BARE + 2_000_000;
        try (StoreFleet fleet = new StoreFleet(folder, 3, 1, budgetBytes)) {
            BlockStore store = fleet.stores.get(ID);
            fleet.grow(10);
            while (Files.exists(store.path(fleet.chain.getFirst().hash()))) {
                fleet.grow(1);
            }

            assertThat(fleet.chain.stream()
                            .filter(block -> !Files.exists(store.path(block.hash())))
                            .mapToLong(block -> DiskBudget.onDisk(
                                    EncodedBlock.of(block).info().sizeBytes()))
                            .sum())
                    .isBetween(budgetBytes / 20, budgetBytes / 10);
        }
    }

    /** The archive stops answering at the merge's first read. The check is given the count of its reads. */
    private void whileAMergeHangs(boolean sealingLate, Consumer<LongSupplier> check) throws Exception {
        RunPolicy policy = new RunPolicy(3, 0, FAN_IN, 48 << 10, 7, 3);
        try (StoreFleet fleet = new StoreFleet(folder, 3, 1, SharedHistoryTest.BARE, policy)) {
            fleet.skippedTasks.add("merge");
            fleet.grow(40);
            fleet.bucket.setFull(sealingLate);
            fleet.grow(8);
            fleet.bucket.setFull(false);
            BlockStore store = fleet.stores.get(ID);
            LongAdder reads = store.counters().archiveReads;
            long before = reads.sum();
            fleet.bucket.setDelay(Duration.ofMillis(200));
            Thread merger = Thread.ofPlatform()
                    .start(() -> Stores.work(store, Set.of("seal", "refill", "upload", "restore", "collect")));
            try {
                await().pollInterval(Duration.ofMillis(5)).atMost(PATIENCE).until(() -> reads.sum() > before);
                fleet.bucket.setDelay(Duration.ofMinutes(1));
                check.accept(() -> reads.sum() - before);
            } finally {
                merger.interrupt();
                merger.join();
            }
        }
    }

    private StoreFleet outgrownFleet() throws IOException {
        StoreFleet fleet = new StoreFleet(folder, 3, 1, SharedHistoryTest.BARE);
        fleet.skippedTasks.add("merge");
        fleet.grow(40);
        return fleet;
    }

    private static void assertYieldsToSealing(StoreFleet fleet, Function<Snapshot, Object> query) throws IOException {
        fleet.bucket.setFull(true);
        fleet.grow(8);
        assertThat(readsAtOnce(fleet, query)).isEqualTo(16);

        fleet.bucket.setFull(false);
        fleet.rest();
        assertThat(readsAtOnce(fleet, query)).isEqualTo(32);
    }

    /** The archive answers nobody meanwhile, so every read that reaches it is still there at the deadline. */
    private static long readsAtOnce(StoreFleet fleet, Function<Snapshot, Object> query) throws IOException {
        BlockStore store = fleet.stores.get(ID);
        long before = store.counters().archiveReads.sum();
        // Recent reads earn more turns. They are forgotten by the fleet's clock, and not by this machine's.
        fleet.sleep(Duration.ofSeconds(10));
        fleet.bucket.setDelay(Duration.ofMinutes(1));
        long deadlineNanos = System.nanoTime() + Duration.ofSeconds(3).toNanos();
        try (Snapshot snapshot = store.pin(fleet.chain.getLast().hash())) {
            Parallel.map(
                    Collections.nCopies(QUERIES, query),
                    QUERIES,
                    each -> assertThatThrownBy(() -> SlowReads.allow(deadlineNanos, () -> each.apply(snapshot)))
                            .isInstanceOf(HistoryUnavailableException.class));
        }
        fleet.bucket.setDelay(Duration.ZERO);
        return store.counters().archiveReads.sum() - before;
    }
}
