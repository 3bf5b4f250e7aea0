package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.backup.HistoryCopy;
import tipfleet.backup.Recheck;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Block;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.archive.FakeObjectStore;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.catalog.ArchivedLog;
import tipfleet.storage.catalog.LogWitness;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.Gap;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.RunPolicy;
import tipfleet.storage.run.SizedRun;

/** Stores that go back below their sealed height. {@link HistorySimulation} does the same under faults. */
class StoreRewindTest {
    private static final String ID = "replica-0";

    @TempDir
    private Path folder;

    private StoreFleet fleet;

    @AfterEach
    void close() {
        fleet.close();
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "true, 21", "false, 11", "false, 22"})
    void runsThatSpanTheForkStayUntilAMergeReplacesThem(boolean folding, int place) throws IOException {
        start(1, folding ? Stores.FOLDING : Stores.TINY.policy(), 36);
        List<String> before = runKeys();

        fleet.skippedTasks.addAll(List.of("backfill", "refill", "collect"));
        fleet.rewindTo(place);
        fleet.grow(1);
        assertThat(runKeys()).isEqualTo(before);
        assertThat(truncatedRuns()).anyMatch(each -> each.run().kind().isBase());
        assertThat(fleet.uncovered(ID)).as("what its disk cannot answer").isZero();
        assertThat(fleet.stores.get(ID).inventory().damaged()).isEmpty();

        fleet.skippedTasks.clear();
        fleet.grow(50);
        fleet.wipe(ID);
        fleet.rest();
        assertThat(truncatedRuns()).noneMatch(each -> each.run().kind().isBase());
        assertRight();
        assertArchived(fleet.bucket);
    }

    @Test
    void anAbandonedBlockAfterTheForkLeavesItsSegmentsRecords() throws IOException {
        start(1, new RunPolicy(12, 0, 2, 48 << 10, 7, 3), 16);
        fleet.skippedTasks.add("pages");
        assertThat(fleet.log.subList(1, 12)).anyMatch(Settled::abandoned);

        fleet.rewindTo(0);
        fleet.grow(16);
        fleet.rest();

        List<Settled> recorded = new ArrayList<>();
        Catalog catalog = fleet.catalog();
        var runs = new ArchivedRuns(fleet.bucket);
        for (SizedRun each : catalog.runs(Indexes.BLOCKS)) {
            runs.readEither(new Part(each.run(), 0), catalog.shards(), reader -> recorded.addAll(reader.settled()));
        }
        assertThat(recorded).containsExactlyInAnyOrderElementsOf(fleet.log.subList(0, (int) catalog.settledCount()));
        assertArchived(fleet.bucket);
    }

    @Test
    void aPeerThatHasNotHeardOfTheRewindIsNotBelieved() throws IOException {
        start(2, Stores.TINY.policy(), 30);
        fleet.deaf.add("replica-1");
        fleet.rewindTo(4);
        fleet.grow(20);
        fleet.rest();

        Stores.evictCache(fleet.stores.get(ID));
        fleet.peerCalls.set(0);

        assertRight();
        assertThat(fleet.peerCalls).hasPositiveValue();
    }

    @Test
    void aCollectorThatHasNotHeardOfTheRewindLeavesTheNewBranchsRuns() throws IOException {
        start(1, Stores.TINY.policy(), 30);
        fleet.rest();
        try (BlockStore cutOff = fleet.cutOff(ID)) {
            fleet.start("replica-1");
            fleet.rewindTo(4);
            fleet.grow(8);
            List<String> before = runKeys();

            for (int grace = 0; grace < 3; grace++) {
                fleet.sleep(fleet.settings().timing().grace());
                Stores.work(cutOff);
            }

            assertThat(runKeys()).containsAll(before);
        }
    }

    @Test
    void aFolderFromBeforeTwoRewindsKeepsWhatIsBelowBoth() throws IOException {
        start(2, Stores.FOLDING, 30);
        fleet.stop(ID);
        fleet.rewindTo(12);
        fleet.grow(12);
        fleet.rewindTo(18);
        fleet.grow(12);
        fleet.rest();

        fleet.start(ID);
        fleet.stuck.add(ID);
        fleet.round();
        assertThat(fleet.stores.get(ID).usage().sealedHeight())
                .isEqualTo(fleet.chain.get(12).height());

        fleet.stuck.clear();
        fleet.rest();
        assertRight();
    }

    @Test
    void aBlockThatWasGivenUpMayBecomeFinalBeforeItIsSealed() throws IOException {
        start(1, new RunPolicy(12, 0, 2, 48 << 10, 7, 3), 10);
        List<Block> original = List.copyOf(fleet.chain);
        fleet.stuck.add(ID);
        fleet.repost(original.get(3));
        fleet.rewindTo(2);
        fleet.grow(4);
        original.subList(4, 10).forEach(fleet::repost);
        fleet.rewindTo(3);
        fleet.grow(6);

        fleet.stuck.clear();
        fleet.invariants = () -> assertThat(fleet.uncovered(ID)).isZero();
        fleet.grow(10);
    }

    @Test
    void thePowerMayFailAtAnyWriteOfTheRewind() throws IOException {
        start(1, Stores.TINY.policy(), 62);
        fleet.skippedTasks.add("backfill");
        for (int writes = 0; writes < 40; writes++) {
            fleet.rewindTo(45 - writes);
            fleet.disk(ID).losePowerAfter(writes);
            fleet.grow(1);
            fleet.disk(ID).losePowerAfter(Long.MAX_VALUE);
            fleet.round();
            assertThat(fleet.refusals(ID)).isZero();
        }
    }

    @Test
    void aForkThatNeedsNoOperatorLeavesFewCountsToCutAgain() throws IOException {
        start(1, Stores.FOLDING, 35);
        fleet.skippedTasks.add("backfill");
        fleet.rest();

        fleet.rewindTo(26);
        fleet.stuck.add(ID);
        fleet.grow(1);

        assertThat(fleet.stores.get(ID).upkeep().unindexedBlocks()).isEqualTo(1);
        assertThat(Gap.heights(Indexes.ASSETS, fleet.catalog())).isZero();
    }

    @Test
    void aBackupCopiesTruncatedRuns() throws IOException {
        start(1, Stores.FOLDING, 30);
        fleet.rewindTo(12);
        fleet.grow(4);
        fleet.rest();
        assertThat(truncatedRuns()).isNotEmpty();

        FakeObjectStore copy = new FakeObjectStore();
        HistoryCopy history = historyCopy(copy);
        assertThat(history.copy(0, Duration.ZERO)).isZero();
        history.commit();
        history.prune();

        assertArchived(copy);
    }

    /** A part that is cut again after a rewind has the old name, and lacks the abandoned heights. */
    @Test
    void aBackupMendsNoTruncatedRunWhileTheCopyRestoresToBeforeTheRewind() throws IOException {
        start(1, Stores.TINY.policy(), 30);
        fleet.rest();
        FakeObjectStore copy = new FakeObjectStore();
        HistoryCopy first = historyCopy(copy);
        first.copy(0, Duration.ZERO);
        first.commit();
        StoreFleet.Ledger before = fleet.ledger();
        Chain recorded = fleet.granted();

        fleet.skippedTasks.add("merge");
        fleet.rewindTo(4);
        fleet.grow(1);
        List<String> lost = truncatedRuns().stream()
                .flatMap(each -> each.run().parts())
                .filter(Part::canRebuild)
                .map(ArchivedRuns::key)
                .toList();
        for (String key : lost) {
            fleet.bucket.delete(key, Archives.TIMEOUT);
            copy.delete(key, Archives.TIMEOUT);
        }
        fleet.wipe(ID);
        for (int rounds = 0; !fleet.bucket.keys().containsAll(lost); rounds++) {
            assertThat(rounds).isLessThan(1000);
            fleet.round();
        }

        HistoryCopy second = historyCopy(copy);
        second.copy(0, Duration.ZERO);
        assertNoWrongAnswerFrom(copy, before, recorded);

        second.commit();
        assertThat(second.copyTruncatedRuns()).isZero();
        assertThat(copy.keys()).containsAll(lost);
    }

    private void assertNoWrongAnswerFrom(FakeObjectStore copy, StoreFleet.Ledger ledger, Chain chain)
            throws IOException {
        FakeObjectStore place = new FakeObjectStore();
        Archive archive = Archives.over(place);
        for (String key : copy.keys()) {
            place.put(key, copy.get(key, Archives.TIMEOUT).orElseThrow(), Archives.TIMEOUT);
        }
        try (BlockStore restored = Stores.open(folder.resolve("restored"), Stores.TINY, archive, () -> {})) {
            restored.upkeep().follow(chain, () -> true, LogWitness.NONE);
            restored.upkeep().allowSkip(ledger.log().size());
            Stores.work(restored);
            List<Block> sealed = ledger.chain().stream()
                    .filter(block -> block.height() <= restored.usage().sealedHeight() + 1)
                    .toList();
            Stores.add(restored, sealed.getLast());
            var _ = Stores.refusals(restored, sealed, fleet.names, new Random(1));
        }
    }

    private HistoryCopy historyCopy(ObjectStore copy) throws IOException {
        Path scratch = Files.createDirectories(folder.resolve("scratch"));
        return new HistoryCopy(
                fleet.bucket, copy, fleet.granted(), List.of(fleet.catalog()), Recheck.EVERYTHING, scratch);
    }

    @Test
    void sealingGoesOnAfterARewindIntoASegmentThatOnlyADeadReplicaHadSealed() throws IOException {
        start(2, new RunPolicy(6, 0, 8, 48 << 10, 7, 3), 10);
        fleet.stuck.add(ID);
        fleet.grow(6);
        fleet.rest();
        fleet.stop("replica-1");

        fleet.rewindTo(8);
        fleet.stuck.clear();
        fleet.grow(16);

        assertThat(fleet.stores.get(ID).usage().sealedHeight())
                .isEqualTo(fleet.chain.get(20).height());
        assertRight();
    }

    @Test
    void aFolderFromBetweenTwoRewindsAgreesWithTheCountsThatWereCutAgain() throws IOException {
        List<SizedRun> before = missSecondRewind(FeatureLevel.SUPPORTED).runs(Indexes.TOTALS);
        fleet.grow(3);

        assertThat(fleet.catalog().runs(Indexes.TOTALS))
                .noneMatch(now -> before.stream().anyMatch(old -> old.run().straddles(now.run())));
        assertRight();
    }

    @Test
    void countsThatLevelOneCutAgainAtOtherHeightsGoThoughTheRosterComesAfterTheCatalog() throws IOException {
        missSecondRewind(FeatureLevel.ONE);
        fleet.stores.get(ID).assign(Duties.UNKNOWN);
        fleet.rest();
        assertThat(fleet.stores.get(ID).usage().sealedHeight())
                .isEqualTo(fleet.catalog().topHeight());
        fleet.join(ID, fleet.stores.get(ID));
        fleet.rest();

        assertRight();
    }

    /** Returns the catalog that the replica had when it stopped. */
    private Catalog missSecondRewind(int level) throws IOException {
        fleet = new StoreFleet(folder, 1, 2, 1 << 30, new RunPolicy(3, 0, 8, 48 << 10, 7, 3));
        fleet.found(1);
        fleet.raiseLevel(level);
        fleet.grow(4);
        fleet.rewindTo(0);
        fleet.grow(12);
        Catalog before = fleet.catalog();
        fleet.stop(ID);
        fleet.grow(17);
        fleet.rewindTo(15);
        fleet.grow(4);
        fleet.rest();
        fleet.start(ID);
        return before;
    }

    @Test
    void anOperatorsDeepRewindLeavesFewerCountsToCutAgainThanItGaveUp() throws IOException {
        start(1, Stores.FOLDING, 44);
        fleet.skippedTasks.add("backfill");

        fleet.rewindTo(30);
        fleet.stuck.add(ID);
        fleet.grow(1);

        assertThat(fleet.stores.get(ID).upkeep().unindexedBlocks()).isLessThanOrEqualTo(13);
    }

    private void start(int replicas, RunPolicy policy, int blocks) throws IOException {
        fleet = new StoreFleet(folder, 1, replicas, 1 << 30, policy);
        fleet.found(1);
        fleet.raiseLevel();
        fleet.grow(blocks);
    }

    private void assertRight() {
        assertThat(fleet.refusals(ID) + fleet.refusedTotals(ID)).isZero();
    }

    /** The runs have the whole log, and every block that was given up can be exported. */
    private void assertArchived(ObjectStore archive) throws IOException {
        fleet.remembered = (int) (fleet.log.size() - fleet.catalog().settledCount());
        List<Settled> log = new ArrayList<>();
        new ArchivedLog(archive, fleet.granted()).forEach(0, Long.MAX_VALUE, log::add);
        assertThat(log).isEqualTo(fleet.log);
        BlockExport export = BlockExport.from(null, archive, fleet.granted());
        for (Block block : fleet.abandoned) {
            assertThat(export.block(block.hash())).isEqualTo(block);
        }
    }

    private List<SizedRun> truncatedRuns() throws IOException {
        return fleet.catalog().runs().stream()
                .filter(each -> each.run().truncation() != null)
                .toList();
    }

    private List<String> runKeys() {
        return fleet.bucket.keys().stream()
                .filter(key -> key.startsWith(ArchiveKeys.RUNS))
                .toList();
    }
}
