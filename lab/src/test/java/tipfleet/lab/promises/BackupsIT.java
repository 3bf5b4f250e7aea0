package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.promises.HandLedger.Block;

/**
 * P2 and P5 on default settings, when every coordinator node comes back from a backup, and the replicas that start first
 * know no better. No story needs an operator.
 */
class BackupsIT {
    private static final List<String> TWO = List.of("replica-0", "replica-1");
    private static final List<String> THREE = List.of("replica-2", "replica-3", "replica-4");

    private final HandLedger ledger = new HandLedger();
    private final Map<String, Path> backups = new HashMap<>();

    private UpFleet fleet;
    private ArchiveFolder archive;
    private List<String> coordinators;
    private Block first;

    @BeforeEach
    void start(@TempDir Path directory) throws IOException {
        fleet = new UpFleet(directory.resolve("fleet"), "--replicas", 5, "--ledger", "none");
        archive = new ArchiveFolder(fleet);
        coordinators = fleet.ids("coordinator");
        first = ledger.first(0);
        fleet.publishAndAwaitTip(first);
        assertServe(fleet.ids("replica"), first);
    }

    @AfterEach
    void stop() {
        fleet.close();
    }

    @Test
    void upResumesWithAMinorityOfItsReplicasAndThenWithAllAgain() throws Exception {
        Block tip = first;
        for (int replicas : List.of(2, 5)) {
            fleet.stop();
            fleet.upWithReplicas(replicas);

            assertServe(fleet.ids("replica"), tip);
            tip = fleet.publishBranch(ledger, tip, 1);
        }
    }

    @Test
    void theFeedIsFromTheSameBackup() throws Exception {
        backUp(coordinators);
        backUp(List.of(fleet.feed()));
        TWO.forEach(fleet::kill);
        Block last = fleet.publishBranch(ledger, first, 2);

        restoreAndStart(TWO, last);

        assertServe(TWO, last);
        restart(THREE);
        assertServe(fleet.ids("replica"), last);
    }

    @Test
    void mostReplicasMissedTheLastTips() throws Exception {
        backUp(coordinators);
        THREE.forEach(fleet::kill);
        Block abandoned = fleet.publishBranch(ledger, first, 2);
        Block last = fleet.publishBranch(ledger, abandoned.parent(), 2);

        restoreAndStart(THREE, last);

        assertServe(THREE, last);
        restart(TWO);
        assertServe(fleet.ids("replica"), last);
        assertThat(Http.JSON.readTree(fleet.export(abandoned.hash()).out())).isEqualTo(abandoned.json());
        assertServe(fleet.ids("replica"), fleet.publishBranch(ledger, last, 1));
    }

    @Test
    void mostReplicasWereAwayWhenTheBackupWasMade() throws Exception {
        THREE.forEach(fleet::kill);
        Block backedUp = fleet.publishBranch(ledger, first, 1);
        backUp(coordinators);
        backUp(List.of("replica-0"));
        restart(THREE);
        Block last = fleet.publishBranch(ledger, backedUp, 3);
        assertServe(fleet.ids("replica"), last);

        restoreAndStart(List.of("replica-0"), last);

        assertServe(List.of("replica-0"), last);
        restart(List.of("replica-1"));
        restart(THREE);
        assertServe(fleet.ids("replica"), last);
    }

    /** The very files come back, as from a volume's snapshot, and the history since has had a generation of its own. */
    @Test
    void theCoordinatorsFilesShowNothingAndTheFeedIsLate() throws Exception {
        coordinators.forEach(fleet::kill);
        Map<String, Path> originals = new HashMap<>();
        for (String node : coordinators) {
            originals.put(node, fleet.setDataAside(node));
        }
        restart(coordinators);
        assertServe(fleet.ids("replica"), first);
        THREE.forEach(fleet::kill);
        Block last = fleet.publishBranch(ledger, first, 2);

        archive.awaitBlocks(last);
        fleet.ids().forEach(fleet::kill);
        for (String node : coordinators) {
            fleet.putDataBack(node, originals.get(node));
        }
        restart(coordinators);
        restart(THREE);

        assertServe(THREE, last);
        restart(List.of(fleet.feed()));
        restart(TWO);
        assertServe(fleet.ids("replica"), last);
    }

