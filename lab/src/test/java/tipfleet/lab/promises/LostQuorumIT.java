package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.promises.HandLedger.Block;
import tools.jackson.databind.JsonNode;

/** How a coordinator that has lost its quorum comes back, with the archive and without. The stories share one fleet. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LostQuorumIT {
    private static final String A = "coordinator-0";
    private static final String B = "coordinator-1";
    private static final String C = "coordinator-2";
    private static final String REPLICA = "replica-0";

    /** Past the ten seconds after which a founder that has every node's answer does without the archive. */
    private static final Duration LONG_ENOUGH_TO_GO_ON = Duration.ofSeconds(12);

    private final HandLedger ledger = new HandLedger();
    private UpFleet fleet;
    private ArchiveFolder archive;
    private Block tip;

    @BeforeAll
    void up(@TempDir Path directory) throws IOException {
        fleet = new UpFleet(directory.resolve("fleet"), "--replicas", 2, "--ledger", "none");
        archive = new ArchiveFolder(fleet);
        tip = ledger.first(0);
        fleet.publishAndAwaitTip(tip);
    }

    @BeforeEach
    void everyNodeRunsAndTheTipMoves() throws IOException {
        restart(fleet.ids().stream().filter(node -> !fleet.isRunning(node)).toArray(String[]::new));
        for (String node : fleet.ids("coordinator")) {
            UpFleet.eventually(
                    () -> Http.get(fleet.url(node).resolve("/health/ready")).status(), status -> status == 200);
        }
        advance();
        fleet.ids("replica").forEach(this::assertServesTheTip);
    }

    @AfterAll
    void stop() {
        fleet.close();
    }

    @Test
    void twoCoordinatorNodesAndOneReplicaServeWithNoFeed() throws IOException {
        fleet.ids().forEach(fleet::kill);
        restart(B, C, REPLICA);

        assertServesTheTip(REPLICA);
    }

    @Test
    void oneNodeIsDeadAndAnotherRestartsWithItsDisk() throws IOException {
        fleet.kill(A);
        fleet.kill(B);
        restart(B);

        assertServesTheTip(REPLICA);
        advance();
    }

    @Test
    void anOldDiskAndALaggingNodeGoOnFromTheArchivesRecord() throws Exception {
        loseTheLastTipsEverywhereButOnAAndInTheArchive();
        restart(B, C);
        fleet.leader();

        restart(REPLICA);
        assertServesTheTip(REPLICA);
    }

    @Test
    void aDamagedRecordIsNotPassedOverAndEveryNodeTogetherMakesUpForIt() throws Exception {
        loseTheLastTipsEverywhereButOnAAndInTheArchive();
        Path record = archive.newestRecord();
        byte[] bytes = Files.readAllBytes(record);
        bytes[bytes.length / 2] ^= 1;
        Files.write(record, bytes);
        restart(B, C);

        awaitAlarm(record.getFileName() + ", is damaged");
        restart(A, REPLICA);
        assertServesTheTip(REPLICA);
    }

    @Test
    void withTheArchiveAwayTheTipMovesAndALostQuorumReturnsOnlyWithEveryNode() throws Exception {
        archive.takeAway();
        try {
            awaitAlarm("archive_away");
            advance();
            awaitAlarm("archive_away");
            fleet.kill(A);
            fleet.kill(B);
            restart(B);

            awaitAlarm("or else for " + A);
            await().during(LONG_ENOUGH_TO_GO_ON)
                    .atMost(Http.PATIENCE)
                    .until(() -> tipOf(REPLICA).status() == 503);
            restart(A);
            assertServesTheTip(REPLICA);
            advance();
        } finally {
            archive.putBack();
        }
        fleet.awaitView(fleet.leader(), view -> !view.path("alarms").toString().contains("archive_away"));
    }

    @Test
    void withTheArchiveAwayAndANodeDownTheTipWaitsAndEvenARestartedReplicaServesTheLast() throws Exception {
        Block next = ledger.after(tip);
        fleet.kill(C);
        archive.takeAway();
        try {
            fleet.publish(next);
            awaitAlarm("could lose a tip");
            fleet.kill(REPLICA);
            restart(REPLICA);
            assertServesTheTip(REPLICA);

            restart(C);
            fleet.publishAndAwaitTip(next);
            tip = next;
        } finally {
            archive.putBack();
        }
    }

    @Test
    void aSeatIsMovedWithoutAQuorumOnlyByForce() throws Exception {
        fleet.kill(B);
        fleet.kill(C);
        awaitAlarm("no_leader");

        Launcher.Result refused = Launcher.run("members", "replace", "--dir", fleet.directory(), C, "127.0.0.1:9");

        assertThat(refused.status()).isNotZero();
        assertThat(refused.err()).contains("use --force");
    }

    @Test
    void anotherFleetsArchiveCountsAsAwayAndTheQuorumReturnsWithTheRightOne() throws Exception {
        fleet.kill(A);
        fleet.kill(B);
        archive.swapForAnotherFleets();
        try {
            restart(B);
            awaitAlarm("belongs to fleet 0123456789abcdef");
            assertThat(tipOf(REPLICA).status()).isEqualTo(503);
        } finally {
            archive.putBack();
        }

        assertServesTheTip(REPLICA);
    }

    @Test
    void aNodeOnAnotherFleetsFolderStaysOutAndSaysWhy(@TempDir Path other) throws Exception {
        List<String> command = fleet.node(C)
                .path("command")
                .valueStream()
                .map(JsonNode::asString)
                .toList();
        List<String> create = new ArrayList<>(command.subList(command.indexOf("coordinator"), command.size()));
        create.set(create.indexOf("--data") + 1, other.resolve("data").toString());
        create.set(create.indexOf("--archive") + 1, other.resolve("archive").toString());
        create.add("--create");
        Launcher.Result created = Launcher.run(create.toArray());
        assertThat(created.status()).as(created.err()).isZero();
        fleet.kill(C);
        fleet.restoreData(C, other.resolve("data"));

        restart(C);

        Path log = fleet.directory().resolveSibling(C + ".restarted.log");
        String strayFleet = created.out().replaceAll("(?s).*for fleet (\\w+).*", "$1");
        UpFleet.eventually(() -> Files.readString(log), text -> text.contains(strayFleet));
        advance();
        // It logs its folder's fleet before it listens.
        Http ready = UpFleet.eventually(() -> Http.get(fleet.url(C).resolve("/health/ready")), _ -> true);
        assertThat(ready.status()).isEqualTo(503);
        assertThat(fleet.isRunning(C)).isTrue();
        wipeAndRestart(C);
    }

    @Test
    void twoEmptyDisksNeedNoOperator() throws Exception {
        wipeAndRestart(A, B);

        assertServesTheTip(REPLICA);
        advance();
    }

    @Test
    void threeEmptyDisksNeedOneRestoreWhichKeepsTheDrains() throws Exception {
        assertThat(fleet.run("restore").out()).contains("Nothing to restore");
        assertThat(fleet.run("drain", "replica-1").status()).isZero();
        advance();
        fleet.ids("replica").forEach(fleet::kill);
        wipeAndRestart(A, B, C);
        fleet.awaitTheCallForARestore();

        // Every address has a node that takes part, but so it has at a second site whose first still runs.
        Launcher.Result unforced = fleet.run("restore");
        Launcher.Result restore = fleet.run("restore", "--force");

        assertThat(unforced.status()).isNotZero();
        assertThat(unforced.err()).contains("may be alive", "--force");
        assertThat(restore.out()).as(restore.err()).contains("Restored");
        restart(REPLICA, "replica-1");
        assertServesTheTip(REPLICA);
        fleet.awaitView(fleet.leader(), view -> view.path("replicas").toString().contains("\"drained\":true"));
        assertThat(fleet.run("drain", "--undo", "replica-1").status()).isZero();
    }

    @Test
    void aDrainThatOneOldDiskCouldUndoDoesNotEndWithZero() throws Exception {
        fleet.kill(C);
        advance();
        archive.takeAway();
        Launcher.Result unsafe = fleet.run("drain", "replica-1");
        archive.putBack();

        assertThat(fleet.run("drain", "--undo", "replica-1").status()).isZero();
        assertThat(unsafe.status()).isNotZero();
        assertThat(unsafe.err()).contains("is in force, but");
    }

    @Test
    void besideANodeThatMayBeAliveARestoreNeedsForceAndOnTheLiveArchiveItMakesNoClone() throws Exception {
        wipeAndRestart(A, B, C);
        fleet.awaitTheCallForARestore();
        fleet.pause(C);

        Launcher.Result unforced = fleet.run("restore");
        Launcher.Result clone = fleet.run("restore", "--clone");
        Launcher.Result forced = fleet.run("restore", "--force");
        fleet.resume(C);

        assertThat(List.of(unforced.status(), clone.status())).doesNotContain(0);
        assertThat(unforced.err()).contains("may be alive", "--force");
        assertThat(clone.err()).contains("may be a running fleet's");
        assertThat(forced.out()).as(forced.err()).contains("Restored");
        assertServesTheTip(REPLICA);
    }

    /** C misses two tips, and B forgets them. A and the replicas, which know them, are left dead. */
    private void loseTheLastTipsEverywhereButOnAAndInTheArchive() throws Exception {
        fleet.pause(B);
        Path backup = fleet.copyData(B);
        fleet.resume(B);
        fleet.kill(C);
        advance();
        advance();
        fleet.kill(A);
        fleet.kill(B);
        fleet.ids("replica").forEach(fleet::kill);
        fleet.restoreData(B, backup);
    }

    private void advance() {
        tip = fleet.publishBranch(ledger, tip, 1);
    }

    private void awaitAlarm(String text) {
        UpFleet.eventually(fleet::alarmsOfRunningCoordinators, alarms -> alarms.contains(text));
    }

    private void wipeAndRestart(String... nodes) throws Exception {
        for (String node : nodes) {
            fleet.kill(node);
            fleet.wipe(node);
        }
        restart(nodes);
    }

    private void restart(String... nodes) throws IOException {
        for (String node : nodes) {
            fleet.restart(node);
        }
    }

    /** Its first answer must be from the tip. */
    private void assertServesTheTip(String replica) {
        assertThat(fleet.query(replica, "/v1/tip").at("/block/hash")).isEqualTo(tip.hash());
    }

    private Http tipOf(String replica) throws IOException, InterruptedException {
        return Http.get(fleet.url(replica).resolve("/v1/tip"));
    }
}
