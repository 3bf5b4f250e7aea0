package tipfleet.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.protocol.ReplicaState.BENCHED;
import static tipfleet.protocol.ReplicaState.GONE;
import static tipfleet.protocol.ReplicaState.SERVING;
import static tipfleet.protocol.Timing.MILLISECOND;
import static tipfleet.protocol.Timing.SECOND;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.leader.FleetStatus;
import tipfleet.protocol.leader.FleetStatus.Wait;
import tipfleet.protocol.replica.ImportPlan;

/** Scripted runs of the simulated fleet. All times are simulated, so a busy machine changes nothing. */
class FleetStoriesTest {
    private World world;
    private Faults faults;

    @ParameterizedTest
    @ValueSource(ints = {3, 5, 400})
    void oneStalledImporterDelaysTheTipByUnderHalfASecondAndReturns(int replicas) {
        start(replicas);
        world.importTime = (replica, block) -> 0;
        long usualLag = lagOfNextBlock();

        Runnable cure = replica(0).importer.stall();

        assertThat(lagOfNextBlock() - usualLag).isLessThan(500);
        assertThat(state(0)).isEqualTo(BENCHED);
        assertThat(replica(0).isReady()).isFalse();
        cure.run();
        world.awaitCalm(SECOND);
    }

    @Test
    void theRecordIsWrittenWhileTheLastReplicaFinishesAndThatOneServesThroughout() {
        start(5);
        world.archive.slowestMillis = 200;
        world.importTime = (replica, block) -> (replica == 0 ? 300 : 0) * MILLISECOND;
        world.clients.watch(_ -> true);

        assertThat(world.tipLagMillis(world.publish(20)).getMaxValue()).isBetween(300L, 370L);
        assertThat(world.clients.refusals()).isZero();
        assertThat(replica(0).benchings()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"0, 100", "160, 240", "600, 400"})
    void theLastFewGetAGraceThatFollowsTheFleetsSpread(long spreadMillis, long graceMillis) {
        start(40);
        world.importTime = (replica, block) -> (replica < 15 ? spreadMillis : 0) * MILLISECOND;
        replica(0).importer.stall();

        assertThat(lagOfNextBlock() - spreadMillis).isBetween(graceMillis, graceMillis + 80);
    }

    @Test
    void tipWaitsAndSaysWhyWhenMostAreStuck() {
        start(5);
        world.replicas.subList(0, 3).forEach(replica -> replica.importer.stall());

        world.publish(5);

        FleetStatus status = world.status();
        assertThat(status.chain().epoch()).isEqualTo(1);
        assertThat(status.leading().waitingFor()).isEqualTo(Wait.MOST_REPLICAS);
        assertThat(status.replicas()).allMatch(replica -> replica.state() == SERVING);
        assertThat(status.replicas().stream()
                        .filter(FleetStatus.Replica::holdsTipBack)
                        .map(FleetStatus.Replica::id))
                .containsExactly("replica-0", "replica-1", "replica-2");
    }

    @Test
    void leaderAccountsForEachSlowTipAndNoOther() {
        start(4);
        world.publish(3);
        world.replicas.subList(0, 2).forEach(replica -> replica.importer.stall());
        world.importTime = (replica, block) -> SECOND;

        BlockInfo block = world.ledger.extend();
        world.scheduler.runFor(3 * SECOND);

        assertThat(world.raft.leader().slowTips)
                .singleElement()
                .asString()
                .matches("the tip waited 26\\d\\d ms for " + block
                        + ": copies 10\\d\\d ms, (most_replicas \\d+ ms, )?stragglers 1600 ms, record \\d+ ms;"
                        + " went on without replica-\\d \\(benched\\), replica-\\d \\(benched\\)");
    }

    @Test
    void benchingNeverHalvesTheFleetTwice() {
        start(8);
        world.replicas.subList(0, 4).forEach(replica -> replica.importer.stall());
        world.publish(2);
        assertThat(world.tipIsHead()).isTrue();

        replica(4).importer.stall();
        world.publish(3);

        assertThat(state(4)).isEqualTo(SERVING);
        assertThat(world.status().leading().waitingFor()).isEqualTo(Wait.MOST_REPLICAS);
    }

    @Test
    void ledgerThatForksConstantlyDoesNotShieldStuckReplicas() {
        start(4);
        world.replicas.subList(0, 2).forEach(replica -> replica.importer.stall());

        world.ledger.extend();
        for (int i = 0; i < 6; i++) {
            world.scheduler.runFor(500 * MILLISECOND);
            world.ledger.fork(1, 1);
        }

        assertThat(world.raft.chain().epoch()).isGreaterThan(1);
    }

