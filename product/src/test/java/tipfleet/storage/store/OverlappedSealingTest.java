package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.storage.store.Stores.task;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.run.RunPolicy;

/** A segment's cut, its parity and the next segment's scan do not wait for each other. */
class OverlappedSealingTest {
    private static final RunPolicy POLICY = new RunPolicy(4, 0, 8, 48 << 10, 7, 3);

    @TempDir
    Path folder;

    @Test
    void theSealerWritesTheParityOnAnotherOfSealingsThreads() throws IOException {
        try (StoreFleet fleet = withOneSegmentAndAHalf(1)) {
            BlockStore store = fleet.stores.get("replica-0");
            var _ = task(store, Upkeep.SEAL).step();
            Stores.work(store, Upkeep.SEALING);
            assertThat(fleet.bucket.keys())
                    .as("after all tasks of a low priority")
                    .noneMatch(key -> key.startsWith(ArchiveKeys.PARITY));

            Stores.work(store, Set.of(Upkeep.SEAL));

            assertThat(fleet.bucket.keys()).anyMatch(key -> key.startsWith(ArchiveKeys.PARITY));
            assertThat(fleet.catalog().settledCount()).isZero();
        }
    }

    @Test
    void aReplicaScansTheNextSegmentWhileItWaitsForTheOthersParts() throws IOException {
        try (StoreFleet fleet = withOneSegmentAndAHalf(3)) {
            BlockStore store = fleet.stores.get("replica-0");
            Hash next = fleet.chain.get(POLICY.segmentBlocks()).hash();
            Files.write(store.path(next), new byte[0]);

            Stores.work(task(store, Upkeep.SEAL));

            assertThat(store.inventory().damaged())
                    .as("what the scan has come across")
                    .extracting(BlockInfo::hash)
                    .containsExactly(next);
            assertThat(fleet.catalog().settledCount()).isZero();
        }
    }

    @Test
    void theNextScanGoesOnAfterALaterTurnAtTheSegmentBefore() throws IOException {
        try (StoreFleet fleet = withOneSegmentAndAHalf(3)) {
            BlockStore store = fleet.stores.get("replica-0");
            Stores.work(task(store, Upkeep.SEAL));
            int uploaded = fleet.bucket.keys().size();
            fleet.sleep(Duration.ofSeconds(11));
            Stores.work(task(store, Upkeep.SEAL));
            assertThat(fleet.bucket.keys()).as("after its second turn").hasSizeGreaterThan(uploaded);
            fleet.grow(1);
            Hash newest = fleet.log.reversed().stream()
                    .filter(entry -> !entry.abandoned())
                    .findFirst()
                    .orElseThrow()
                    .block()
                    .hash();
            Files.write(store.path(newest), new byte[0]);

            Stores.work(task(store, Upkeep.SEAL));

            assertThat(store.inventory().damaged())
                    .as("what the scan has come across")
                    .extracting(BlockInfo::hash)
                    .containsExactly(newest);
        }
    }

    private StoreFleet withOneSegmentAndAHalf(int replicas) throws IOException {
        StoreFleet fleet = new StoreFleet(folder, 3, replicas, 1L << 32, POLICY);
        fleet.skippedTasks.add(Upkeep.SEAL);
        fleet.grow(8);
        return fleet;
    }
}
