package tipfleet.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.protocol.Timing.SECOND;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.protocol.ReadMode;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.leader.FleetStatus.Unheard;
import tipfleet.protocol.leader.FleetStatus.Unheard.Cause;
import tipfleet.protocol.leader.FleetStatus.Wait;

/** What the quorum of replicas holds up, and what it must not. {@link QuorumTrial} shows what it is for. */
class QuorumTest {
    private World world;
    private Faults faults;

    @ParameterizedTest
    @CsvSource({"4, 2", "5, 2", "6, 3"})
    void halfTheFleetCarriesOn(int replicas, int dead) {
        start(replicas);
        faults.killReplicas(0, dead);

        assertTipFollows();
    }

    @Test
    void fewerKeepServingTheirTipUntilTheDeadAreDrained() {
        start(5);
        BlockInfo tip = world.raft.chain().tip().block();
        faults.killReplicas(0, 3);

        world.publish(5);
        assertThat(world.raft.chain().tip().block()).isEqualTo(tip);
        assertThat(world.status().leading().waitingFor()).isEqualTo(Wait.ABSENT_REPLICAS);
        assertThat(world.replicas.subList(3, 5)).allMatch(ReplicaHost::isReady);

        faults.drain(world.replicas.getFirst());
        assertTipFollows();
    }

    @Test
    void newcomersThatAreMostOfTheFleetAndImportNothingHoldNothingBack() {
        world = new World(Setup.of(7, ReadMode.LEASE), new Scheduler(1, false));
        faults = new Faults(world);
        List<Runnable> joins = faults.killReplicas(2, 7);
        world.publish(3);

        joins.forEach(Runnable::run);
        world.replicas.subList(2, 7).forEach(replica -> replica.importer.stall());
        world.scheduler.runFor(5 * SECOND);

        assertThat(world.status().replicas()).hasSize(7);
        assertTipFollows();
    }

    @Test
    void replicasThatHaveLongBeenGoneNoLongerCount() {
        start(5);
        faults.killReplicas(0, 2);
        world.publish(1_005);

        faults.killReplicas(2, 3);

        assertTipFollows();
    }

    @Test
    void afterARestartAFeedThatAgreesWithTheLogDoesNotStandInForMostReplicas() {
        start(6);
        List<Runnable> restarts = faults.killReplicas(0, 3);
        world.publish(2);
        faults.killReplicas(3, 6);

        restartCoordinators(false);
        restarts.forEach(Runnable::run);
        world.scheduler.runFor(15 * SECOND);

        assertThat(world.replicas).noneMatch(ReplicaHost::isReady);
        assertThat(world.status().leading().unheard())
                .isEqualTo(new Unheard(1, Cause.OUTAGE, List.of("replica-3", "replica-4", "replica-5"), false));
        faults.drain(world.replicas.getLast());
        assertTipFollows();
    }

    @Test
    void replicasThatOnlyTheFleetsSizeCountsDoNotStandInForTheElectorate() {
        Setup setup = Setup.of(5, ReadMode.LEASE);
        world = World.serving(setup.with(setup.policy().withFleet(0.5, 5)), 1);
        faults = new Faults(world);
        world.replicas.subList(3, 5).forEach(faults::drain);
        world.publish(1);
        int snapshot = world.raft.log.size();
        Chain atSnapshot = world.raft.chain();
        List<Runnable> ignorant = faults.killReplicas(2, 5);
        assertTipFollows();
        faults.killReplicas(0, 2);

        world.ledger.rollBackTo(atSnapshot);
        faults.restoreCoordinators(snapshot, false);
        ignorant.forEach(Runnable::run);
        world.scheduler.runFor(15 * SECOND);

        assertThat(world.replicas).noneMatch(ReplicaHost::isReady);
        assertThat(world.status().leading().unheard())
                .isEqualTo(new Unheard(1, Cause.OUTAGE, List.of("replica-0", "replica-1"), false));
    }

    @Test
    void afterARestoreAnEmptyFeedCannotSayThatNobodyHasJoined() {
        start(3);
        world.ledger.loseFolder();

        restartCoordinators(true);
        world.scheduler.runFor(30 * SECOND);

        assertThat(world.replicas).noneMatch(ReplicaHost::isReady);
        assertThat(world.status().leading().unheard()).isEqualTo(new Unheard(0, Cause.DOUBT, List.of(), true));
    }

    private void start(int replicas) {
        world = World.serving(Setup.of(replicas, ReadMode.LEASE), 1);
        faults = new Faults(world);
    }

    private void restartCoordinators(boolean fromCopies) {
        faults.restoreCoordinators(world.raft.log.size(), fromCopies);
    }

    private void assertTipFollows() {
        world.ledger.extend();
        world.scheduler.runFor(3 * SECOND);
        assertThat(world.tipIsHead()).isTrue();
        world.check();
    }
}
