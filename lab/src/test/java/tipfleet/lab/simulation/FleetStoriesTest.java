package tipfleet.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.protocol.ReplicaState.BENCHED;
import static tipfleet.protocol.ReplicaState.GONE;
import static tipfleet.protocol.ReplicaState.SERVING;
import static tipfleet.protocol.Timing.MILLISECOND;
import static tipfleet.protocol.Timing.SECOND;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.ReadMode;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.leader.FleetStatus;
import tipfleet.protocol.leader.FleetStatus.Wait;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.replica.ImportPlan;

/** Scripted runs of the simulated fleet. All times are simulated, so a busy machine changes nothing. */
class FleetStoriesTest {
    private World world;
    private Faults faults;

    @ParameterizedTest
    @ValueSource(ints = {3, 5, 400})
    void oneStalledImporterDelaysTheTipByUnderHalfASecondAndReturns(int replicas) {
        start(replicas, ReadMode.LEASE);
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
    void tipWaitsAndSaysWhyWhenMostAreStuck() {
        start(5, ReadMode.LEASE);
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
        start(4, ReadMode.LEASE);
        world.publish(3);
        world.replicas.subList(0, 2).forEach(replica -> replica.importer.stall());
        world.importTime = (replica, block) -> SECOND;

        BlockInfo block = world.ledger.extend();
        world.scheduler.runFor(3 * SECOND);

        assertThat(world.raft.leader().slowTips)
                .singleElement()
                .asString()
                .matches("the tip waited 26\\d\\d ms for " + block
                        + ": copies 10\\d\\d ms, stragglers 1600 ms, handover \\d+ ms;"
                        + " went on without replica-\\d \\(benched\\), replica-\\d \\(benched\\)");
    }

    @Test
    void benchingNeverHalvesTheFleetTwice() {
        start(8, ReadMode.LEASE);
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
        start(4, ReadMode.LEASE);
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
        start(5, ReadMode.LEASE);
        world.importTime = (replica, block) -> (replica == 0 ? 1_500 : 50) * MILLISECOND;

        world.publish(50);

        assertThat(replica(0).benchings()).isEqualTo(2);
    }

    @Test
    void loneSurvivorKeepsServingButOneCopyDoesNotMoveTheTip() {
        start(3, ReadMode.LEASE);
        Runnable restart = faults.kill(replica(0));
        faults.kill(replica(1));

        world.publish(3);

        assertThat(world.status().leading().waitingFor()).isEqualTo(Wait.COPIES);
        assertThat(replica(2).isReady()).isTrue();
        restart.run();
        assertThat(world.scheduler.runUntil(world::tipIsHead, 3 * SECOND)).isTrue();
    }

    @Test
    void heldTipBoundsRetentionAndTheFleetCatchesUpAfterwards() {
        start(3, ReadMode.LEASE);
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
        start(4, ReadMode.LEASE);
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
    void tipDoesNotGoDownToABranchThatIsStillBeingImported() {
        long epoch = forkThatTakesLongToImport(() -> {});

        assertThat(world.status().leading().waitingFor()).isEqualTo(Wait.REST_OF_FORK);
        world.awaitCalm(2 * SECOND);
        assertThat(world.raft.chain().epoch()).isEqualTo(epoch + 1);
    }

    @Test
    void tipGoesDownAtOnceInTheFiveSecondsAfterAReplicaFails() {
        long epoch = forkThatTakesLongToImport(() -> new Faults(world).kill(replica(2)));

        assertThat(world.raft.chain().epoch()).isEqualTo(epoch + 1);
    }

    /** The last leader may have seen a replica fail just before. */
    @Test
    void tipGoesDownAtOnceInTheFiveSecondsAfterAnElection() {
        long epoch = forkThatTakesLongToImport(() -> world.raft.elect());

        assertThat(world.raft.chain().epoch()).isEqualTo(epoch + 1);
    }

    /** Returns the epoch before the fork, 4.5 s after the fault, when all hold the first of its three blocks. */
    private long forkThatTakesLongToImport(Runnable fault) {
        start(3, ReadMode.LEASE);
        world.publish(5);
        world.scheduler.runFor(5 * SECOND);
        long epoch = world.raft.chain().epoch();
        world.importTime = (_, _) -> 600 * MILLISECOND;
        fault.run();
        world.scheduler.runFor(3_500 * MILLISECOND);
        world.ledger.fork(3, 3);
        world.scheduler.runFor(SECOND);
        return epoch;
    }

    @Test
    void shorterForkBecomesTheTipWithoutWaitingForMore() {
        start(3, ReadMode.LEASE);
        world.publish(5);
        world.scheduler.runFor(5 * SECOND);
        world.importTime = (_, _) -> 50 * MILLISECOND;

        world.ledger.fork(3, 1);
        world.awaitCalm(400 * MILLISECOND);

        assertThat(world.raft.chain().tip().block().height()).isEqualTo(103);
    }

    @ParameterizedTest
    @EnumSource
    void drainedReplicaRefusesAcrossRestartsUntilItIsUndrained(ReadMode mode) {
        start(3, mode);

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
        start(3, ReadMode.LEASE);

        faults.leave(replica(0));

        assertThat(lagOfNextBlock()).isLessThan(200);
        assertThat(replica(0).isAlive()).isFalse();
        assertThat(state(0)).isEqualTo(GONE);
    }

    @Test
    void secondProcessWithTheSameIdIsRefusedWhileTheFirstLives() {
        start(3, ReadMode.LEASE);

        ReplicaHost twin = world.newReplica(0, replica(0).disk.copy());
        world.publish(2);

        assertThat(twin.isReady()).isFalse();
        assertThat(replica(0).isReady()).isTrue();
        replica(0).kill();
        assertThat(world.scheduler.runUntil(twin::isReady, 2 * SECOND)).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void wholeFleetRestartsAtTheSameTipWithoutTheLedger(ReadMode mode) {
        start(4, mode);
        BlockInfo last = world.publish(20).getLast();

        faults.loseFeed();
        faults.powerCut().run();
        world.awaitCalm(3 * SECOND);

        assertThat(world.raft.chain().tip().block()).isEqualTo(last);
        world.check();
    }

    @Test
    void wholeFleetRestartsWhileEveryReplicaIsFarBehindWithItsMerges() {
        Setup usual = Setup.of(3, ReadMode.LEASE);
        ImportPlan.Limits roomy = new ImportPlan.Limits(16, 1_000 * Ledger.BLOCK_BYTES);
        world = World.serving(new Setup(3, 3, usual.readModes(), usual.policy(), roomy, false, SECOND), 1);
        world.replicas.forEach(replica -> replica.importer.stopMerging());
        world.publish(150);

        new Faults(world).powerCut().run();

        world.awaitCalm(30 * SECOND);
        world.publish(20);
        assertThat(world.raft.chain().recentSettled()).hasSize(64);
    }

    @Test
    void fleetThatOnlyConfirmsSchedulesNothing() {
        start(3, ReadMode.CONFIRM);

        world.publish(5);

        assertThat(world.raft.log)
                .filteredOn(Command.MoveTip.class::isInstance)
                .hasSize(6)
                .allMatch(command -> ((Command.MoveTip) command).startsInNanos() == 0);
    }

    @Test
    void leaderFailureIsInvisibleToLeasedReadsNineTimesInTen() {
        List<HandoverStudy.Failover> trials =
                LongStream.range(0, 100).mapToObj(HandoverStudy::failover).toList();

        assertThat(trials).allMatch(trial -> trial.refusals() == 0 && trial.longestWaitMillis() < 1_000);
        assertThat(trials).filteredOn(HandoverStudy.Failover::wasInvisible).hasSizeGreaterThanOrEqualTo(90);
    }

    @Test
    void stormsMakeFewLogEntries() {
        start(1_500, ReadMode.LEASE);

        faults.kill(world.raft.leader());
        world.replicas.subList(0, 500).forEach(ReplicaHost::kill);
        world.publish(2);

        assertThat(world.tipIsHead()).isTrue();
        assertThat(world.raft.log).hasSizeLessThan(25);
    }

    private void start(int replicas, ReadMode mode) {
        world = World.serving(Setup.of(replicas, mode).withQueryGap(SECOND), 1);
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
