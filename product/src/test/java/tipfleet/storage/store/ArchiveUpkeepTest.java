package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.Settled;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.blockfile.EncodedBlock;
import tipfleet.storage.catalog.ArchivedLog;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parity.ProtectedBlocks;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.repair.MissingReport;
import tipfleet.storage.run.Part;

/** What the archive has lost of runs and catalogs is made again soon, and what it no longer needs goes. */
class ArchiveUpkeepTest {
    private static final String ID = "replica-0";

    private StoreFleet fleet;

    @BeforeEach
    void seal(@TempDir Path folder) throws IOException {
        fleet = new StoreFleet(folder, 2, 1, 1L << 32);
        fleet.found(1);
        fleet.raiseLevel(FeatureLevel.TWO);
        fleet.skippedTasks.add("collect");
        fleet.grow(27);
    }

    @AfterEach
    void close() {
        fleet.close();
    }

    @Test
    void allRunsAreBuiltAgainFromTheBlocksAndTheLogWithAnAlarmMeanwhile() throws IOException {
        fleet.skippedTasks.clear();
        fleet.skippedTasks.add("refill");
        fleet.wipe(ID);
        fleet.round();
        for (String key : keys(ArchiveKeys.RUNS)) {
            fleet.bucket.delete(key, Archives.TIMEOUT);
        }
        Set<String> alarms = new HashSet<>();
        fleet.invariants = () -> alarms.add(String.valueOf(fleet.stores.get(ID).archiveTrouble()));

        fleet.rest();

        assertThat(fleet.refusals(ID) + fleet.refusedTotals(ID)).isZero();
        assertThat(alarms).anyMatch(alarm -> alarm.contains("is being built again"));
        assertThat(fleet.stores.get(ID).archiveTrouble()).isNull();
        fleet.remembered = (int) (fleet.log.size() - fleet.catalog().settledCount());
        List<Settled> recorded = new ArrayList<>();
        new ArchivedLog(fleet.archive, fleet.granted()).forEach(0, Long.MAX_VALUE, recorded::add);
        assertThat(recorded).isEqualTo(fleet.log);
    }

    @Test
    void aPartThatABackupReportsAsDamagedIsMendedWithinAMinute() throws IOException {
        Part part = fleet.catalog().runs(Indexes.BLOCKS).getFirst().run().partOf(0);
        List<String> copies = List.of(ArchivedRuns.key(part), ArchivedRuns.spareKey(part));
        byte[] sound = fleet.bucket.get(copies.getFirst(), Archives.TIMEOUT).orElseThrow();
        copies.forEach(fleet.bucket::flipBit);
        // After a start the scrub rests for longer than this takes.
        fleet.stop(ID);
        fleet.start(ID);
        fleet.skippedTasks.clear();

        MissingReport.read(fleet.bucket).withDamaged(List.of(part)).write(fleet.bucket);
        for (int round = 0; round < 8; round++) {
            fleet.round();
        }

        for (String key : copies) {
            assertThat(fleet.bucket.get(key, Archives.TIMEOUT)).contains(sound);
        }
    }

    @Test
    void lostRunsOfTheOldCountsAreMadeAgainThoughNoQueryReadsThem(@TempDir Path folder) throws IOException {
        fleet.close();
        fleet = new StoreFleet(folder.resolve("upgraded"), 2, 1, 1L << 32);
        fleet.found(1);
        fleet.raiseLevel(FeatureLevel.ONE);
        fleet.grow(9);
        fleet.raiseLevel(FeatureLevel.TWO);
        fleet.rest();
        Part part = fleet.catalog().runs(Indexes.COUNTS).getFirst().run().partOf(0);
        fleet.bucket.delete(ArchivedRuns.key(part), Archives.TIMEOUT);
        fleet.skippedTasks.add("refill");
        fleet.wipe(ID);

        fleet.rest();

        assertThat(fleet.bucket.keys()).contains(ArchivedRuns.key(part));
    }

    @Test
    void aPartThatAQueryMissesIsMendedWithinTwoMinutesWhateverTheReplicasTurn() throws IOException {
        fleet.skippedTasks.clear();
        fleet.skippedTasks.add("refill");
        fleet.wipe(ID);
        for (String other : List.of("replica-1", "replica-2")) {
            fleet.stuck.add(other);
            fleet.start(other);
        }
        fleet.round();
        for (String key : keys(ArchivedRuns.PREFIX + "STATES")) {
            fleet.bucket.put(key, new byte[100], Archives.TIMEOUT);
        }
        assertThat(fleet.refusals(ID)).isPositive();

        for (int round = 0; round < 24 && fleet.refusals(ID) > 0; round++) {
            fleet.round();
        }

        assertThat(fleet.refusals(ID)).isZero();
    }

