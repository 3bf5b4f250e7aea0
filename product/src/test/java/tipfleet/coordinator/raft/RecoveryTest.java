package tipfleet.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tipfleet.coordinator.raft.SimulatedCluster.millis;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.coordinator.raft.MemberStatus.Role;
import tipfleet.protocol.Terms;

/** Restarts and old disks. The cluster's history fails any run in which a later leader lacks an owed command. */
class RecoveryTest {
    /** Two seconds for the replicas, after up to a second for an absent member and some turns. */
    private static final long FOUNDING_MILLIS = 5000;

    /** A founder on old disks learns from the archive that its number is taken, and begins again. */
    private static final long OUTBID_FOUNDING_MILLIS = FOUNDING_MILLIS + 2500;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aForgetfulMemberAndALaggingOneGoOnFromTheArchivesRecord(boolean wiped) {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        cluster.allowOldDisks();
        SimulatedMachine onlyCopy = forgetWhileAnotherLags(cluster, wiped);
        cluster.awaitProgress(FOUNDING_MILLIS);

        onlyCopy.start();
        cluster.await("it rejoins", 1000, onlyCopy::votes);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withoutTheArchiveTheyWaitForTheThirdAndLoseNoCommit(boolean wiped) {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        cluster.archive.away = true;
        SimulatedMachine onlyCopy = forgetWhileAnotherLags(cluster, wiped);
        cluster.run(60_000);
        assertThat(cluster.findLeader()).isEmpty();
        cluster.await(
                "a founder says why",
                10_000,
                () -> cluster.machines.stream()
                        .filter(SimulatedMachine::isUp)
                        .flatMap(machine -> machine.member().obstacle().stream())
                        .anyMatch(text -> text.endsWith("(the archive is away), or else for " + onlyCopy.name())));

        onlyCopy.start();
        cluster.awaitProgress(15_000);
    }

    @Test
    void resumingFromItsOwnDiskLosesCommits() {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        cluster.resumesFromOwnDisk = true;
        forgetWhileAnotherLags(cluster, false);
        assertThatThrownBy(() -> cluster.run(10_000)).hasMessageContaining("a broken rule");
    }

    @Test
    void aWipedFollowerCatchesUpUnderTheSameLeader() {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        cluster.run(12_000);
        SimulatedMachine wiped = cluster.followers().getFirst();
        restart(wiped, new byte[0]);
        cluster.await("it votes", 1000, wiped::votes);

        cluster.followers().getLast().crash();
        cluster.run(10);
        cluster.awaitProgress(1000);
        assertThat(cluster.history.termsLed).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aLeaderThatIsBackAtOnceRejoinsAndFoundsNothing(int size) {
        for (int seed = 0; seed < 20; seed++) {
            SimulatedCluster cluster = SimulatedCluster.started(size, seed);
            SimulatedMachine leader = cluster.leader();
            int first = generationOfLeader(cluster);
            restart(leader, leader.disk);
            cluster.await("it votes", 1500, leader::votes);
            assertThat(generationOfLeader(cluster)).isEqualTo(first);
        }
    }

    @Test
    void aRejoinedMemberIsNotCaughtUpUntilItHasAppliedWhatItCopied() {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        SimulatedMachine follower = cluster.followers().getFirst();
        cluster.drop = (from, to, message) -> to.equals(follower) && message instanceof PeerMessage.Raft;
        restart(follower, follower.disk);
        cluster.await("it votes", 1000, follower::votes);
        cluster.run(1000);
        assertThat(follower.client().caughtUp).isFalse();

        cluster.drop = (from, to, message) -> false;
        cluster.await("it has caught up", 1000, () -> follower.client().caughtUp);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void emptyDisksFoundAGenerationOnlyWhenTheOperatorAsksForARestore(int size) {
        SimulatedCluster cluster = SimulatedCluster.started(size, 1);
        cluster.allowOldDisks();
        cluster.machines.forEach(machine -> restart(machine, new byte[0]));
        cluster.run(30_000);
        for (SimulatedMachine machine : cluster.machines) {
            assertThat(machine.member().status().role()).isEqualTo(Role.BLANK);
            assertThat(machine.member().obstacle().orElseThrow()).contains("tipfleet restore");
        }

        cluster.machines.getLast().member().restore();
        cluster.awaitProgress(OUTBID_FOUNDING_MILLIS);
    }

    @Test
    void aRestoreFoundsNothingWhileTheArchiveIsAwayOrEmpty() {
        SimulatedCluster cluster = new SimulatedCluster(3, 1);
        cluster.machines.forEach(machine -> restart(machine, new byte[0]));
        for (boolean away : List.of(true, false)) {
            cluster.archive.away = away;
            cluster.machines.forEach(machine -> machine.member().restore());
            cluster.run(60_000);
        }
        assertThat(cluster.history.termsLed).isEmpty();
    }

    @Test
    void twoWipedOfThreeRecoverByThemselves() {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        cluster.followers().forEach(machine -> restart(machine, new byte[0]));
        cluster.run(100);
        cluster.awaitProgress(FOUNDING_MILLIS);
    }

    @Test
    void aRestartWhileAPeerIsGoneForGoodNeedsNoOperator() {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        SimulatedMachine restarted = cluster.followers().getLast();
        int first = generationOfLeader(cluster);
        cluster.followers().getFirst().crash();
        restart(restarted, restarted.disk);
        cluster.run(100);
        cluster.awaitProgress(FOUNDING_MILLIS);
        assertThat(generationOfLeader(cluster)).isGreaterThan(first);
        assertThat(cluster.archive.foundings()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void aWholeClusterRestartsInAnyOrderWithOneDiskWiped(int size) {
        for (int seed = 0; seed < 10; seed++) {
            SimulatedCluster cluster = SimulatedCluster.started(size, seed);
            cluster.allowOldDisks();
            List<SimulatedMachine> order = new ArrayList<>(cluster.machines);
            order.forEach(SimulatedMachine::crash);
            if (size > 1) {
                order.getFirst().disk = new byte[0];
            }
            Collections.shuffle(order, cluster.random);
            for (SimulatedMachine machine : order) {
                cluster.run(cluster.random.nextInt(3000));
                machine.start();
            }
            cluster.awaitProgress(FOUNDING_MILLIS);
        }
    }

    @Test
    void threeOfFiveRestartWithoutTheOthers() {
        SimulatedCluster cluster = SimulatedCluster.started(5, 1);
        List<SimulatedMachine> three = cluster.followers().subList(0, 3);
        cluster.machines.forEach(SimulatedMachine::crash);
        three.forEach(SimulatedMachine::start);
        cluster.awaitProgress(FOUNDING_MILLIS);
    }

    /** The leader holds an acknowledgement that its giver has forgotten, and must not complete a quorum with it. */
    @Test
    void aMemberThatCannotHearTheLeaderNeitherRejoinsNorDisturbsIt() {
        SimulatedCluster cluster = SimulatedCluster.started(5, 1);
        SimulatedMachine leader = cluster.leader();
        SimulatedMachine forgetful = cluster.followers().getFirst();
        List<SimulatedMachine> others = cluster.followers().subList(1, 4);
        cluster.drop = (from, to, message) -> others.contains(to)
                && message instanceof PeerMessage.Append append
                && !append.entries().isEmpty();
        cluster.run(100);

        cluster.cut(leader, forgetful);
        cluster.cut(forgetful, leader);
        restart(forgetful, new byte[0]);
        cluster.run(10_000);
        assertThat(forgetful.votes()).isFalse();
        assertThat(cluster.history.termsLed).hasSize(1);

        // The leader may now hand over to a member that reaches all the others.
        cluster.drop = (from, to, message) -> false;
        cluster.awaitProgress(2000);
        assertThat(cluster.archive.foundings()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void everyDiskGoesBackPastSomeFoundings(int size) {
        SimulatedCluster cluster = SimulatedCluster.started(size, 1);
        cluster.allowOldDisks();
        List<byte[]> early = disks(cluster);
        for (int founding = 0; founding < 3; founding++) {
            restartAll(cluster, disks(cluster));
            cluster.awaitProgress(FOUNDING_MILLIS);
            cluster.run(500);
        }
        int before = generationOfLeader(cluster);

        restartAll(cluster, early);
        cluster.awaitProgress(OUTBID_FOUNDING_MILLIS);
        assertThat(generationOfLeader(cluster)).isGreaterThan(before);
    }

    /** The lost history has far more entries and terms than the one that replaced it. If both have served, the operator must choose. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backupsOfAHistoryThatWasGivenUpNeverOutrankItsSuccessor(boolean hasServed) {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        cluster.allowOldDisks();
        List<byte[]> early = disks(cluster);
        cluster.archive.away = true;
        cluster.history.startsUnrecordedTips = hasServed;
        for (int election = 0; election < 6; election++) {
            restart(cluster.leader(), cluster.leader().disk);
            cluster.run(3000);
        }
        List<byte[]> lost = disks(cluster);
        cluster.machines.forEach(SimulatedMachine::crash);
        cluster.archive.away = false;
        restartAll(cluster, early);
        cluster.awaitProgress(OUTBID_FOUNDING_MILLIS);
        cluster.run(500);

        restartAll(cluster, lost);
        if (hasServed) {
            cluster.run(10_000);
            assertThat(cluster.machines).noneMatch(SimulatedMachine::votes);
            cluster.machines.forEach(machine -> machine.member().restore());
            cluster.awaitProgress(OUTBID_FOUNDING_MILLIS);
        }

        Set<SimulatedMachine> led = new HashSet<>();
        for (int turn = 0; turn < 100 && led.size() < cluster.machines.size(); turn++) {
            cluster.run(3000);
            cluster.awaitProgress(3000);
            led.add(cluster.leader());
            cluster.leader().pause(millis(1500));
        }
        assertThat(led).hasSameSizeAs(cluster.machines);
    }

    @Test
    void aReplicasChainSeedsWhatTheLogsAndTheArchiveMissed() {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        List<byte[]> early = disks(cluster);
        cluster.archive.away = true;
        cluster.run(2000);
        CheckingListener leader = cluster.leader().client();
        cluster.machines.forEach(SimulatedMachine::crash);
        ReplicaChain chain =
                new ReplicaChain(leader.leadingTerm(), leader.applied(), leader.restores, leader.snapshot(), 0, "r1");

        cluster.archive.away = false;
        restartAll(cluster, early);
        SimulatedMachine founder = cluster.machines.getFirst();
        cluster.await("it asks", 1000, () -> founder.client().wantsChains);
        cluster.run(1900);
        founder.member().offer(chain);

        cluster.awaitProgress(FOUNDING_MILLIS);
    }

    @Test
    void aSeedKeepsItsPositionUntilALeaderAppends() {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        int first = generationOfLeader(cluster);
        cluster.drop = (from, to, message) -> message instanceof PeerMessage.Raft;
        restartAll(cluster, disks(cluster));
        cluster.await(
                "all have joined",
                FOUNDING_MILLIS,
                () -> cluster.machines.stream().allMatch(SimulatedMachine::votes));

        for (SimulatedMachine machine : cluster.machines) {
            assertThat(machine.member().status().generation().number()).isGreaterThan(first);
            assertThat(machine.member().status().end().generation()).isEqualTo(first);
        }
    }

    @Test
    void aMemberThatHasRestartedSinceItAnsweredDoesNotTakeTheSeed() {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        SimulatedMachine founder = cluster.machines.getFirst();
        SimulatedMachine answerer = cluster.machines.getLast();
        List<Envelope> seeds = new ArrayList<>();
        cluster.drop = (from, to, message) ->
                to.equals(answerer) && message instanceof PeerMessage.Seed && seeds.add(cluster.lastSentBy.get(from));
        restartAll(cluster, disks(cluster));
        cluster.await("the seed is sent", FOUNDING_MILLIS, () -> !seeds.isEmpty());

        cluster.isolate(answerer);
        restart(answerer, answerer.disk);
        answerer.post(() -> answerer.member().receive(founder.name(), seeds.getFirst()));
        cluster.run(1000);
        assertThat(answerer.votes()).isFalse();
    }

    @Test
    void aMemberOfAReplacedGenerationLeavesItAndRejoins() {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        SimulatedMachine cutOff = cluster.leader();
        cluster.isolate(cutOff);
        cluster.followers().forEach(machine -> restart(machine, machine.disk));
        cluster.run(500);
        cluster.awaitProgress(FOUNDING_MILLIS);

        int successor = generationOfLeader(cluster);
        cluster.heal();
        cluster.await(
                "it runs in the new generation",
                1000,
                () -> cutOff.votes() && cutOff.member().status().generation().number() == successor);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aPausedLeaderThatWasReplacedStopsForGoodWhenItResumes(int size) {
        SimulatedCluster cluster = SimulatedCluster.started(size, 1);
        SimulatedMachine old = cluster.leader();
        old.pause(millis(3000));
        SimulatedMachine twin = cluster.addTwinOf(old);
        twin.start();
        cluster.await("the twin votes", 2500, twin::votes);

        cluster.await("the old process stops", 3500, () -> old.client().replaced);
        cluster.awaitProgress(1000);
        assertThat(twin.votes()).isTrue();
        cluster.run(10);
        old.crash();
        assertThatThrownBy(old::start).hasCauseInstanceOf(ReplacedException.class);
    }

    @Test
    void aMemberWhoseClockAndDiskWentBackTakesAHigherNumberAndRejoins() {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        SimulatedMachine follower = cluster.followers().getFirst();
        follower.calendarOffsetNanos = -millis(3_600_000);
        restart(follower, new byte[0]);
        cluster.await("it votes", 1500, follower::votes);
        cluster.run(1000);
        assertThat(follower.client().replaced).isFalse();
    }

    /** Only the absent member knows the others' last numbers. */
    @Test
    void membersRestoredFromBackupsAreNotTakenForReplacedWhenTheThirdReturns() {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        cluster.allowOldDisks();
        List<byte[]> early = disks(cluster);
        for (int founding = 0; founding < 3; founding++) {
            restartAll(cluster, disks(cluster));
            cluster.awaitProgress(FOUNDING_MILLIS);
        }
        cluster.machines.forEach(SimulatedMachine::crash);
        restart(cluster.machines.get(0), early.get(0));
        restart(cluster.machines.get(1), early.get(1));
        cluster.awaitProgress(OUTBID_FOUNDING_MILLIS);

        cluster.machines.get(2).start();
        cluster.run(2000);
        assertThat(cluster.machines).allMatch(SimulatedMachine::votes);
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 1400, 2000, 4000})
    void slowDisksFoundAGenerationInAFewDozenSyncs(int syncMillis) {
        for (int seed = 0; seed < 6; seed++) {
            SimulatedCluster cluster = SimulatedCluster.started(seed % 2 == 0 ? 3 : 5, seed);
            cluster.machines.forEach(machine -> machine.syncNanos = millis(syncMillis));
            restartAll(cluster, disks(cluster));
            cluster.awaitProgress(FOUNDING_MILLIS + 40L * syncMillis);
        }
    }

    @Test
    void oneSlowSyncDoesNotLengthenTheWaitForADeadMember() {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        SimulatedMachine restarted = cluster.machines.get(1);
        cluster.machines.getLast().crash();
        restarted.syncNanos = millis(5000);
        restart(restarted, restarted.disk);
        cluster.run(1000);
        restarted.syncNanos = millis(1);

        cluster.awaitProgress(5000 + FOUNDING_MILLIS);
    }

    /** The first in turn reaches only the second, so it never founds. */
    @Test
    void norDoesItLengthenTheWaitForAnotherMembersTurn() {
        SimulatedCluster cluster = SimulatedCluster.started(5, 1);
        SimulatedMachine first = cluster.machines.getFirst();
        for (SimulatedMachine other : cluster.machines.subList(2, 5)) {
            cluster.cut(first, other);
            cluster.cut(other, first);
        }
        cluster.machines.forEach(machine -> machine.syncNanos = millis(5000));
        restartAll(cluster, disks(cluster));
        cluster.run(1000);
        cluster.machines.forEach(machine -> machine.syncNanos = millis(1));

        long waitedMillis = cluster.awaitProgress(60_000);

        assertThat(waitedMillis).isLessThan(5000 + FOUNDING_MILLIS);
    }

    @Test
    void aRestartWhileAnotherMembersDiskHangsNeedsNoOperator() {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        SimulatedMachine restarted = cluster.followers().getLast();
        cluster.followers().getFirst().syncNanos = millis(600_000);
        cluster.run(2000);

        restart(restarted, restarted.disk);

        cluster.await("it votes", 3000 + FOUNDING_MILLIS, restarted::votes);
        cluster.awaitProgress(1000);
    }

    @Test
    void aRestartWhileAnotherMemberReachesOnlyTheLeaderNeedsNoOperator() {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        cluster.followers().getFirst().client().reach = new Reach(0, false);

        SimulatedMachine restarted = restartTheLastFollowerCutFromTheFirst(cluster);

        cluster.await("it votes", 3000 + FOUNDING_MILLIS, restarted::votes);
        cluster.run(30_000);
        assertThat(cluster.archive.foundings()).isEqualTo(1);
    }

    @Test
    void norDoesOneWhileThatMemberReachesReplicasToo() {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);

        SimulatedMachine restarted = restartTheLastFollowerCutFromTheFirst(cluster);
        cluster.await("it votes", 1000, restarted::votes);
        assertThat(cluster.history.termsLed).hasSize(1);
    }

    @Test
    void theLeaderVouchesForNobodyWhoHasNotAnsweredIt() {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        SimulatedMachine cutOff = cluster.followers().getFirst();
        cluster.drop = (from, to, message) -> from.equals(cutOff) && message instanceof PeerMessage.Report;

        SimulatedMachine restarted = restartTheLastFollowerCutFromTheFirst(cluster);
        cluster.run(2500);

        assertThat(restarted.votes()).isFalse();
    }

    private static SimulatedMachine restartTheLastFollowerCutFromTheFirst(SimulatedCluster cluster) {
        SimulatedMachine restarted = cluster.followers().getLast();
        SimulatedMachine cutOff = cluster.followers().getFirst();
        cluster.cut(cutOff, restarted);
        cluster.cut(restarted, cutOff);
        restart(restarted, restarted.disk);
        return restarted;
    }

    @Test
    void aLeaderWhoseDiskHangsStopsCallingItselfTheLeader() {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        SimulatedMachine hung = cluster.leader();
        hung.syncNanos = millis(600_000);

        cluster.run(2000);

        assertThat(hung.member().leader()).isEmpty();
    }

    @Test
    void theRecordInAnArchiveThatTakesNoWritesMakesUpForOldDisks() {
        SimulatedCluster cluster = restartedOnOldDisks(before -> before.archive.readOnly = true);

        cluster.awaitProgress(15_000);
    }

    @Test
    void itDoesSoTooIfOnlyTheFoundersPeersCanReadIt() {
        SimulatedCluster cluster = restartedOnOldDisks(before -> {
            before.archive.readOnly = true;
            before.machines.getFirst().loseTheArchive();
        });

        cluster.awaitProgress(15_000);
    }

    @Test
    void anArchiveThatTakesNoWritesStillObjectsToASeedThatItHasSealedPast() {
        SimulatedCluster cluster = restartedOnOldDisks(before -> {
            before.archive.readOnly = true;
            before.archive.sealedLater = _ -> true;
        });
        cluster.run(30_000);

        assertThat(cluster.machines).noneMatch(SimulatedMachine::votes);
    }

    @Test
    void aFounderThatLacksTheArchiveWaitsForPeersThatReachItSlowly() {
        SimulatedCluster cluster = restartedOnOldDisks(before -> {
            before.machines.getFirst().loseTheArchive();
            before.archive.longestCallNanos = millis(200_000);
        });
        cluster.run(15_000);

        assertThat(cluster.machines).noneMatch(SimulatedMachine::votes);
    }

    @Test
    void aFounderThatAloneLacksTheArchiveDoesNotGoOnFromOldDisks() {
        SimulatedCluster cluster =
                restartedOnOldDisks(before -> before.machines.getFirst().loseTheArchive());

        cluster.awaitProgress(15_000);
    }

    @Test
    void membersThatReachTheArchiveGetTheirTurnBeforeThoseThatDoNot() {
        SimulatedCluster cluster = SimulatedCluster.started(5, 1);
        cluster.machines.forEach(SimulatedMachine::crash);
        cluster.machines.subList(0, 2).forEach(SimulatedMachine::loseTheArchive);

        cluster.machines.subList(0, 4).forEach(SimulatedMachine::start);

        cluster.awaitProgress(15_000);
    }

    /** Every disk goes back by two seconds, just after that fault. */
    private static SimulatedCluster restartedOnOldDisks(Consumer<SimulatedCluster> fault) {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        cluster.allowOldDisks();
        List<byte[]> early = disks(cluster);
        cluster.run(2000);
        fault.accept(cluster);
        restartAll(cluster, early);
        return cluster;
    }

    private static int generationOfLeader(SimulatedCluster cluster) {
        return Terms.generation(cluster.leader().client().leadingTerm());
    }

    private static List<byte[]> disks(SimulatedCluster cluster) {
        return cluster.machines.stream().map(machine -> machine.disk).toList();
    }

    private static void restartAll(SimulatedCluster cluster, List<byte[]> disks) {
        for (int i = 0; i < disks.size(); i++) {
            restart(cluster.machines.get(i), disks.get(i));
        }
    }

    /** Commits on the leader and one follower only; then the leader dies, and the follower's disk forgets. */
    private static SimulatedMachine forgetWhileAnotherLags(SimulatedCluster cluster, boolean wiped) {
        SimulatedMachine leader = cluster.leader();
        SimulatedMachine lagging = cluster.followers().getFirst();
        SimulatedMachine forgetful = cluster.followers().getLast();
        byte[] backup = forgetful.disk;
        cluster.isolate(lagging);
        cluster.run(1000);
        leader.crash();
        restart(forgetful, wiped ? new byte[0] : backup);
        cluster.heal();
        return leader;
    }

    private static void restart(SimulatedMachine machine, byte[] disk) {
        machine.crash();
        machine.disk = disk;
        machine.start();
    }
}
