package tipfleet.serving.importing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.PostTerms;
import tipfleet.protocol.chain.Registered;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.disk.DiskFullException;
import tipfleet.storage.store.StoreUsage;
import tipfleet.storage.store.Stores;

/** With the archive in reach, no disk that can hold one block stops the tip. Segments have 8 blocks, and rooms are counted in blocks. */
class SmallDiskTest {
    private static final int FORK_WINDOW = 4;
    private static final int ROOM = 60;

    @TempDir
    Path folder;

    private ImportFleet fleet;

    @BeforeEach
    void open() throws IOException {
        fleet = new ImportFleet(folder, 1, FORK_WINDOW);
    }

    @AfterEach
    void close() {
        fleet.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7})
    void aDiskSmallerThanASegmentFollowsTheLedger(int room) throws IOException {
        fleet.join(room);

        fleet.grow(30, 1);

        fleet.assertProgress();
    }

    @Test
    void aForkWindowMayBeWiderThanTheDisk() throws IOException {
        fleet = new ImportFleet(folder, 1, ROOM + 10);
        ImportNode node = fleet.join(ROOM);

        fleet.grow(ROOM + 30, 1);
        node.stop();
        node.start();

        fleet.assertProgress();
    }

    @Test
    void aSegmentOfLargeBlocksMayBeLargerThanTheDisk() throws IOException {
        fleet.join(ROOM);
        fleet.grow(12, 1);

        fleet.grow(12, 10);

        fleet.assertProgress();
    }

    @Test
    void abandonedTipsDoNotKeepASegmentFromCompleting() throws IOException {
        fleet.join(FORK_WINDOW + ImportFleet.SEGMENT_BLOCKS + 1);

        for (int forks = 0; forks < 10; forks++) {
            fleet.grow(2, 1);
            fleet.fork(1, 1);
        }

        fleet.assertProgress();
    }

    @Test
    void aFullReplicaThatLosesAFileGetsItBackFromTheArchive() throws IOException {
        ImportNode node = fleet.join(ROOM);
        fleet.fillDisks();

        node.spoil(fleet.log.getFirst().block(), true);
        fleet.bucket.setAway(false);

        fleet.assertProgress();
    }

    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true", "false,false"})
    void aFullReplicaAsksPeersForADamagedBlockWhileTheArchiveIsAway(boolean lost, boolean settled) throws IOException {
        ImportNode node = fleet.join(ROOM);
        fleet.fillDisks();
        BlockInfo block =
                settled ? fleet.log.getFirst().block() : fleet.chain.get().tip().block();

        node.spoil(block, lost);

        fleet.until("it is mended", () -> node.offers(block));
    }

    @Test
    void aFullReplicaThatHasMissedASealingCatchesUpAlone() throws IOException {
        ImportNode stays = fleet.join(ROOM);
        ImportNode returns = fleet.join(ROOM);
        fleet.fillDisks();
        long settled = returns.store.settledCount();
        returns.stop();
        fleet.bucket.setAway(false);
        fleet.grow(ImportFleet.SEGMENT_BLOCKS, 1);
        fleet.assertProgress();
        assertThat(stays.store.inventory().sealedCount()).isGreaterThan(settled);

        stays.stop();
        returns.start();

        fleet.assertProgress();
    }

    @Test
    void sealedBlocksAreEvictedWithoutTheirHeadersOrTheArchive() throws IOException {
        ImportNode node = fleet.join(4 * ROOM);
        fleet.grow(30, 1);
        fleet.assertProgress();
        BlockInfo sealed = fleet.log.getFirst().block();
        assertThat(node.hasFile(sealed)).isTrue();

        fleet.bucket.setAway(true);
        node.stop();
        node.loseParts();
        node.start();
        fleet.grow(4 * ROOM / 10 - 1, 10);

        assertThat(node.hasFile(sealed)).isFalse();
    }

    @Test
    void stagedBlocksAndHeadersGiveTheirRoomToTheTipWhileTheArchiveIsAway() throws IOException {
        ImportNode node = fleet.join(ROOM);
        fleet.grow(40, 1);
        fleet.assertProgress();
        long window = node.store.usage().unsealedEntries() + FORK_WINDOW;
        for (int branch = 0; branch < 8; branch++) {
            fleet.post(fleet.head(), 10, 1, PostTerms.STAGED);
        }
        fleet.run(20);

        assertThat(window + fleet.fillDisks()).isGreaterThanOrEqualTo(ROOM);
    }

    @Test
    void blocksBeyondAHoleGiveWayToTheOneThatFillsIt() throws IOException {
        ImportNode node = fleet.join(ROOM);
        fleet.grow(1, 1);
        BlockInfo hole = fleet.post(fleet.head(), 1, 20, PostTerms.HEAD);
        fleet.post(hole, 30, 2, PostTerms.HEAD);

        assertThatThrownBy(() -> {
                    for (Registered entry : fleet.chain.get().headBranch().reversed()) {
                        node.push(entry.block());
                    }
                })
                .isInstanceOf(DiskFullException.class);

        fleet.assertProgress();
    }

    @Test
    void replicasThatAreWipedWhileFullComeBackFromTheArchive() throws IOException {
        fleet.join(ROOM);
        fleet.join(ROOM);
        fleet.fillDisks();
        fleet.post(fleet.head(), 20, 1, PostTerms.HEAD);

        for (ImportNode node : fleet.nodes) {
            node.wipe();
        }
        fleet.bucket.setAway(false);

        fleet.assertProgress();
    }

    @Test
    void downloadsThatNoPeerSuppliesGiveTheirRoomToTheArchivesCopies() throws IOException {
        ImportNode old = fleet.join(ROOM);
        fleet.grow(11, 1);
        old.stop();
        fleet.post(fleet.head(), 5, 1, PostTerms.HEAD);

        fleet.join(6);

        fleet.assertProgress();
    }

    @Test
    void theLedgerMayReturnToMoreUnservedBlocksThanTheDiskHolds() throws IOException {
        fleet.join(ROOM);
        fleet.grow(2, 1);
        BlockInfo forkPoint = fleet.head();
        BlockInfo backlog = fleet.post(forkPoint, 40, 2, PostTerms.HEAD);
        fleet.post(forkPoint, 1, 1, PostTerms.HEAD);
        fleet.assertProgress();

        fleet.post(backlog, 1, 1, PostTerms.HEAD);

        fleet.assertProgress();
        assertThat(fleet.served).contains(backlog);
    }

    @Test
    void aCacheThatIsOwedToAnArchiveWhichWasPutBackDoesNotKeepItsRoomForEver() throws IOException {
        ImportNode stays = fleet.join(4 * ROOM);
        ImportNode returns = fleet.join(2 * ROOM);
        fleet.grow(40, 1);
        fleet.assertProgress();
        returns.stop();
        fleet.grow(1, 2 * ROOM - 10);
        fleet.grow(ImportFleet.SEGMENT_BLOCKS + FORK_WINDOW, 1);
        fleet.assertProgress();
        stays.stop();
        returns.start();
        // It hears of the newer catalog before it has imported anything.
        Stores.work(returns.store);
        assertThat(returns.hasFile(fleet.log.getFirst().block())).isTrue();

        for (String key : fleet.bucket.keys()) {
            if (key.startsWith("catalogs/")) {
                fleet.bucket.delete(key, Archives.TIMEOUT);
            }
        }

        fleet.grow(1, 2 * ROOM - 10);
        fleet.assertProgress();
    }

    @Test
    void aBlockLargerThanTheDiskIsReportedAndEvictsNothing() throws IOException {
        ImportNode node = fleet.join(ROOM);
        fleet.grow(20, 1);
        fleet.assertProgress();
        // Merges that are still due would free some room.
        fleet.run(5);
        StoreUsage before = node.store.usage();

        fleet.post(fleet.head(), 1, ROOM + 1, PostTerms.HEAD);
        fleet.run(5);

        assertThat(node.progress.status()).contains("--disk-budget", "is too small");
        assertThat(before.oversizedRefusals()).isZero();
        assertThat(node.store.usage().oversizedRefusals()).isPositive();
        assertThat(node.store.usage().usedBytes()).isGreaterThanOrEqualTo(before.usedBytes());
    }
}