    @Test
    void emptyReplicasSealAgainThoughTheSevenNewestCatalogsAreDamaged() throws IOException {
        keys("catalogs/").subList(0, 7).forEach(fleet.bucket::flipBit);
        fleet.foreignKeys.addAll(keys("catalogs/").subList(0, 7));
        fleet.wipe(ID);

        fleet.grow(6);

        assertThat(fleet.stores.get(ID).usage().sealedHeight())
                .isEqualTo(fleet.chain.get(29).height());
        assertThat(fleet.refusals(ID)).isZero();
    }

    @Test
    void aCatalogThatCannotBeReadIsNotCollected() throws IOException {
        List<String> before = keys("catalogs/");
        fleet.bucket.cutAnswers(before.getLast()::equals);
        fleet.skippedTasks.clear();

        fleet.rest();

        assertThat(keys("catalogs/")).hasSizeLessThan(before.size()).contains(before.getLast());
    }

    @Test
    void aFullArchiveStillLosesItsReplacedRuns() throws IOException {
        fleet.bucket.setFull(true);
        fleet.skippedTasks.clear();

        fleet.rest();

        assertThat(fleet.stores.get(ID).counters().collectedObjects.sum()).isPositive();
    }

    @Test
    void anAbandonedTipThatIsSealedWithNoCopyIsReportedAtOnce() throws IOException {
        BlockInfo givenUp = EncodedBlock.of(fleet.chain.getLast()).info();
        fleet.rewindTo(23);
        fleet.bucket.flipBit(ArchiveKeys.block(givenUp.hash(), givenUp.digest()));
        // The scrub rests for longer than this after a start.
        fleet.wipe(ID);
        fleet.skippedTasks.clear();

        fleet.grow(10);

        assertThat(fleet.stores.get(ID).counters().lostBlocks).containsExactly(givenUp);
    }

    @Test
    void anAbandonedTipThatCannotBeReadStopsNoSealingAndGetsItsParityLater() throws IOException {
        BlockInfo givenUp = EncodedBlock.of(fleet.chain.getLast()).info();
        fleet.rewindTo(23);
        fleet.bucket.cutAnswers(ArchiveKeys.block(givenUp.hash(), givenUp.digest())::equals);
        fleet.wipe(ID);
        fleet.skippedTasks.clear();

        fleet.grow(8);
        assertThat(fleet.stores.get(ID).usage().sealedHeight())
                .isEqualTo(fleet.chain.get(29).height());
        fleet.bucket.cutAnswers(_ -> false);
        fleet.grow(8);

        assertThat(new ProtectedBlocks(fleet.archive).withoutParity(List.of(givenUp)))
                .isEmpty();
        assertThat(fleet.stores.get(ID).counters().archiveLost.sum()).isZero();
    }

    @Test
    void aRepairThatFailsIsTriedAgainWithNoOtherQuery() throws IOException {
        fleet.skippedTasks.clear();
        fleet.skippedTasks.add("refill");
        // The scrub rests for longer than all this after a start.
        fleet.wipe(ID);
        fleet.round();
        for (String key : keys(ArchivedRuns.PREFIX + "STATES-")) {
            fleet.bucket.delete(key, Archives.TIMEOUT);
        }
        assertThat(fleet.refusals(ID)).isPositive();

        for (int round = 0; round < 9; round++) {
            fleet.bucket.setFull(round < 5);
            fleet.round();
        }

        assertThat(fleet.stores.get(ID).counters().archiveMended.sum()).isPositive();
    }

    @Test
    void aToolDoesNotTakeAnOlderCatalogForOneThatCannotBeRead() {
        fleet.bucket.cutAnswers(keys("catalogs/").getFirst()::equals);

        assertThatThrownBy(fleet::catalog).isInstanceOf(ArchiveAwayException.class);
    }

    private List<String> keys(String prefix) {
        return fleet.bucket.keys().stream()
                .filter(key -> key.startsWith(prefix))
                .toList();
    }
}
