package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import tipfleet.lab.fleet.InBothReadModes;
import tipfleet.lab.promises.HandLedger.Block;
import tipfleet.protocol.ReadMode;
import tools.jackson.databind.JsonNode;

/** P2 and P5 when every coordinator node comes back from a backup, and the replicas that start first know no better. */
@InBothReadModes
class BackupsIT {
    private static final String ANY_TWO_CARRY_ON = "--min-share=0";
    private static final List<String> TWO = List.of("replica-0", "replica-1");
    private static final List<String> THREE = List.of("replica-2", "replica-3", "replica-4");

    private final HandLedger ledger = new HandLedger();
    private final Map<String, Path> backups = new HashMap<>();

    @Parameter
    private ReadMode mode;

    @TempDir
    private Path directory;

    private UpFleet fleet;
    private List<String> coordinators;
    private String[] coordinatorOptions;
    private Block first;

    private void start(String... options) throws IOException {
        fleet = new UpFleet(directory.resolve("fleet"), "--replicas", 5, "--ledger", "none", "--tip-read", mode);
        coordinators = fleet.ids("coordinator");
        coordinatorOptions = options;
        if (options.length > 0) {
            coordinators.forEach(fleet::kill);
            restart(coordinators);
        }
        first = ledger.first(0);
        fleet.publishAndAwaitTip(first);
        assertServe(fleet.ids("replica"), first);
    }

    @AfterEach
    void stop() {
        fleet.close();
    }

    @Test
    void byDefaultTwoOfFiveCarryOnOnlyAtTheOperatorsWord() throws Exception {
        start();
        THREE.forEach(fleet::kill);
        Block next = ledger.after(first, 3);
        fleet.publish(next);

        fleet.awaitView(fleet.leader(), view -> view.path("alarms").toString().contains("most replicas are gone"));
        assertServe(TWO, first);

        assertThat(fleet.run("drain", THREE.getFirst()).status()).isZero();
        fleet.publishAndAwaitTip(next);
        assertServe(TWO, next);
    }

    @Test
    void drainingMostReplicasShowsThatTheFleetsSizeIsOutOfDate() throws Exception {
        start();
        assertThat(fleet.run("drain", THREE.get(0), THREE.get(1)).status()).isZero();
        fleet.awaitView(fleet.leader(), view -> view.path("alarms").isEmpty());

        assertThat(fleet.run("drain", THREE.get(2)).status()).isZero();

        fleet.awaitView(fleet.leader(), view -> view.path("alarms").toString().contains("--fleet-size is 5, but 2"));
    }

    @Test
    void upResumesWithAMinorityOfItsReplicasAndThenWithAllAgain() throws Exception {
        start();
        Block tip = first;
        for (int replicas : List.of(2, 5)) {
            fleet.stop();
            fleet.upWithReplicas(replicas);

            assertServe(fleet.ids("replica"), tip);
            tip = fleet.publishBranch(ledger, tip, 1);
        }
    }

    @Test
    void theSizeThatUpGivesStandsInForAFeedFromTheSameBackup() throws Exception {
        start();
        backUp(coordinators);
        backUp(List.of(fleet.feed()));
        TWO.forEach(fleet::kill);
        Block last = fleet.publishBranch(ledger, first, 2);

        restoreAndStart(TWO);

        assertRefuseUntilHeard(TWO, THREE);
        restart(THREE);
        assertServe(fleet.ids("replica"), last);
    }

    @Test
    void mostReplicasMissedTheLastTips() throws Exception {
        start(ANY_TWO_CARRY_ON);
        backUp(coordinators);
        THREE.forEach(fleet::kill);
        Block abandoned = fleet.publishBranch(ledger, first, 2);
        Block last = fleet.publishBranch(ledger, abandoned.parent(), 2);

        restoreAndStart(THREE);

        assertRefuseUntilHeard(THREE, TWO);
        restart(TWO);
        assertServe(fleet.ids("replica"), last);
        assertThat(Http.JSON.readTree(fleet.export(abandoned.hash()).out())).isEqualTo(abandoned.json());
        assertServe(fleet.ids("replica"), fleet.publishBranch(ledger, last, 1));
    }

    @Test
    void mostReplicasWereAwayWhenTheBackupWasMade() throws Exception {
        start(ANY_TWO_CARRY_ON);
        THREE.forEach(fleet::kill);
        Block backedUp = fleet.publishBranch(ledger, first, 1);
        backUp(coordinators);
        backUp(List.of("replica-0"));
        restart(THREE);
        Block last = fleet.publishBranch(ledger, backedUp, 3);
        assertServe(fleet.ids("replica"), last);

        restoreAndStart(List.of("replica-0"));

        assertRefuseUntilHeard(List.of("replica-0"), THREE);
        restart(List.of("replica-1"));
        restart(THREE);
        assertServe(fleet.ids("replica"), last);
    }

