package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.storage.blockfile.EncodedBlock;
import tipfleet.storage.disk.DiskBudget;
import tipfleet.storage.run.RunPolicy;

/** Merges and evictions leave the archive to sealing while that is behind, since the tip stops without it. */
class SealingFirstTest {
    private static final String ID = "replica-0";
    private static final int FAN_IN = 8;
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    @TempDir
    Path folder;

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
}
