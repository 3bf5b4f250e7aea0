package tipfleet.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.protocol.Timing.SECOND;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tipfleet.chain.BlockInfo;
import tipfleet.protocol.ReadMode;
import tipfleet.protocol.log.Command;

/** The coordinator's log loses commits. The checkers fail any answer from a tip that the fleet had left. */
class OldDisksTest {
    private World world;
    private Faults faults;
    private int backup;

    /** Some replicas run on, some restart, and fewer than half go back with the coordinator and are the first up. */
    @ParameterizedTest
    @EnumSource
    void theFleetGoesOnFromItsLastTip(ReadMode mode) {
        LongStream.range(0, 150).forEach(seed -> {
            start(3 + (int) (seed % 4), mode, seed);
            Scheduler scheduler = world.scheduler;
            List<Disk> oldDisks = world.disks.stream().map(Disk::copy).toList();
            if (scheduler.chance(0.5)) {
                world.raft.elect();
            }
            world.publish(scheduler.pick(List.of(1, 3, 25)));
            world.ledger.fork(1, 2);
            BlockInfo last = world.publish(1).getFirst();

            int forgetful = scheduler.random.nextInt(Math.ceilDiv(world.setup.replicas(), 2));
            for (ReplicaHost replica : List.copyOf(world.replicas)) {
                if (replica.index < forgetful) {
                    scheduler.after(0, faults.kill(replica));
                    world.disks.set(replica.index, scheduler.chance(0.5) ? new Disk() : oldDisks.get(replica.index));
                } else if (scheduler.chance(0.5)) {
                    scheduler.after(scheduler.millis(0, 5_000), faults.kill(replica));
                }
            }
            restoreCoordinators();

            world.awaitCalm(15 * SECOND);
            assertThat(world.raft.chain().tip().block()).as("seed %d", seed).isEqualTo(last);
            world.publish(2);
            world.awaitCalm(40 * SECOND);
            world.check();
        });
    }

    @Test
    void aRegistrationThatWasLostIsNotMistakenForTheNext() {
        start(3, ReadMode.LEASE, 1);
        List<Runnable> cures =
                world.replicas.stream().map(replica -> replica.importer.stall()).toList();
        world.publish(1);
        Runnable reconnect = faults.cutOff(world.replicas.getFirst());
        restoreCoordinators();
        world.scheduler.runFor(5 * SECOND);

        world.ledger.fork(1, 1);
        world.scheduler.runFor(SECOND);
        reconnect.run();
        world.scheduler.runFor(SECOND);
        cures.forEach(Runnable::run);

        world.awaitCalm(5 * SECOND);
        world.check();
        assertThat(world.raft.log).noneMatch(Command.AdoptChain.class::isInstance);
    }

    @Test
    void aClusterThatIsCreatedAgainGetsItsWholeChain() {
        start(3, ReadMode.LEASE, 1);
        BlockInfo last = world.publish(25).getLast();
        backup = 0;

        restoreCoordinators();

        world.awaitCalm(10 * SECOND);
        assertThat(world.raft.chain().tip().block()).isEqualTo(last);
    }

    @Test
    void replicasThatWentBackTooAnswerNothingHoweverLateTheOthersAre() {
        start(5, ReadMode.LEASE, 1);
        List<Disk> oldDisks =
                List.of(world.disks.get(0).copy(), world.disks.get(1).copy());
        BlockInfo last = world.publish(5).getLast();
        List<Runnable> restarts =
                List.copyOf(world.replicas).stream().map(faults::kill).toList();
        world.disks.set(0, oldDisks.get(0));
        world.disks.set(1, oldDisks.get(1));
        restoreCoordinators();
        restarts.subList(0, 2).forEach(Runnable::run);

        world.scheduler.runFor(30 * SECOND);
        world.raft.elect();
        world.scheduler.runFor(30 * SECOND);
        assertThat(world.replicas).noneMatch(ReplicaHost::isReady);
        assertThat(world.status().leading().unheard()).isEqualTo(1);

        restarts.forEach(Runnable::run);
        world.awaitCalm(10 * SECOND);
        assertThat(world.raft.chain().tip().block()).isEqualTo(last);
        world.check();
    }

    @Test
    void anElectionAloneNeverWaitsForTheDead() {
        start(5, ReadMode.LEASE, 1);
        world.replicas.subList(1, 5).forEach(faults::kill);
        faults.kill(world.raft.leader());

        assertThat(world.scheduler.runUntil(() -> !world.replicas.getFirst().isReady(), 5 * SECOND))
                .isFalse();
    }

    private void start(int replicas, ReadMode mode, long seed) {
        world = World.serving(Setup.of(replicas, mode), seed);
        faults = new Faults(world);
        world.publish(3);
        backup = world.raft.log.size();
    }

    private void restoreCoordinators() {
        List<Runnable> restarts =
                List.copyOf(world.raft.nodes).stream().map(faults::kill).toList();
        world.raft.forgetAfter(backup);
        world.ledger.forgetLeader();
        world.scheduler.runFor(3 * SECOND / 2);
        restarts.forEach(Runnable::run);
    }
}
