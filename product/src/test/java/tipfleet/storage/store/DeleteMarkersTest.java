package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tipfleet.storage.archive.Archives.TIMEOUT;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.archive.FakeObjectStore;
import tipfleet.storage.archive.RecordCollector;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.catalog.FleetStanding;
import tipfleet.storage.catalog.LogWitness;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.run.Catalog;

/** A versioned bucket keeps a marker for each deleted key, and a listing must pass those in its way. */
class DeleteMarkersTest {
    private static final int MOST_PASSED = 500;

    @Test
    void replacedRunsAreDeletedThoughNoListingOfAllRunsEnds(@TempDir Path folder) throws IOException {
        try (StoreFleet fleet = new StoreFleet(folder, 2, 1, 1L << 32)) {
            fleet.bucket.keepVersions(MOST_PASSED);
            for (int old = 0; old <= MOST_PASSED; old++) {
                fleet.bucket.delete(ArchivedRuns.PREFIX + "BALANCES-0/" + old, TIMEOUT);
            }

            fleet.grow(60);
            fleet.rest();

            assertThat(fleet.bucket.keys().stream()
                            .filter(key -> key.startsWith(ArchivedRuns.PREFIX))
                            .map(key -> key.substring(0, key.lastIndexOf('/') + 1)))
                    .hasSameElementsAs(new ArchivedCatalogs(fleet.archive)
                            .read().runs().stream()
                                    .flatMap(each -> ArchivedRuns.folders(each.run()).stream())
                                    .toList());
            assertThat(fleet.bucket.slowListings()).as("only sweeps").containsOnly(ArchivedRuns.PREFIX);
        }
    }

    @Test
    void catalogsArePublishedAndCollectedWithoutPassingTheOldMarkers() throws IOException {
        FakeObjectStore bucket = new FakeObjectStore();
        bucket.keepVersions(MOST_PASSED);
        FleetStanding alone = new FleetStanding(bucket, _ -> LogWitness.Testimony.CANNOT_SAY);
        alone.standAlone();
        ArchivedCatalogs catalogs = new ArchivedCatalogs(Archives.over(bucket), alone, Catalog.EMPTY, Indexes.STANDARD);
        Hash hash = new Hash(1, 2, 3, 4);

        for (long segment = 1; segment <= 4 * MOST_PASSED; segment++) {
            BlockHeader top = new BlockHeader(32 * segment, hash, hash, 0, 0);
            catalogs.publish(
                    new Catalog(1, top, new Settled(top.height(), new BlockInfo(top, 1, hash), false), List.of()));
            if (segment % 200 == 0) {
                assertThat(catalogs.olderBy(Duration.ZERO)).isNotNull();
                catalogs.collect();
                assertThat(catalogs.read().topHeight()).isEqualTo(top.height());
            }
        }

        assertThat(bucket.slowListings()).isEmpty();
        assertThat(bucket.keys()).hasSizeLessThan(20);
    }

    @Test
    void sealingGoesOnAfterARewindBelowEveryCatalog(@TempDir Path folder) throws IOException {
        try (StoreFleet fleet = new StoreFleet(folder, 2, 1, 1L << 32)) {
            fleet.found(1);
            fleet.raiseLevel();
            fleet.grow(24);
            fleet.rest();
            fleet.bucket.keepVersions(MOST_PASSED);
            for (int old = 0; old <= MOST_PASSED; old++) {
                fleet.bucket.delete("catalogs/2/older/" + old, TIMEOUT);
            }

            fleet.rewindTo(1);
            fleet.grow(9);

            assertThat(fleet.catalog().topHeight())
                    .isGreaterThan(fleet.chain.get(1).height());
            assertThat(fleet.bucket.slowListings()).isEmpty();
        }
    }

    @Test
    void onlyANewLeadersFirstCollectionPassesTheMarkersOfOldRecords() throws IOException {
        FakeObjectStore bucket = new FakeObjectStore();
        bucket.keepVersions(MOST_PASSED);
        long index = 0;
        for (int term = 1; term <= 2; term++) {
            RecordCollector collector = new RecordCollector(bucket);
            for (int collection = 0; collection < 30; collection++) {
                for (int record = 0; record < 64; record++) {
                    bucket.put(ArchiveKeys.record(1, term, ++index), new byte[1], TIMEOUT);
                }
                if (term == 2 && collection == 0) {
                    assertThatThrownBy(collector::collect).isInstanceOf(ArchiveAwayException.class);
                } else {
                    collector.collect();
                }
            }
        }

        assertThat(bucket.slowListings()).hasSize(1);
        assertThat(bucket.keys())
                .hasSizeBetween(RecordCollector.KEPT, 2 * RecordCollector.KEPT)
                .startsWith(ArchiveKeys.record(1, 2, index));
    }

    @Test
    void sealingGoesOnWhileTheCatalogsAreTooFewToEndAListing(@TempDir Path folder) throws IOException {
        try (StoreFleet fleet = new StoreFleet(folder, 2, 1, 1L << 32)) {
            fleet.found(1);
            fleet.raiseLevel();
            fleet.grow(6);
            fleet.bucket.keepVersions(MOST_PASSED);
            for (int old = 0; old <= MOST_PASSED; old++) {
                fleet.bucket.delete("catalogs/2/older/" + old, TIMEOUT);
            }

            fleet.grow(15);

            assertThat(fleet.stores.get("replica-0").usage().sealedHeight())
                    .isEqualTo(fleet.chain.get(17).height());
        }
    }
}
