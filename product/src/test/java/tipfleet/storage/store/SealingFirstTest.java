package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.history.HistoryUnavailableException;
import tipfleet.storage.history.Parallel;
import tipfleet.storage.history.SlowReads;

/** Queries for evicted history leave the archive to sealing while that is behind, since the tip stops without it. */
class SealingFirstTest {
    private static final String ID = "replica-0";
    private static final int QUERIES = 50;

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

    private StoreFleet outgrownFleet() throws IOException {
        StoreFleet fleet = new StoreFleet(folder, 3, 1, SharedHistoryTest.BARE);
        fleet.skippedTasks.add("merge");
        fleet.grow(40);
        return fleet;
    }

    private static void assertYieldsToSealing(StoreFleet fleet, Function<Snapshot, Object> query) throws IOException {
        fleet.bucket.setFull(true);
        fleet.grow(8);
        assertThat(readsAtOnce(fleet, query)).isEqualTo(4);

        fleet.bucket.setFull(false);
        fleet.rest();
        assertThat(readsAtOnce(fleet, query)).isEqualTo(32);
    }

    /** The archive answers nobody meanwhile, so every read that reaches it is still there at the deadline. */
    private static long readsAtOnce(StoreFleet fleet, Function<Snapshot, Object> query) throws IOException {
        BlockStore store = fleet.stores.get(ID);
        long before = store.counters().archiveReads.sum();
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