    @Test
    void slowMachineStaysBenchedInsteadOfFlapping() {
        start(5);
        world.importTime = (replica, block) -> (replica == 0 ? 1_500 : 50) * MILLISECOND;

        world.publish(50);

        assertThat(replica(0).benchings()).isEqualTo(5);
    }

    @Test
    void busyReplicaOfTwoIsWaitedFor() {
        start(2);
        world.importTime = (replica, block) -> (replica == 0 ? 1_000 : 50) * MILLISECOND;

        world.publish(20);

        assertThat(replica(0).benchings()).isZero();
    }

    @Test
    void replicaThatItsQueriesMakeLateIsNeverOutForLong() {
        start(5);
        world.importTime = (replica, block) -> (replica == 0 && state(0) == SERVING ? 600 : 50) * MILLISECOND;

        int blocksOut = 0;
        for (int i = 0; i < 40; i++) {
            world.publish(1);
            blocksOut = state(0) == SERVING ? 0 : blocksOut + 1;
            assertThat(blocksOut).isLessThanOrEqualTo(2);
        }
        assertThat(replica(0).benchings()).isGreaterThan(10);
    }

    @Test
    void noMoreThanAFewAreKeptOutOnceTheyHaveCaughtUp() {
        start(10);
        world.importTime = (replica, block) -> (replica < 4 ? 1_800 : 50) * MILLISECOND;

        for (int i = 0; i < 10; i++) {
            world.ledger.extend();
            world.scheduler.runFor(2_500 * MILLISECOND);
            assertThat(world.replicas).filteredOn(ReplicaHost::isReady).hasSizeGreaterThanOrEqualTo(9);
        }
        assertThat(replica(0).benchings()).isPositive();
    }

    @ParameterizedTest
    @CsvSource({"2, 1", "5, 3", "5, 4", "400, 399"})
    void survivorsCarryTheTipOnHoweverFewTheyAre(int replicas, int dead) {
        start(replicas);
        faults.killReplicas(0, dead);

        assertThat(lagOfNextBlock()).isLessThan(1_100);
    }

    @Test
    void goneNamesAreForgottenByThemselves() {
        start(3);
        faults.kill(replica(0));
        world.scheduler.runFor(290 * SECOND);
        assertThat(state(0)).isEqualTo(GONE);

        world.scheduler.runFor(20 * SECOND);

        assertThat(world.status().replicas())
                .extracting(FleetStatus.Replica::id)
                .containsExactly("replica-1", "replica-2");
    }

    @Test
    void anAbsentArchiveDelaysOneTipByAQuarterOfASecondAndNoOther() {
        start(3);
        Runnable cure = world.archive.goAway();

        assertThat(lagOfNextBlock()).isBetween(250L, 400L);
        assertThat(lagOfNextBlock()).isLessThan(150);
        assertThat(world.status().leading().unrecordedNanos()).isGreaterThan(3 * SECOND);

        cure.run();
        world.scheduler.runFor(SECOND);
        assertThat(world.status().leading().unrecordedNanos()).isZero();
        world.archive.goAway();
        assertThat(lagOfNextBlock()).isBetween(250L, 400L);
    }

    @Test
    void heldTipBoundsRetentionAndTheFleetCatchesUpAfterwards() {
        start(3);
        world.publish(20);
        List<Runnable> cures =
                List.of(replica(0).importer.stall(), replica(1).importer.stall());

        long mostFiles = 0;
        for (int i = 0; i < 100; i++) {
            world.publish(3);
            world.ledger.fork(2, 1);
            mostFiles = Math.max(mostFiles, replica(2).disk.files.size());
        }

        assertThat(mostFiles * Ledger.BLOCK_BYTES).isBetween(800_000_000L, ImportPlan.Limits.DEFAULT.retainedBytes());
        cures.forEach(Runnable::run);
        world.awaitCalm(120 * SECOND);
        world.check();
    }

    @Test
    void holdersOfASuccessorCarryOnWhenTheTipsHoldersAreGone() {
        start(4);
        List<Runnable> cures =
                List.of(replica(2).importer.stall(), replica(3).importer.stall());
        BlockInfo lostTip = world.publish(1).getFirst();
        assertThat(world.raft.chain().tip().block()).isEqualTo(lostTip);
        Runnable restart = faults.kill(replica(0));
        faults.kill(replica(1));
        world.lostByFeed.add(lostTip);

        world.ledger.fork(1, 1);
        cures.forEach(Runnable::run);
        world.publish(25);

        assertThat(world.tipIsHead()).isTrue();
        assertThat(List.of(state(2), state(3))).containsOnly(SERVING);
        assertThat(replica(2).disk.owed).containsExactly(lostTip);
        restart.run();
        world.publish(2);
        assertThat(replica(2).disk.archive).contains(lostTip);
    }

