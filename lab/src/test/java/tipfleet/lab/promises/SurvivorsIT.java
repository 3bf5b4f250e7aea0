package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.promises.HandLedger.Block;

/** P4 on default settings, for any number of failed replicas, and for a fleet whose machines come and go. */
class SurvivorsIT {
    private static final Duration TIP_MOVES_WITHIN = Duration.ofSeconds(5);
    private static final Duration SERVES_AGAIN_WITHIN = Duration.ofSeconds(30);

    private final HandLedger ledger = new HandLedger();

    @TempDir
    private Path directory;

    private UpFleet fleet;
    private Block tip;

    @AfterEach
    void stop() {
        fleet.close();
    }

    @Test
    void theTipMovesInTimeDownToOneSurvivor() throws Exception {
        start(5);
        List<String> replicas = fleet.ids("replica");
        for (int paused : List.of(3, 4)) {
            for (String replica : replicas.subList(0, paused)) {
                fleet.pause(replica);
            }
            assertTipMovesInTime(replicas.subList(paused, 5));
            for (String replica : replicas.subList(0, paused)) {
                fleet.resume(replica);
            }
            assertAllServe(replicas);
        }

        replicas.subList(0, 3).forEach(fleet::kill);
        assertTipMovesInTime(replicas.subList(3, 5));

        fleet.kill(fleet.leader());
        fleet.kill("replica-3");
        assertTipMovesInTime(List.of("replica-4"));
    }

    @Test
    void statusExitsWithAnErrorAndCallsNobodyServingWhileAllRefuse() throws Exception {
        start(2);
        Launcher.Result well = UpFleet.eventually(() -> fleet.run("status"), status -> status.status() == 0);
        assertThat(well.out())
                .contains("2 serving", "the tip is at 2 replicas")
                .containsPattern("replica-0 .* \\d+\\.\\d+\\.\\d+");

        fleet.kill("coordinator-1");
        fleet.kill("coordinator-2");
        Thread.sleep(Duration.ofSeconds(2));

        assertThat(Http.get(fleet.url("replica-0").resolve("/v1/tip")).status()).isEqualTo(503);
        Launcher.Result unwell = fleet.run("status");
        assertThat(unwell.out()).contains("0 serving", "ALARM");
        assertThat(unwell.status()).isEqualTo(3);
    }

    @Test
    void replicasAreReplacedUnderNewNamesWithNoDrainAndTheFleetThenRestarts() throws Exception {
        start(3);
        Deque<String> live = new ArrayDeque<>(fleet.ids("replica"));
        for (int turn = 0; turn < 4; turn++) {
            live.add("new-" + turn);
            fleet.addReplica(live.getLast());
            assertAllServe(live);
            fleet.terminate(live.remove());
            assertTipMovesInTime(live);
        }

        List<String> running = fleet.ids().stream().filter(fleet::isRunning).toList();
        running.forEach(fleet::kill);
        assertServesAfterRestartOf(running, live);
        assertTipMovesInTime(live);
    }

    @Test
    void retiredAndDrainedReplicasAreNotAwaitedWhenTheCoordinatorRestartsWithNoFeed() throws Exception {
        start(10);
        List<String> retired = fleet.ids("replica").subList(0, 8);
        retired.forEach(fleet::kill);
        assertThat(fleet.run("drain", retired.toArray()).status()).isZero();
        assertTipMovesInTime(List.of("replica-8", "replica-9"));

        fleet.kill(fleet.feed());
        fleet.ids("coordinator").forEach(fleet::kill);

        assertServesAfterRestartOf(fleet.ids("coordinator"), List.of("replica-8", "replica-9"));
    }

    private void start(int replicas) throws IOException {
        fleet = new UpFleet(directory.resolve("fleet"), "--replicas", replicas, "--ledger", "none");
        tip = ledger.first(0);
        fleet.publishAndAwaitTip(tip);
        assertAllServe(fleet.ids("replica"));
    }

    private void assertTipMovesInTime(Collection<String> survivors) {
        long start = System.nanoTime();
        tip = ledger.after(tip);
        fleet.publishAndAwaitTip(tip);
        assertAllServe(survivors);
        assertThat(Duration.ofNanos(System.nanoTime() - start)).isLessThan(TIP_MOVES_WITHIN);
    }

    private void assertServesAfterRestartOf(List<String> nodes, Collection<String> replicas) throws IOException {
        long start = System.nanoTime();
        for (String node : nodes) {
            fleet.restart(node);
        }
        assertAllServe(replicas);
        assertThat(Duration.ofNanos(System.nanoTime() - start)).isLessThan(SERVES_AGAIN_WITHIN);
    }

    private void assertAllServe(Collection<String> replicas) {
        for (String replica : replicas) {
            assertThat(fleet.query(replica, "/v1/tip").at("/block/hash"))
                    .as(replica)
                    .isEqualTo(tip.hash());
        }
    }
}
