package tipfleet.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.protocol.Timing.SECOND;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.ReadMode;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.leader.FleetStatus.Unheard;
import tipfleet.protocol.leader.FleetStatus.Unheard.Cause;
import tipfleet.protocol.log.Command;

/** The coordinator's log loses commits. The checkers fail any answer from a tip that the fleet had left. */
class OldDisksTest {
    private World world;
    private Faults faults;
    private int backup;
    private Chain early;
    private Chain recent;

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
        Runnable cure = world.replicas.getFirst().importer.stall();
        List<Runnable> restarts = faults.killReplicas(1, 3);
        world.publish(1);
        Runnable reconnect = faults.cutOff(world.replicas.getFirst());
        restoreCoordinators();
        restarts.forEach(Runnable::run);
        world.scheduler.runFor(5 * SECOND);

        world.ledger.fork(1, 1);
        world.scheduler.runFor(SECOND);
        reconnect.run();
        world.scheduler.runFor(SECOND);
        cure.run();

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
        List<Runnable> restarts = faults.killReplicas(0, 5);
        world.disks.set(0, oldDisks.get(0));
        world.disks.set(1, oldDisks.get(1));
        restoreCoordinators();
        restarts.subList(0, 2).forEach(Runnable::run);

        world.scheduler.runFor(30 * SECOND);
        world.raft.elect();
        world.scheduler.runFor(30 * SECOND);
        assertThat(world.replicas).noneMatch(ReplicaHost::isReady);
        assertThat(world.status().leading().unheard().count()).isEqualTo(1);