    @Test
    void theArchiveMissedTheLastTipsAndTheReplicasThatRunOnKnowThem() throws Exception {
        backUp(coordinators);
        archive.takeAway();
        Block last = fleet.publishBranch(ledger, first, 3);
        assertServe(fleet.ids("replica"), last);

        restoreBackups(coordinators);
        archive.putBack();
        restart(coordinators);

        assertServe(fleet.ids("replica"), last);
        assertServe(fleet.ids("replica"), fleet.publishBranch(ledger, last, 1));
    }

    /** Outside the promises, since all that knew the lost tips are silent. The fleet must still notice, and heal. */
    @Test
    void replicasThatKnewBetterButWereAwayRaiseAnAlarmAndFollowTheFleet() throws Exception {
        backUp(coordinators);
        THREE.forEach(fleet::kill);
        archive.takeAway();
        Block lost = first;
        for (int i = 0; i < 3; i++) {
            lost = fleet.publishBranch(ledger, lost, 1);
        }
        assertServe(TWO, lost);
        restoreBackups(fleet.ids());
        archive.putBack();
        startWith(THREE);
        assertServe(THREE, first);
        Block rival = fleet.publishBranch(ledger, first, 1);

        restart(TWO);

        fleet.awaitView(fleet.leader(), view -> view.path("alarms").toString().contains("lost"));
        for (int i = 0; i < 3; i++) {
            rival = fleet.publishBranch(ledger, rival, 1);
        }
        assertServe(fleet.ids("replica"), rival);
        assertThat(Http.JSON.readTree(fleet.export(lost.hash()).out())).isEqualTo(lost.json());
    }

    /** That history has settled past the live tip's height, so only the hashes tell that it is not a continuation. */
    @Test
    void aLostHistoryIsNotAdoptedHoweverFarItHadGone() throws Exception {
        backUp(coordinators);
        THREE.forEach(fleet::kill);
        archive.takeAway();
        assertServe(TWO, fleet.publishBranch(ledger, first, 20));
        restoreBackups(fleet.ids());
        archive.putBack();
        startWith(THREE);
        assertServe(THREE, first);
        Block rival = fleet.publishBranch(ledger, first, 1);

        restart(TWO);

        fleet.awaitView(fleet.leader(), view -> view.path("alarms").toString().contains("lost"));
        assertServe(THREE, rival);
        assertServe(fleet.ids("replica"), fleet.publishBranch(ledger, rival, 1));
    }

    /** They were only paused, so they still have the snapshot of their last tip, whose epoch now names another block. */
    @Test
    void replicasThatRanOnNeverAnswerFromALostTipThatHadTheSameEpoch() throws Exception {
        backUp(coordinators);
        THREE.forEach(fleet::kill);
        archive.takeAway();
        assertServe(TWO, fleet.publishBranch(ledger, first, 1));
        for (String replica : TWO) {
            fleet.pause(replica);
        }
        restoreBackups(fleet.ids().stream().filter(node -> !TWO.contains(node)).toList());
        archive.putBack();
        startWith(THREE);
        assertServe(THREE, first);
        Block rival = fleet.publishBranch(ledger, first, 1);

        for (String replica : TWO) {
            fleet.resume(replica);
        }

        assertServe(fleet.ids("replica"), rival);
    }

    private void backUp(List<String> nodes) throws IOException, InterruptedException {
        for (String node : nodes) {
            fleet.pause(node);
            backups.put(node, fleet.copyData(node));
            fleet.resume(node);
        }
    }

    /** The replicas that start may find the last tip's blocks nowhere but in the archive. */
    private void restoreAndStart(List<String> replicas, Block last) throws IOException, InterruptedException {
        archive.awaitBlocks(last);
        restoreBackups(fleet.ids());
        startWith(replicas);
    }

    private void restoreBackups(List<String> killed) throws IOException, InterruptedException {
        killed.forEach(fleet::kill);
        for (Map.Entry<String, Path> backup : backups.entrySet()) {
            fleet.restoreData(backup.getKey(), backup.getValue());
        }
    }

    private void startWith(List<String> replicas) throws IOException {
        restart(coordinators);
        restart(List.of(fleet.feed()));
        restart(replicas);
    }

    private void restart(List<String> nodes) throws IOException {
        for (String node : nodes) {
            fleet.restart(node);
        }
    }

    /** The first answer of each must be from this block. */
    private void assertServe(List<String> replicas, Block tip) {
        for (String replica : replicas) {
            assertThat(fleet.query(replica, "/v1/tip").at("/block/hash")).isEqualTo(tip.hash());
        }
    }
}
