package tipfleet.serving.importing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.index.Indexes;

/** One of eight replicas is wiped while some settled blocks, an abandoned one among them, are not sealed. */
class BorrowingTest {
    private ImportFleet fleet;
    private ImportNode wiped;
    private List<BlockInfo> unsealed;

    @BeforeEach
    void grow(@TempDir Path folder) throws IOException {
        fleet = new ImportFleet(folder, 1, 2);
        fleet.hasStates = true;
        for (int i = 0; i < 8; i++) {
            wiped = fleet.join(200);
        }
        fleet.grow(5 * ImportFleet.SEGMENT_BLOCKS + 3, 1);
        fleet.fork(1, 2);
        fleet.grow(3, 1);
        fleet.assertProgress();
        unsealed = fleet.log.stream()
                .skip(wiped.store.inventory().sealedCount())
                .map(Settled::block)
                .toList();
        assertThat(fleet.log.stream().filter(Settled::abandoned).map(Settled::block))
                .isNotEmpty()
                .isSubsetOf(unsealed);
        wiped.downloadsShare = false;
    }

    @AfterEach
    void close() {
        fleet.close();
    }

    @Test
    void itAnswersEverythingWithoutTheFilesOfItsSettledBlocksAndSaysThatItLacksThem() throws IOException {
        wipe();

        assertThat(unsealed).noneMatch(wiped::hasFile);
        assertThat(fleet.chain.get().unsettled()).allMatch(wiped::hasFile);
        assertThat(fleet.refusals(wiped)).isZero();
        assertThat(wiped.progress.holdings().released()).isTrue();
    }

    @Test
    void theOthersSealTheirSegmentWithoutItsParts() throws IOException {
        wipe();

        fleet.grow(3, 1);
        fleet.until("the segment is sealed", wiped::isCaughtUp);

        assertThat(wiped.store.usage().borrowedBlocks()).isZero();
        assertThat(wiped.hasParts(Indexes.TRANSACTIONS)).isFalse();
        assertThat(fleet.nodes.getFirst().hasParts(Indexes.TRANSACTIONS)).isTrue();
        fleet.assertProgress();
    }

    @Test
    void itSealsTheSegmentItselfOnceTheOthersAreGone() throws IOException {
        wipe();
        for (ImportNode other : fleet.nodes.subList(0, 7)) {
            other.stop();
        }

        fleet.grow(3, 1);

        fleet.assertProgress();
    }

    @Test
    void onAQuietLedgerItDownloadsThemAfterItsShare() throws IOException {
        wipe();
        wiped.downloadsShare = true;

        fleet.until("it lacks nothing", () -> !wiped.store.lacksShare());

        assertThat(wiped.store.usage().borrowedBlocks()).as("the abandoned one").isOne();
        fleet.until("it has their files", () -> unsealed.stream().allMatch(wiped::hasFile));
        fleet.assertProgress();
    }

    @Test
    void oneThatWasOnlyPausedBorrowsOnlyAbandonedBlocks() throws IOException {
        wiped.downloadsShare = true;
        fleet.grow(ImportFleet.SEGMENT_BLOCKS - 4, 1);
        fleet.assertProgress();
        wiped.isPaused = true;
        fleet.grow(2, 1);
        BlockInfo abandoned = fleet.head();
        fleet.fork(1, 2);
        fleet.grow(3, 1);

        wiped.isPaused = false;
        fleet.until("it holds the tip", wiped::isCaughtUp);

        assertThat(wiped.hasFile(abandoned)).isFalse();
        assertThat(wiped.store.usage().borrowedBlocks()).isOne();
        assertThat(wiped.store.lacksShare()).isFalse();
        assertThat(fleet.refusals(wiped)).isZero();
    }

    @Test
    void peersSupplyThemWhenTheArchiveGoesAway() throws IOException {
        wipe();

        fleet.bucket.setAway(true);

        fleet.until("it has their files", () -> unsealed.stream().allMatch(wiped::hasFile));
    }

    @Test
    void aPeerSuppliesOneThatTheArchiveLacks() throws IOException {
        fleet.nodes.forEach(node -> node.uploads = false);
        fleet.bucket.delete(new ArchivedBlocks(fleet.archive).key(unsealed.getLast()), Archives.TIMEOUT);

        wipe();

        assertThat(wiped.hasFile(unsealed.getLast())).isTrue();
        assertThat(fleet.refusals(wiped)).isZero();
    }

    @Test
    void afterAPowerLossItFetchesTheirFiles() throws IOException {
        wipe();

        wiped.stop();
        wiped.start();

        fleet.assertProgress();
        assertThat(unsealed).allMatch(wiped::hasFile);
    }

    @Test
    void itDownloadsThemFirstWhileUnderHalfOfTheFleetServes() throws IOException {
        for (ImportNode other : fleet.nodes.subList(0, 4)) {
            other.wipe();
            other.isPaused = true;
        }

        wipe();

        assertThat(unsealed).allMatch(wiped::hasFile);
    }

    @Test
    void halfOfTheFleetKeepsTheirFilesWhileEveryDiskIsReplacedInTurn() throws IOException {
        for (ImportNode next : fleet.nodes) {
            wiped = next;
            wiped.downloadsShare = false;
            wipe();

            assertThat(unsealed)
                    .allMatch(block ->
                            fleet.running().filter(node -> node.offers(block)).count() >= 4);
        }
    }

    @Test
    void anUnsettledOneThatItHasDownloadedSinceOutlastsAPowerLoss() throws IOException {
        BlockInfo abandoned = fleet.head();
        fleet.fork(1, 1);
        fleet.assertProgress();
        wipe();
        assertThat(wiped.hasFile(abandoned)).isFalse();
        wiped.downloadsShare = true;
        fleet.until("it has the file", () -> wiped.hasFile(abandoned));

        wiped.stop();
        wiped.start();

        assertThat(wiped.offers(abandoned)).isTrue();
    }

    private void wipe() throws IOException {
        fleet.peersSupply = false;
        wiped.wipe();
        fleet.until("it has skipped to the catalog", wiped.store::lacksShare);
        fleet.run(1);
        fleet.peersSupply = true;
        fleet.until("it holds the tip", wiped::isCaughtUp);
    }
}
