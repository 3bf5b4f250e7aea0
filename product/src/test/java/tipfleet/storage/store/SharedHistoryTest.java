package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.Folders;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.blockfile.BlockMember;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.disk.Eviction;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.run.HeightRange;
import tipfleet.storage.run.RunPolicy;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.run.SortedRun;
import tipfleet.storage.search.NotCoveredException;

/** Fleets of stores against {@link ListLedger}, which keeps everything. */
class SharedHistoryTest {
    private static final long ROOMY = 1L << 32;

    /** After a store's fixed overhead and scratch room, this leaves a fraction of the history. */
    private static final long TIGHT = 7_200_000;

    /** This leaves room for a short window, and none for a cache. */
    static final long BARE = 4_650_000;

    @TempDir
    Path folder;

    @Test
    void aCollectorThatRestartsWithinEveryGraceStillCollects() throws IOException {
        try (StoreFleet fleet = new StoreFleet(folder, 2, 1, ROOMY)) {
            List<Long> collected = new ArrayList<>();
            while (collected.size() < 8) {
                fleet.grow(6);
                fleet.bucket.age(Duration.ofSeconds(30));
                collected.add(fleet.stores
                        .get("replica-0")
                        .counters()
                        .collectedObjects
                        .sum());
                fleet.stop("replica-0");
                fleet.start("replica-0");
            }

            assertThat(collected).startsWith(0L, 0L, 0L).anyMatch(count -> count > 0);
            assertThat(fleet.refusals("replica-0")).isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void aCatalogWithAWrongDateDoesNotEndTheGraceOfACollectorThatStarts(int days) throws IOException {
        try (StoreFleet fleet = new StoreFleet(folder, 2, 1, ROOMY)) {
            fleet.skippedTasks.add("collect");
            fleet.grow(14);
            // However long that took, the others are of this moment.
            fleet.bucket.keys().forEach(key -> fleet.bucket.date(key, Instant.now()));
            fleet.bucket.date(
                    new ArchivedCatalogs(fleet.archive).list().getFirst().key(),
                    Instant.now().plus(Duration.ofDays(days)));
            fleet.skippedTasks.clear();
            LongAdder collected = fleet.stores.get("replica-0").counters().collectedObjects;

            fleet.round();
            assertThat(collected.sum()).isZero();

            fleet.rest();
            assertThat(collected.sum()).isPositive();
        }
    }

    @Test
    void whileHistoryFitsEveryReplicaAnswersFromItsOwnDisk() throws IOException {
        for (int size : List.of(2, 9)) {
            try (StoreFleet fleet = new StoreFleet(folder.resolve("of-" + size), size, size, ROOMY)) {
                fleet.grow(30);
                fleet.rest();
                fleet.wipe("replica-1");
                fleet.rest();

                assertThat(fleet.stores.get("replica-0").usage().sealedHeight()).isGreaterThan(28);
                assertThat(fleet.uncovered("replica-0")).isZero();
                assertThat(fleet.uncovered("replica-1")).isZero();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 9})
    void historyOutgrowsTheDisksAndEveryAnswerStaysRight(int size) throws IOException {
        try (StoreFleet fleet = new StoreFleet(folder, size, size, TIGHT)) {
            for (int stretch = 0; stretch < 4; stretch++) {
                fleet.grow(28);
                assertThat(fleet.refusals("replica-" + stretch % size)).isZero();
            }

            assertThat(fleet.uncovered("replica-0")).isPositive();
            assertThat(bytesIn(fleet.data("replica-0")))
                    .isLessThanOrEqualTo(fleet.stores.get("replica-0").usage().usedBytes() - 4_000_000);
        }
    }

    @Test
    void aWipedReplicaFetchesOnlyHeadersBeforeItServesWhileOtherOwnersAnswer() throws IOException {
        try (StoreFleet fleet = new StoreFleet(folder, 9, 9, ROOMY)) {
            fleet.grow(30);
            fleet.rest();
            fleet.wipe("replica-0");
            BlockStore store = fleet.stores.get("replica-0");
            List<String> all = fleet.owners().replicas();
            store.assign(new Duties("replica-0", fleet.owners(), all.subList(1, all.size())));

            fleet.round();

            assertThat(store.inventory().warming()).isFalse();
            assertThat(store.lacksShare()).isTrue();
            try (Stream<Path> files = Files.walk(fleet.data("replica-0"))) {
                assertThat(files.map(Path::toString))
                        .anyMatch(name -> name.contains("BLOCKS"))
                        .noneMatch(name -> name.contains("BALANCES"));
            }

            store.assign(new Duties("replica-0", fleet.owners(), all));
            fleet.rest();

            assertThat(store.lacksShare()).isFalse();
            assertThat(fleet.uncovered("replica-0")).isZero();
        }
    }

    @Test
    void ownersAnswerForEachOtherWithoutTheArchive() throws IOException {
        RunPolicy aPartForEachSlot = new RunPolicy(8, 0, 8, 2048, 1000, 3);
        try (StoreFleet fleet = new StoreFleet(folder, 1, 9, ROOMY, aPartForEachSlot)) {
            fleet.skippedTasks.add("refill");
            fleet.grow(10);
            for (int i = 0; i < 3; i++) {
                fleet.round();
            }
            assertThat(fleet.uncovered("replica-0")).isPositive();
            fleet.silent.add("replica-8");
            fleet.bucket.setAway(true);

            try (Snapshot snapshot =
                    fleet.stores.get("replica-0").pin(fleet.chain.getLast().hash())) {
                for (StoredTransaction each : new ListLedger(fleet.chain).newestFirst()) {
                    Stores.waiting(() -> assertThat(snapshot.transaction(
                                            each.transaction().hash()))
                                    .isNotNull())
                            .run();
                }
            }
            assertThat(fleet.peerCalls.get()).isPositive();
        }
    }

    @Test
    void aFleetThatLostEveryDiskComesBackFromTheArchive() throws IOException {
        try (StoreFleet fleet = new StoreFleet(folder, 2, 3, TIGHT)) {
            fleet.grow(40);
            for (String id : List.copyOf(fleet.stores.keySet())) {
                fleet.wipe(id);
            }
            fleet.grow(12);
            fleet.rest();

            assertThat(fleet.refusals("replica-2")).isZero();
            BlockExport export = BlockExport.from(null, fleet.archive);
            assertThat(export.chain(fleet.chain.get(45).hash())).hasSize(46);
            Hash last = fleet.chain.get(45).hash();
            List<BlockExport.Wanted> all = export.chain(last);
            HeightRange heights = export.heights(last);
            assertThat(heights)
                    .isEqualTo(new HeightRange(
                            fleet.chain.getFirst().height(), fleet.chain.get(45).height()));
            for (int first = 0; first < all.size(); first++) {
                int end = Math.min(all.size(), first + 1 + first % 7);
                List<BlockExport.Wanted> some = new ArrayList<>();
                export.chain(last, heights.first() + first, heights.first() + end - 1, some::add);
                assertThat(some).isEqualTo(all.subList(first, end));
            }
            assertThat(export.block(fleet.abandoned.getFirst().hash())).isEqualTo(fleet.abandoned.getFirst());
        }
    }

    @Test
    void abandonedBlocksCanBeReadBeforeAndAfterTheyAreSealed() throws IOException {
        try (StoreFleet fleet = new StoreFleet(folder, 2, 3, TIGHT)) {
            fleet.grow(40);
            fleet.rest();

            assertThat(fleet.abandoned).hasSizeGreaterThan(1);
            try (Snapshot snapshot =
                    fleet.stores.get("replica-0").pin(fleet.chain.getLast().hash())) {
                Stores.waiting(() -> fleet.abandoned.forEach(block -> {
                            assertThat(snapshot.block(block.hash())).isNull();
                            assertThat(snapshot.storedBlock(block.hash())).isEqualTo(block.header());
                            assertThat(snapshot.transactions(block.header(), 0, 100))
                                    .map(StoredTransaction::transaction)
                                    .isEqualTo(block.transactions());
                        }))
                        .run();
            }
            assertThat(fleet.stores.get("replica-0").inventory().damaged()).isEmpty();
        }
    }

    @Test
    void withTheArchiveAwayTheDisksFillAndThenTheFleetCatchesUpByItself() throws IOException {
        try (StoreFleet fleet = new StoreFleet(folder, 3, 2, BARE)) {
            fleet.grow(20);
            fleet.bucket.setAway(true);
            fleet.grow(8);
            assertThat(fleet.holdsTip("replica-0")).isTrue();
            fleet.grow(80);
            assertThat(fleet.holdsTip("replica-0")).isFalse();

            fleet.bucket.setAway(false);
            fleet.rest();

            assertThat(fleet.refusals("replica-0")).isZero();
        }
    }

    @Test
    void whenBothOwnersOfAPartAreStuckAnotherReplicaSealsIt() throws IOException {
        try (StoreFleet fleet = new StoreFleet(folder, 4, 8, ROOMY)) {
            fleet.stuck.addAll(List.of("replica-1", "replica-2", "replica-3", "replica-4", "replica-5"));
            fleet.grow(8);
            fleet.rest();
            fleet.rest();

            assertThat(fleet.stores.get("replica-0").usage().sealedHeight()).isEqualTo(10);
            assertThat(fleet.refusals("replica-0")).isZero();
        }
    }

    @Test
    void replacedRunsLeaveTheArchiveAndNoOthers() throws IOException {
        try (StoreFleet fleet = new StoreFleet(folder, 5, 2, TIGHT)) {
            fleet.grow(50);
            fleet.rest();

            assertThat(fleet.bucket.keys().stream()
                            .filter(key -> key.startsWith("runs/"))
                            .map(key -> SortedRun.parse(key.split("/", -1)[2]))
                            .distinct())
                    .containsExactlyInAnyOrderElementsOf(new ArchivedCatalogs(fleet.archive)
                            .read().runs().stream().map(SizedRun::run).toList());
            assertThat(fleet.stores.get("replica-0").counters().collectedObjects.sum())
                    .isPositive();
            assertThat(fleet.refusals("replica-1")).isZero();
        }
    }

    @Test
    void nothingLeavesTheArchiveWhileABackupHoldsIt() throws IOException {
        try (StoreFleet fleet = new StoreFleet(folder, 5, 2, TIGHT)) {
            fleet.grow(10);
            fleet.bucket.put(ArchiveKeys.HOLD, new byte[0], Archives.TIMEOUT);
            List<String> before = fleet.bucket.keys();
            fleet.grow(30);
            fleet.rest();
            assertThat(fleet.bucket.keys()).containsAll(before);

            fleet.bucket.delete(ArchiveKeys.HOLD, Archives.TIMEOUT);
            fleet.rest();
            assertThat(fleet.stores.get("replica-0").counters().collectedObjects.sum())
                    .isPositive();
        }
    }

    @Test
    void aShortBreakBetweenBackupsIsEnoughToCollect() throws IOException {
        try (StoreFleet fleet = new StoreFleet(folder, 5, 1, TIGHT)) {
            fleet.bucket.put(ArchiveKeys.HOLD, new byte[0], Archives.TIMEOUT);
            LongAdder collected = fleet.stores.get("replica-0").counters().collectedObjects;
            for (int backup = 0; backup < 3; backup++) {
                fleet.grow(13);
                fleet.rest();
                long before = collected.sum();

                fleet.bucket.delete(ArchiveKeys.HOLD, Archives.TIMEOUT);
                fleet.round();
                fleet.round();
                fleet.bucket.put(ArchiveKeys.HOLD, new byte[0], Archives.TIMEOUT);

                assertThat(collected.sum()).isGreaterThan(before);
            }
        }
    }

    @Test
    void aFullCacheMakesWayForABlockThatIsFarLargerThanUsual() throws IOException {
        try (StoreFleet fleet = new StoreFleet(folder, 8, 1, TIGHT)) {
            fleet.grow(60);
            BlockStore store = fleet.stores.get("replica-0");
            BlockInfo large = new BlockInfo(
                    fleet.chain.getLast().header(),
                    TIGHT - (4 << 20) - 4096 - store.usage().unsealedBytes(),
                    Stores.ORIGIN);

            long runBytes = store.usage().runBytes();
            assertThat(store.stage(large, Eviction.LOCAL)).isNotNull();
            assertThat(store.usage().runBytes()).isLessThan(runBytes);
        }
    }

    @Test
    void aHotOldKeyIsFetchedOnce() throws IOException {
        try (StoreFleet fleet = new StoreFleet(folder, 6, 1, ROOMY)) {
            fleet.grow(10);
            fleet.stop("replica-0");
            Folders.delete(StoreFolder.in(fleet.data("replica-0")).runs());
            fleet.start("replica-0");
            Address hot = new ListLedger(fleet.chain)
                    .newestFirst()
                    .getLast()
                    .transaction()
                    .from();
            try (Snapshot snapshot =
                    fleet.stores.get("replica-0").pin(fleet.chain.getLast().hash())) {
                Runnable page =
                        () -> assertThat(snapshot.history(hot, 9, 0, 25)).isNotEmpty();
                assertThatThrownBy(page::run).isInstanceOf(NotCoveredException.class);
                Stores.waiting(page).run();
                page.run();
            }
        }
    }

    @Test
    void theScrubMendsTheArchiveFromTheDisks() throws IOException {
        try (StoreFleet fleet = new StoreFleet(folder, 7, 2, ROOMY)) {
            fleet.grow(5);
            fleet.rest();
            for (String key : fleet.bucket.keys()) {
                if (key.startsWith("runs/")) {
                    fleet.bucket.put(key, new byte[100], Archives.TIMEOUT);
                } else if (key.startsWith("blocks/")) {
                    fleet.bucket.delete(key, Archives.TIMEOUT);
                }
            }
            fleet.rest();
            fleet.wipe("replica-1");
            fleet.stop("replica-0");
            fleet.rest();

            assertThat(fleet.uncovered("replica-1")).isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 9})
    void partsThatNoReplicaHasAreCutAgainFromTheArchivesBlocks(int size) throws IOException {
        try (StoreFleet fleet = new StoreFleet(folder, 9, size, BARE)) {
            fleet.grow(30);
            fleet.rest();
            for (String key : fleet.bucket.keys()) {
                if (key.startsWith("runs/") && !key.contains("BLOCKS")) {
                    fleet.bucket.put(key, new byte[100], Archives.TIMEOUT);
                }
            }
            assertThat(fleet.refusals("replica-0")).isPositive();

            for (int patience = 0; patience < 10 && fleet.refusals("replica-0") > 0; patience++) {
                fleet.rest();
            }

            assertThat(fleet.refusals("replica-1")).isZero();
        }
    }

    @Test
    void theMembersOfEvictedBlocksComeABundleAtATimeOrElseFromTheirFiles() throws IOException {
        try (StoreFleet fleet = new StoreFleet(folder, 10, 1, ROOMY, new RunPolicy(20, 0, 8, 48 << 10, 7, 3))) {
            fleet.grow(105);
            fleet.rest();

            // Heights 5 to 104 are sealed, and are split by the ends of 5 segments and of 3 groups.
            assertThat(readsForAllMembers(fleet)).isEqualTo(8);
            List<String> bundles = fleet.bucket.keys().stream()
                    .filter(key -> key.startsWith("members/"))
                    .toList();
            fleet.bucket.delete(bundles.get(1), Archives.TIMEOUT);
            fleet.bucket.put(bundles.get(5), new byte[100], Archives.TIMEOUT);
            assertThat(readsForAllMembers(fleet)).isGreaterThan(40);
        }
    }

    /** Of a new replica that has the blocks' records and none of their files. */
    private static long readsForAllMembers(StoreFleet fleet) throws IOException {
        fleet.skippedTasks.add("refill");
        fleet.wipe("replica-0");
        fleet.rest();
        try (Snapshot snapshot =
                fleet.stores.get("replica-0").pin(fleet.chain.getLast().hash())) {
            Stores.waiting(() -> fleet.chain.forEach(block -> snapshot.block(block.height())))
                    .run();
            long before = fleet.bucket.reads();
            Stores.waiting(() -> snapshot.prefetchEthereum(0, Long.MAX_VALUE)).run();
            Stores.waiting(() -> fleet.chain.forEach(
                            block -> assertThat(new BlockMember(snapshot.ethereum(block.header())).published())
                                    .isEqualTo(block.ethereum())))
                    .run();
            return fleet.bucket.reads() - before;
        }
    }

    private static long bytesIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.filter(Files::isRegularFile)
                    .mapToLong(file -> file.toFile().length())
                    .sum();
        }
    }
}