    @Test
    void theCoordinatorsFilesShowNothingAndTheFeedIsLate() throws Exception {
        start(ANY_TWO_CARRY_ON);
        coordinators.forEach(fleet::kill);
        Map<String, Path> originals = new HashMap<>();
        for (String node : coordinators) {
            originals.put(node, fleet.setDataAside(node));
        }
        restart(coordinators);
        fleet.awaitView(fleet.leader(), view -> view.path("alarms").isEmpty());
        assertServe(fleet.ids("replica"), first);
        THREE.forEach(fleet::kill);
        Block last = fleet.publishBranch(ledger, first, 2);

        fleet.ids().forEach(fleet::kill);
        for (String node : coordinators) {
            fleet.putDataBack(node, originals.get(node));
        }
        restart(coordinators);
        restart(THREE);

        assertRefuseUntilHeard(THREE, TWO);
        restart(List.of(fleet.feed()));
        fleet.awaitView(fleet.leader(), view -> view.path("alarms").toString().contains("may be from a backup"));
        assertRefuseUntilHeard(THREE, TWO);
        restart(TWO);
        assertServe(fleet.ids("replica"), last);
    }

    /** The operator's word that the others are gone for good was wrong, and the fleet goes another way meanwhile. */
    @Test
    void replicasThatKnewBetterButWereDrainedRefuseUntilTheFleetHasPassedThem() throws Exception {
        start(ANY_TWO_CARRY_ON);
        backUp(coordinators);
        THREE.forEach(fleet::kill);
        Block lost = first;
        for (int i = 0; i < 3; i++) {
            lost = fleet.publishBranch(ledger, lost, 1);
        }
        assertServe(TWO, lost);
        restoreAndStart(THREE);
        assertRefuseUntilHeard(THREE, TWO);

        drainTheTwo(false);
        Block rival = fleet.publishBranch(ledger, first, 1);
        restart(TWO);

        drainTheTwo(true);
        for (String replica : TWO) {
            UpFleet.eventually(() -> tipOf(replica).at("/error/code"), "epoch_regressed"::equals);
        }
        for (int i = 0; i < 3; i++) {
            rival = fleet.publishBranch(ledger, rival, 1);
        }
        assertServe(fleet.ids("replica"), rival);
        assertThat(Http.JSON.readTree(fleet.export(lost.hash()).out())).isEqualTo(lost.json());
    }

    /** They were only paused, so they still have the snapshot of their last tip, whose epoch now names another block. */
    @Test
    void replicasThatRanOnNeverAnswerFromALostTipThatHadTheSameEpoch() throws Exception {
        start(ANY_TWO_CARRY_ON);
        backUp(coordinators);
        THREE.forEach(fleet::kill);
        assertServe(TWO, fleet.publishBranch(ledger, first, 1));
        for (String replica : TWO) {
            fleet.pause(replica);
        }
        restoreAndStart(THREE, TWO);
        assertRefuseUntilHeard(THREE, TWO);
        drainTheTwo(false);
        Block rival = fleet.publishBranch(ledger, first, 1);

        for (String replica : TWO) {
            fleet.resume(replica);
        }
        drainTheTwo(true);

        assertServe(fleet.ids("replica"), rival);
    }

    private void backUp(List<String> nodes) throws IOException, InterruptedException {
        for (String node : nodes) {
            fleet.pause(node);
            backups.put(node, fleet.copyData(node));
            fleet.resume(node);
        }
    }

    private void restoreAndStart(List<String> replicas) throws IOException, InterruptedException {
        restoreAndStart(replicas, List.of());
    }

    /** Kills all but the spared, puts the backups back, and starts all but the other replicas. */
    private void restoreAndStart(List<String> replicas, List<String> spared) throws IOException, InterruptedException {
        fleet.ids().stream().filter(node -> !spared.contains(node)).forEach(fleet::kill);
        for (Map.Entry<String, Path> backup : backups.entrySet()) {
            fleet.restoreData(backup.getKey(), backup.getValue());
        }
        restart(coordinators);
        restart(List.of(fleet.feed()));
        restart(replicas);
    }

    private void restart(List<String> nodes) throws IOException {
        for (String node : nodes) {
            fleet.restart(node, coordinators.contains(node) ? coordinatorOptions : new String[0]);
        }
    }

    private void drainTheTwo(boolean undo) throws IOException, InterruptedException {
        fleet.leader();
        Launcher.Result result = fleet.run("drain", "--undo=" + undo, TWO.getFirst(), TWO.getLast());
        assertThat(result.status()).as(result.err()).isZero();
    }

    /** Once the leader has heard those that run, it must still be waiting for the others, by name. */
    private void assertRefuseUntilHeard(List<String> running, List<String> absent) throws Exception {
        JsonNode view = fleet.awaitView(
                fleet.leader(),
                seen -> seen.path("replicas")
                                .valueStream()
                                .filter(replica ->
                                        !replica.path("state").asString().equals("gone"))
                                .map(replica -> replica.path("id").asString())
                                .toList()
                                .equals(running)
                        && running.stream().noneMatch(seen.path("alarms").toString()::contains));
        for (String replica : running) {
            Http answer = UpFleet.eventually(() -> tipOf(replica), _ -> true);
            assertThat(answer.status()).as(answer.text()).isEqualTo(503);
        }
        assertThat(view.path("alarms").toString()).contains("replicas_unheard").contains(absent);
    }

    /** The first answer of each must be from this block. */
    private void assertServe(List<String> replicas, Block tip) {
        for (String replica : replicas) {
            assertThat(fleet.query(replica, "/v1/tip").at("/block/hash")).isEqualTo(tip.hash());
        }
    }

    private Http tipOf(String replica) throws IOException, InterruptedException {
        return Http.get(fleet.url(replica).resolve("/v1/tip"));
    }
}