        restarts.forEach(Runnable::run);
        assertResumesAt(last);
    }

    @Test
    void aCopiedLogWaitsForTheTwoThatCarriedOnAloneThroughEveryRestart() {
        start(5, ReadMode.LEASE, 1);
        List<Runnable> away = faults.killReplicas(0, 3);
        BlockInfo last = world.publish(3).getLast();
        List<Runnable> lastHolders = faults.killReplicas(3, 5);
        restoreCoordinators(true);
        away.forEach(Runnable::run);
        assertWaitsFor(2, "replica-3", "replica-4");

        List.copyOf(world.raft.nodes).stream().map(faults::kill).toList().forEach(Runnable::run);
        assertWaitsFor(2, "replica-3", "replica-4");

        lastHolders.forEach(Runnable::run);
        assertResumesAt(last);
    }

    @Test
    void aDrainInTheBackupExcusesNobodySinceItMayHaveBeenUndone() {
        start(5, ReadMode.LEASE, 1);
        List<Runnable> undos =
                world.replicas.subList(3, 5).stream().map(faults::drain).toList();
        world.scheduler.runFor(SECOND);
        backup = world.raft.log.size();
        List<Runnable> away = faults.killReplicas(0, 3);
        undos.forEach(Runnable::run);
        BlockInfo last = world.publish(3).getLast();
        List<Runnable> lastHolders = faults.killReplicas(3, 5);

        restoreCoordinators(true);
        away.forEach(Runnable::run);
        assertWaitsFor(2, "replica-3", "replica-4");

        lastHolders.getFirst().run();
        faults.drain(world.replicas.get(4));
        assertFirstReplicaServes(last, 10 * SECOND);
    }

    @Test
    void replicasThatJoinedAfterTheBackupAreWaitedForUntilTheyAreDrained() {
        world = new World(Setup.anyTwoCarryOn(5, ReadMode.LEASE), new Scheduler(1, false));
        faults = new Faults(world);
        List<Runnable> joins = faults.killReplicas(2, 5);
        world.publish(3);
        backup = world.raft.log.size();
        Disk old = world.disks.getFirst().copy();
        joins.forEach(Runnable::run);
        BlockInfo last = world.publish(3).getLast();
        List<Runnable> restarts = faults.killReplicas(0, 5);
        world.disks.set(0, old);
        world.ledger.loseFolder();
        restoreCoordinators(true);

        restarts.get(0).run();
        assertWaitsFor(1, "replica-1");
        restarts.get(1).run();
        assertWaitsFor(3);
        restarts.get(2).run();
        faults.drain(world.replicas.get(3));
        assertWaitsFor(1);

        faults.drain(world.replicas.get(4));
        assertFirstReplicaServes(last, 5 * SECOND);
    }

    @Test
    void theFeedIsAwaitedAndTellsOfReplicasThatNoOtherHasHeardOf() {
        world = new World(Setup.anyTwoCarryOn(5, ReadMode.LEASE), new Scheduler(1, false));
        faults = new Faults(world);
        List<Runnable> joins = faults.killReplicas(2, 5);
        world.publish(3);
        backup = world.raft.log.size();
        List<Runnable> founders = faults.killReplicas(0, 2);
        joins.forEach(Runnable::run);
        BlockInfo last = world.publish(3).getLast();
        List<Runnable> newcomers = faults.killReplicas(2, 5);
        Runnable startFeed = faults.loseFeed();
        restoreCoordinators(true);
        founders.forEach(Runnable::run);

        world.scheduler.runFor(60 * SECOND);
        assertThat(world.replicas).noneMatch(ReplicaHost::isReady);
        assertThat(world.status().leading().unheard()).isEqualTo(new Unheard(0, Cause.DOUBT, List.of(), true));
        startFeed.run();
        assertWaitsFor(3);

        newcomers.forEach(Runnable::run);
        assertResumesAt(last);
    }

    /** The disks show nothing, as after a volume's snapshot. The one replica that shows it then dies. */
    @Test
    void oneReplicaThatKnowsALittleBetterMakesEveryLeaderWaitForAll() {
        start(5, ReadMode.LEASE, 1);
        List<Runnable> ignorant = faults.killReplicas(0, 2);
        world.publish(2);
        Runnable witness = faults.kill(world.replicas.get(2));
        BlockInfo last = world.publish(2).getLast();
        List<Runnable> lastHolders = faults.killReplicas(3, 5);
        restoreCoordinators();
        witness.run();
        world.scheduler.runFor(5 * SECOND);

        faults.kill(world.replicas.get(2));
        world.raft.elect();
        ignorant.forEach(Runnable::run);
        witness.run();
        assertWaitsFor(2, "replica-3", "replica-4");

        lastHolders.forEach(Runnable::run);
        assertResumesAt(last);
    }

    @Test
    void aTipThatNoReplicaHadTimeToStoreComesBackWithoutTheLedger() {
        start(3, ReadMode.LEASE, 1);
        world.chainWriteTime = () -> SECOND / 2;
        BlockInfo last = world.ledger.extend();
        world.scheduler.runUntil(world::tipIsHead, 5 * SECOND);
        world.scheduler.runFor(SECOND / 4);
        List<Runnable> restarts = faults.killReplicas(0, 3);
        assertThat(world.promises.firstServed(last)).isLessThan(world.scheduler.now());
        assertThat(world.disks).allMatch(disk -> !disk.newestHeard.tip().block().equals(last));

        // The feed answers the roll call, and has none of the bytes.
        world.lostByFeed.addAll(
                world.raft.chain().blocks().stream().map(Registered::block).toList());
        restoreCoordinators(true);
        restarts.forEach(Runnable::run);

        assertResumesAt(last);
    }

    @Test
    void anEmptyDiskIsNoWitness() {
        start(5, ReadMode.LEASE, 1);
        BlockInfo last = world.publish(3).getLast();
        List<Runnable> restarts = faults.killReplicas(0, 5);
        List.of(0, 1, 2).forEach(index -> world.disks.set(index, new Disk()));
        restoreCoordinators();
        restarts.subList(0, 3).forEach(Runnable::run);

        world.scheduler.runFor(15 * SECOND);
        assertThat(world.status().leading().unheard())
                .isEqualTo(new Unheard(2, Cause.OUTAGE, List.of("replica-3", "replica-4"), false));

        restarts.forEach(Runnable::run);
        assertResumesAt(last);
    }

    @Test
    void aFeedThatHasSeenMoreShowsThatVolumesWereRolledBack() {
        BlockInfo last = rollBackAfterTwoCarriedOnAlone(() -> {});
        assertWaitsFor(2, "replica-3", "replica-4");

        List.of(3, 4).forEach(world::restartReplica);
        assertResumesAt(last);
    }

    @ParameterizedTest
    @ValueSource(strings = {"down", "wiped", "older than the log", "one block older"})
    void aFeedThatCannotTellLeavesTheFleetWaitingThroughEveryElection(String feed) {
        BlockInfo last = rollBackAfterTwoCarriedOnAlone(() -> {
            switch (feed) {
                case "down" -> world.scheduler.after(40 * SECOND, faults.loseFeed());
                case "wiped" -> world.ledger.loseFolder();
                case "one block older" -> world.ledger.rollBackTo(recent);
                default -> world.ledger.rollBackTo(early);
            }
        });

        for (int i = 0; i < 2; i++) {
            world.scheduler.runFor(15 * SECOND);
            assertThat(world.replicas).noneMatch(ReplicaHost::isReady);
            assertThat(world.status().leading().unheard())
                    .isEqualTo(new Unheard(1, Cause.NO_WITNESS, List.of("replica-3", "replica-4"), false));
            world.raft.elect();
        }

        world.scheduler.runFor(15 * SECOND);
        List.of(3, 4).forEach(world::restartReplica);
        assertResumesAt(last);
    }

    /** The backlog is longer than a replica imports ahead, so the tip must move before anything may be served. */
    @ParameterizedTest
    @ValueSource(ints = {1, 30})
    void aFeedThatMissedTheLastTipsVouchesOnlyForTheHead(int backlog) {
        start(5, ReadMode.LEASE, 1);
        List<Runnable> away = faults.killReplicas(0, 3);
        List<Runnable> cures = world.replicas.subList(3, 5).stream()
                .map(replica -> replica.importer.stall())
                .toList();
        BlockInfo last =
                Stream.generate(world.ledger::extend).limit(backlog).toList().getLast();
        world.scheduler.runFor(SECOND);
        backup = world.raft.log.size();
        cures.forEach(Runnable::run);
        world.scheduler.runUntil(world::tipIsHead, 60 * SECOND);
        world.scheduler.runFor(SECOND);
        faults.killReplicas(3, 5);
        restoreCoordinators();
        world.promises.logWasLost();
        away.forEach(Runnable::run);

        for (int i = 0; i < 10; i++) {
            world.scheduler.runFor(2 * SECOND);
            world.raft.elect();
        }

        assertFirstReplicaServes(last, 30 * SECOND);
    }

    @Test
    void aTipThatOnlyItsHoldersFilesShowIsNotGoneBackFrom() {
        start(5, ReadMode.LEASE, 1);
        List<Runnable> away = faults.killReplicas(0, 3);
        world.chainWriteTime = () -> SECOND / 2;
        BlockInfo last = world.ledger.extend();
        world.scheduler.runFor(SECOND / 10);
        backup = world.raft.log.size();
        world.scheduler.runUntil(world::tipIsHead, 5 * SECOND);
        world.scheduler.runFor(SECOND / 4);
        List<Runnable> holders = faults.killReplicas(3, 5);
        assertThat(world.promises.firstServed(last)).isLessThan(world.scheduler.now());
        assertThat(world.disks).allMatch(disk -> !disk.newestHeard.tip().block().equals(last));
        faults.loseFeed();
        restoreCoordinators();

        // Four of five are a witness, and only one of them has the block.
        world.importTime = (_, _) -> 3 * SECOND;
        away.forEach(Runnable::run);
        holders.getFirst().run();
        world.scheduler.runFor(2 * SECOND);
        assertThat(world.status().leading().unheard())
                .isEqualTo(new Unheard(1, Cause.TIP_BEHIND, List.of("replica-4"), false));

        holders.getLast().run();
        assertResumesAt(last);
    }

    /** Returns the last tip. The three replicas that know nothing of it are running again. */
    private BlockInfo rollBackAfterTwoCarriedOnAlone(Runnable befallsTheFeed) {
        start(5, ReadMode.LEASE, 1);
        early = world.raft.chain();
        world.publish(5);
        recent = world.raft.chain();
        world.publish(1);
        backup = world.raft.log.size();
        List<Runnable> away = faults.killReplicas(0, 3);
        BlockInfo last = world.publish(3).getLast();
        faults.killReplicas(3, 5);
        befallsTheFeed.run();
        restoreCoordinators(false);
        away.forEach(Runnable::run);
        return last;
    }

    @ParameterizedTest
    @CsvSource({"true, 3", "false, 4"})
    void onceAllHaveBeenHeardARestartWaitsOnlyForMostAndTheFeedOrForAllButOne(boolean feedRuns, int replicas) {
        start(5, ReadMode.LEASE, 1);
        restoreCoordinators(true);
        world.awaitCalm(10 * SECOND);

        if (!feedRuns) {
            faults.loseFeed();
        }
        List<Runnable> restarts = faults.killReplicas(0, 5);
        List.copyOf(world.raft.nodes).stream().map(faults::kill).toList().forEach(Runnable::run);
        restarts.subList(0, replicas).forEach(Runnable::run);

        assertThat(world.scheduler.runUntil(world.replicas.getFirst()::isReady, 5 * SECOND))
                .isTrue();
    }

    @Test
    void anOutageInWhichTheCoordinatorKeptRunningNeverWaitsForTheFeed() {
        start(5, ReadMode.LEASE, 1);
        List.copyOf(world.raft.nodes).stream().map(faults::kill).toList().forEach(Runnable::run);
        world.publish(1);

        faults.loseFeed();
        List<Runnable> restarts = faults.killReplicas(0, 5);
        faults.kill(world.raft.leader());
        world.scheduler.runFor(5 * SECOND);
        restarts.subList(0, 3).forEach(Runnable::run);

        assertThat(world.scheduler.runUntil(world.replicas.getFirst()::isReady, 5 * SECOND))
                .isTrue();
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
        world = World.serving(Setup.anyTwoCarryOn(replicas, mode), seed);
        faults = new Faults(world);
        world.publish(3);
        backup = world.raft.log.size();
    }

    private void assertWaitsFor(int count, String... names) {
        world.scheduler.runFor(15 * SECOND);
        world.check();
        assertThat(world.replicas).noneMatch(ReplicaHost::isReady);
        assertThat(world.status().leading().unheard())
                .isEqualTo(new Unheard(count, Cause.DOUBT, List.of(names), false));
    }

    private void assertFirstReplicaServes(BlockInfo last, long withinNanos) {
        assertThat(world.scheduler.runUntil(world.replicas.getFirst()::isReady, withinNanos))
                .isTrue();
        assertThat(world.raft.chain().tip().block()).isEqualTo(last);
        world.check();
    }

    private void assertResumesAt(BlockInfo last) {
        world.awaitCalm(10 * SECOND);
        world.check();
        assertThat(world.raft.chain().tip().block()).isEqualTo(last);
    }

    /** The feed goes back too, so that only replicas can tell. */
    private void restoreCoordinators() {
        restoreCoordinators(false);
        world.ledger.rollBackTo(world.raft.chain());
    }

    private void restoreCoordinators(boolean noticed) {
        faults.restoreCoordinators(backup, noticed);
    }
}