    @Test
    void shorterForkBecomesTheTipWithoutWaitingForMore() {
        start(3);
        world.publish(5);
        world.scheduler.runFor(5 * SECOND);
        world.importTime = (_, _) -> 50 * MILLISECOND;

        world.ledger.fork(3, 1);
        world.awaitCalm(400 * MILLISECOND);

        assertThat(world.raft.chain().tip().block().height()).isEqualTo(103);
    }

    @Test
    void drainedReplicaRefusesAcrossRestartsUntilItIsUndrained() {
        start(3);

        Runnable undrain = faults.drain(replica(0));
        faults.kill(replica(0)).run();
        world.publish(2);

        assertThat(state(0)).isEqualTo(BENCHED);
        assertThat(replica(0).isReady()).isFalse();
        undrain.run();
        world.awaitCalm(SECOND);
    }

    @Test
    void replicaThatLeavesHoldsNothingBack() {
        start(3);

        faults.leave(replica(0));

        assertThat(lagOfNextBlock()).isLessThan(200);
        assertThat(replica(0).isAlive()).isFalse();
        assertThat(state(0)).isEqualTo(GONE);
    }

    @Test
    void secondProcessWithTheSameIdIsRefusedWhileTheFirstLives() {
        start(3);

        ReplicaHost twin = world.newReplica(0, replica(0).disk.copy());
        world.publish(2);

        assertThat(twin.isReady()).isFalse();
        assertThat(replica(0).isReady()).isTrue();
        replica(0).kill();
        assertThat(world.scheduler.runUntil(twin::isReady, 2 * SECOND)).isTrue();
    }

    @Test
    void wholeFleetRestartsAtTheSameTipWithoutTheLedger() {
        start(4);
        BlockInfo last = world.publish(20).getLast();

        faults.loseFeed();
        faults.powerCut().run();
        world.awaitCalm(3 * SECOND);

        assertThat(world.raft.chain().tip().block()).isEqualTo(last);
        world.check();
    }

    @Test
    void wholeFleetRestartsWhileEveryReplicaIsFarBehindWithItsMerges() {
        Setup usual = Setup.of(3);
        ImportPlan.Limits roomy = new ImportPlan.Limits(16, 1_000 * Ledger.BLOCK_BYTES);
        world = World.serving(new Setup(3, 3, usual.policy(), roomy, SECOND, false, false), 1);
        world.replicas.forEach(replica -> replica.importer.stopMerging());
        world.publish(150);

        new Faults(world).powerCut().run();

        world.awaitCalm(30 * SECOND);
        world.publish(20);
        assertThat(world.raft.chain().recentSettled()).hasSize(64);
    }

    @Test
    void aLeadersFailureRefusesNoReadAndDelaysNoneForLong() {
        for (long seed = 0; seed < 100; seed++) {
            world = World.serving(Setup.of(5).withQueryGap(20 * MILLISECOND), seed);
            world.publish(1);
            world.clients.watch(_ -> true);
            world.scheduler.after(world.scheduler.millis(0, 2_000), new Faults(world)::failLeader);
            world.publish(3);

            assertThat(world.clients.refusals()).as("seed %d", seed).isZero();
            assertThat(world.clients.waitNanos().getMaxValue()).isLessThan(600 * MILLISECOND);
        }
    }

    @Test
    void stormsMakeFewLogEntries() {
        start(1_500);

        faults.kill(world.raft.leader());
        world.replicas.subList(0, 500).forEach(ReplicaHost::kill);
        world.publish(2);

        assertThat(world.tipIsHead()).isTrue();
        assertThat(world.raft.log).hasSizeLessThan(25);
    }

    private void start(int replicas) {
        world = World.serving(Setup.of(replicas).withQueryGap(SECOND), 1);
        faults = new Faults(world);
        world.scheduler.runFor(SECOND);
    }

    private long lagOfNextBlock() {
        return world.tipLagMillis(world.publish(1)).getMaxValue();
    }

    private ReplicaHost replica(int index) {
        return world.replicas.get(index);
    }

    private ReplicaState state(int index) {
        return world.raft.stateOf(replica(index).name);
    }
}
