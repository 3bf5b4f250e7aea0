package tipfleet.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static tipfleet.coordinator.raft.SimulatedCluster.millis;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.StartNumbers;
import tipfleet.protocol.Terms;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.testing.KnownIssue;

/** Hosts, disks and replicas of a history that a restore has left. */
class RestoresTest {
    private final SimulatedCluster cluster = SimulatedCluster.started(3, 1);
    private final List<SimulatedMachine> old = List.copyOf(cluster.machines);
    private final SimulatedMachine a = old.get(0);
    private final SimulatedMachine b = old.get(1);
    private final SimulatedMachine c = old.get(2);

    @ParameterizedTest
    @ValueSource(longs = {5, 600})
    void oldHostsThatBootCostTheRestoredFleetNoCommitAndNoFounding(long archiveMillis) {
        List<SimulatedMachine> restored = restoreOnNewHosts(0);
        CheckingListener leader = cluster.leader().client();
        long term = leader.leadingTerm();
        cluster.archive.longestCallNanos = millis(archiveMillis);
        leader.quiet = true;

        old.forEach(SimulatedMachine::start);
        cluster.run(8000);
        assertThat(old).noneMatch(SimulatedMachine::votes);
        assertThat(old).anyMatch(host -> host.member().obstacle().orElseThrow().contains("has been restored since"));
        old.forEach(SimulatedMachine::crash);
        leader.quiet = false;
        cluster.run(3000);

        assertThat(leader.leadingTerm()).isEqualTo(term);
        assertKeptThroughARestartOf(restored);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, -1})
    void oldHostsThatFoundWithoutTheArchiveNeverOutrankTheRestoredFleet(long dateErrorDays) {
        List<SimulatedMachine> restored = restoreOnNewHosts(dateErrorDays);
        cluster.history.owesNothing = true;

        cluster.archive.away = true;
        old.forEach(SimulatedMachine::start);
        cluster.await("the old hosts run", 15_000, a::votes);
        cluster.run(1000);
        long served = restored.getFirst().client().state;
        cluster.archive.away = false;
        cluster.run(8000);

        assertThat(old).noneMatch(SimulatedMachine::votes);
        assertThat(cluster.history.contains(cluster.leader().client().state, served))
                .isTrue();
        old.forEach(SimulatedMachine::crash);
        assertKeptThroughARestartOf(restored);
    }

    @Test
    void hostsThatRunOnThroughARestoreElsewhereStopThoughTheirLedgerIsQuiet() {
        restoreBesideRunningHosts();

        cluster.await("they stop", 2500, () -> old.stream().noneMatch(SimulatedMachine::votes));
        CheckingListener leader = cluster.leader().client();
        long term = leader.leadingTerm();
        cluster.run(20_000);

        assertThat(old).noneMatch(SimulatedMachine::votes);
        assertThat(leader.leadingTerm()).isEqualTo(term);
    }

    /** Nothing can tell them, and reads must go on through an outage of the archive. */
    @Test
    void soDoTheyIfTheyCannotReachTheArchive() {
        old.forEach(SimulatedMachine::crash);
        old.forEach(machine -> machine.ownArchive().land(cluster.archive.newest()));
        old.forEach(SimulatedMachine::start);
        cluster.history.owesNothing = true;
        cluster.awaitProgress(5000);
        old.forEach(machine -> machine.archive().away = true);

        restoreBesideRunningHosts();
        cluster.run(20_000);

        KnownIssue.shows(() -> assertThat(old).noneMatch(SimulatedMachine::votes));
    }

    @Test
    void anIdleLeaderKnowsForHowLongTheArchiveHasBeenAway() {
        RaftMember leader = cluster.leader().member();
        cluster.leader().client().quiet = true;
        cluster.run(500);

        cluster.archive.away = true;
        cluster.run(6000);
        assertThat(leader.archiveUnreadableNanos()).isBetween(millis(4500), millis(6000));

        cluster.archive.away = false;
        cluster.await("it has noticed the return", 1500, () -> leader.archiveUnreadableNanos() == 0);
    }

    @Test
    void anIdleLeaderWritesItsRecordAgainIfTheArchiveGoesBack() {
        Runnable putArchiveBack = cluster.archive.backUp();
        assertKeptThroughARestartOf(old);
        cluster.run(200);
        cluster.leader().client().quiet = true;
        cluster.run(5000);
        LogPosition recorded = cluster.archive.newestPosition();
        long foundings = cluster.archive.foundings();

        putArchiveBack.run();

        cluster.await("the record is back", 2500, () -> !recorded.isAfter(cluster.archive.newestPosition()));
        assertThat(cluster.archive.foundings()).isEqualTo(foundings);
    }

    @Test
    void butNotWhileNoneOfItsReplicasHoldsTheTip() {
        old.forEach(machine -> machine.client().tipHeld = false);
        Runnable putArchiveBack = cluster.archive.backUp();
        LogPosition copied = cluster.archive.newestPosition();
        cluster.run(1000);
        cluster.leader().client().quiet = true;
        cluster.run(200);

        putArchiveBack.run();
        cluster.run(10_000);

        assertThat(cluster.archive.newestPosition()).isEqualTo(copied);
    }

    /** A claim is what makes a node compare the archive's moves with its own. */
    @Test
    void anIdleLeaderClaimsAgainEvenIfTheCopyIsOfItsOwnGeneration() {
        cluster.run(1000);
        Runnable putArchiveBack = cluster.archive.backUp();
        LogPosition copied = cluster.archive.newestPosition();
        cluster.run(1000);
        cluster.leader().client().quiet = true;
        cluster.run(200);
        assertThat(cluster.archive.newestPosition().generation()).isEqualTo(copied.generation());
        int claims = cluster.archive.claimCalls;

        putArchiveBack.run();

        cluster.await(
                "a new record", 2500, () -> cluster.archive.newestPosition().isAfter(copied));
        assertThat(cluster.archive.claimCalls).isGreaterThan(claims);
    }

    /** By that answer it tells the fleet's moves from the lost site's, which the copy has. */
    @Test
    void anEmptyNodeLearnsOfTheRestoreThoughTheArchiveIsFromBeforeIt() {
        Runnable putArchiveBack = cluster.archive.backUp();
        List<SimulatedMachine> restored = restoreOnNewHosts(0);
        SimulatedMachine leader = cluster.leader();
        SimulatedMachine emptied = cluster.followers().getLast();
        assertThat(restored).contains(leader, emptied);
        leader.client().quiet = true;
        emptied.crash();
        cluster.run(200);
        emptied.disk = new byte[0];

        putArchiveBack.run();
        emptied.start();
        CompletableFuture<List<Long>> told = emptied.member().fleetsRestores();
        cluster.await("it has an answer", 5000, told::isDone);

        KnownIssue.shows(
                () -> assertThat(told).isCompletedWithValue(leader.member().restores()));
    }

    @Test
    void oldHostsFoundNothingFromTheRecordOfAnArchiveThatTakesNoWrites() {
        restoreOnNewHosts(0);

        cluster.archive.readOnly = true;
        old.forEach(SimulatedMachine::start);
        cluster.run(30_000);

        assertThat(old).noneMatch(SimulatedMachine::votes);
    }

    @Test
    void oldHostsThatFoundOnAnArchiveThatWasPutBackCostTheRestoredFleetNoCommit() {
        Runnable putArchiveBack = cluster.archive.backUp();
        List<SimulatedMachine> restored = restoreOnNewHosts(0);

        Rivals rivals = bootOldHostsAfter(unnoticed(putArchiveBack));
        long claims = cluster.archive.foundings();

        assertTheyStopAndSayWhy(restored, "`tipfleet restore` keeps the archive's record");
        assertThat(cluster.archive.foundings())
                .as("claims, each of which would end the old hosts' generation")
                .isEqualTo(claims);
        cluster.archive.deleteRecords();
        assertProgressFrom(rivals.restored());
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 700, 1400, 2100})
    void norDoTheyIfTheRestoredLeaderRacesThemToThatArchive(long bootMillis) {
        Runnable putArchiveBack = cluster.archive.backUp();
        List<SimulatedMachine> restored = restoreOnNewHosts(0);
        cluster.history.owesNothing = true;
        CheckingListener leader = cluster.leader().client();
        leader.quiet = true;
        cluster.run(200);
        long committed = leader.state;

        putArchiveBack.run();
        cluster.run(bootMillis);
        old.forEach(SimulatedMachine::start);
        cluster.run(5000);
        old.forEach(SimulatedMachine::crash);
        leader.quiet = false;
        cluster.run(8000);

        if (cluster.findLeader().isEmpty()) {
            assertTheyStopAndSayWhy(restored, "the archive's record");
            cluster.archive.deleteRecords();
        }
        assertProgressFrom(committed);
    }

    @Test
    void aRestoreThenKeepsWhatTheOldHostsRecorded() {
        Runnable putArchiveBack = cluster.archive.backUp();
        List<SimulatedMachine> restored = restoreOnNewHosts(0);
        Rivals rivals = bootOldHostsAfter(unnoticed(putArchiveBack));

        restored.forEach(machine -> machine.member().restore());

        assertProgressFrom(rivals.old());
    }

    @Test
    void oneRestoredLogIsEnoughToStopSuchAFounding() {
        Runnable putArchiveBack = cluster.archive.backUp();
        List<SimulatedMachine> restored = restoreOnNewHosts(0);
        bootOldHostsAfter(unnoticed(putArchiveBack));

        restored.forEach(SimulatedMachine::crash);
        restored.get(1).disk = new byte[0];
        restored.subList(0, 2).forEach(SimulatedMachine::start);

        assertTheyStopAndSayWhy(restored.subList(0, 2), "the log of c0");
    }

    @Test
    void oldHostsOfAnOlderReleaseCostTheRestoredFleetNoCommitEither() {
        List<SimulatedMachine> restored = restoreOnNewHosts(0);
        old.forEach(machine -> machine.runsOldRelease = true);

        Rivals rivals = bootOldHostsAfter(() -> {});

        assertTheyStopAndSayWhy(restored, "`tipfleet restore` keeps the archive's record");
        cluster.archive.deleteRecords();
        assertProgressFrom(rivals.restored());
    }

    @Test
    void oldHostsOfAnOlderReleaseFoundNoGeneration() {
        restoreOnNewHosts(0);
        cluster.history.owesNothing = true;
        cluster.leader().client().quiet = true;

        old.forEach(machine -> machine.runsOldRelease = true);
        old.forEach(SimulatedMachine::start);
        cluster.run(8000);

        KnownIssue.shows(() -> assertThat(old).noneMatch(SimulatedMachine::votes));
    }

    @Test
    void anotherRestoreBringsTheFleetBackToTheOldHosts() {
        List<SimulatedMachine> restored = restoreOnNewHosts(0);
        long recorded = cluster.leader().client().state;
        cluster.run(200);
        restored.forEach(SimulatedMachine::crash);

        old.forEach(SimulatedMachine::start);
        cluster.run(5000);
        CompletableFuture<Boolean> left = a.member().isLeft();
        cluster.run(20);
        assertThat(left).isCompletedWithValue(true);
        old.forEach(machine -> machine.member().restore());
        cluster.awaitProgress(10_000);

        assertThat(cluster.history.contains(cluster.leader().client().state, recorded))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, -1})
    void aDiskOfTheLostHistoryNeverOutranksTheRestoredFleet(long dateErrorDays) {
        restoreABackupOnTwo(dateErrorDays);
        long served = a.client().state;

        b.crash();
        b.start();
        c.start();
        cluster.run(100);
        cluster.awaitProgress(7500);

        assertThat(cluster.history.contains(cluster.leader().client().state, served))
                .isTrue();
    }

    @Test
    void norDoesItWhileTheArchiveIsAway() {
        restoreABackupOnTwo(-1);
        cluster.archive.away = true;
        long served = a.client().state;

        old.forEach(SimulatedMachine::crash);
        old.forEach(SimulatedMachine::start);
        cluster.run(100);
        cluster.awaitProgress(15_000);

        assertThat(cluster.history.contains(cluster.leader().client().state, served))
                .isTrue();
    }

    @Test
    void norDoesTheChainOfAReplica() {
        ReplicaChain lost = restoreABackupOnTwo(-1);
        long served = a.client().state;

        List.of(a, b).forEach(SimulatedMachine::crash);
        List.of(a, b).forEach(SimulatedMachine::start);
        offerFor8Seconds(lost, List.of(a, b));

        assertThat(cluster.history.contains(cluster.leader().client().state, served))
                .isTrue();
    }

    @Test
    void norDoesItIfDisksWentBackWithTheArchiveSoThatNobodyRestored() {
        goBackWithTheArchive(-1);

        assertKeptThroughARestartOf(old);
        assertKeptThroughARestartOf(old);
    }

    @Test
    void besideOneLogTheRecordStopsSuchAFoundingUntilTheLostDiskIsEmptied() {
        goBackWithTheArchive(-1);
        long served = b.client().state;

        old.forEach(SimulatedMachine::crash);
        List.of(b, c).forEach(SimulatedMachine::start);

        assertTheyStopAndSayWhy(List.of(b, c), "one in the archive's record");
        c.crash();
        c.disk = new byte[0];
        c.start();
        assertProgressFrom(served);
    }

    @Test
    void withoutTheArchiveMostLogsStopIt() {
        goBackWithTheArchive(-1);
        long served = a.client().state;

        cluster.archive.away = true;
        old.forEach(SimulatedMachine::crash);
        old.forEach(SimulatedMachine::start);
        cluster.run(30_000);

        assertThat(old).noneMatch(SimulatedMachine::votes);
        cluster.archive.away = false;
        c.crash();
        assertProgressFrom(served);
    }

    @Test
    void theChainOfALostReplicaStopsItTooAndARestorePassesOverThatChain() {
        ReplicaChain lost = goBackWithTheArchive(-1);
        long served = a.client().state;
        List<SimulatedMachine> live = List.of(a, b);
        live.forEach(SimulatedMachine::crash);
        live.forEach(SimulatedMachine::start);

        offerFor8Seconds(lost, live);
        assertThat(live).noneMatch(SimulatedMachine::votes);
        live.forEach(machine -> machine.member().restore());
        offerFor8Seconds(lost, live);

        assertProgressFrom(served);
    }

    @Test
    void aLostHistoryOf64FoundingsIsStillOutvoted() {
        goBackWithTheArchive(-1, 64);

        assertKeptThroughARestartOf(old);
    }

    @Test
    void theDiskOfALostHistoryOfOver64FoundingsErasesNoCommit() {
        goBackWithTheArchive(-1, 65);
        long served = a.client().state;
        assertKeptThroughARestartOf(List.of(a, b));

        old.forEach(SimulatedMachine::crash);
        old.forEach(SimulatedMachine::start);

        assertTheyStopAndSayWhy(old, "One is in the log of c2");
        old.forEach(machine -> machine.member().restore());
        assertProgressFrom(served);
    }

    @Test
    void disksThatAreOver64FoundingsOldStopNoFleetThatHasOneHistory() {
        cluster.allowOldDisks();
        List<byte[]> disks = List.of(a.disk, b.disk);
        found(66, 0);
        cluster.run(200);
        long recorded = CheckingListener.number(cluster.archive.newest().state());
        old.forEach(SimulatedMachine::crash);
        cluster.run(100);

        a.disk = disks.getFirst();
        b.disk = disks.getLast();
        old.forEach(SimulatedMachine::start);

        assertProgressFrom(recorded);
    }

    @Test
    void norDoesARecordThatIsAsOldIfTheArchiveHasTakenTheClaims() {
        cluster.archive.refusesRecords = true;

        found(66, 0);

        assertKeptThroughARestartOf(old);
    }

    @Test
    void norDoesOneInAnArchiveThatLacksThoseClaims() {
        cluster.history.level = FeatureLevel.TWO;

        putTheArchiveBackBy66Foundings();

        assertThat(cluster.findLeader()).isPresent();
    }

    /** Level 1 remembers 64 generations. The same wait comes at level 2 after eight times as many. */
    @Test
    void norOneThatIsOlderThanTheLogsRemember() {
        putTheArchiveBackBy66Foundings();

        KnownIssue.shows(() -> assertThat(cluster.findLeader()).isPresent());
    }

    private void putTheArchiveBackBy66Foundings() {
        Runnable putArchiveBack = cluster.archive.backUp();
        found(66, 0);
        old.forEach(SimulatedMachine::crash);
        cluster.run(100);

        putArchiveBack.run();
        old.forEach(SimulatedMachine::start);
        cluster.run(16_000);
    }

    @Test
    void aLaterDiskErasesNoCommitOfAGenerationFoundedWithoutTheArchiveUnderADateThatIsBehind() {
        Overtaken history = foundWithoutTheArchiveBelowAnEarlierGeneration(false);
        cluster.archive.away = false;
        cluster.await(
                "it has found the higher claim",
                1000,
                () -> cluster.findLeader().isEmpty());

        old.forEach(SimulatedMachine::crash);
        cluster.run(100);
        c.disk = history.laterDisk();
        old.forEach(SimulatedMachine::start);

        assertTheyStopAndSayWhy(old, "One is in the log of c2");
        old.forEach(machine -> machine.member().restore());
        assertProgressFrom(history.served());
    }

    @Test
    void norDoesItBesideOnlyOneLogThatHasServedThem() {
        Overtaken history = foundWithoutTheArchiveBelowAnEarlierGeneration(false);
        old.forEach(SimulatedMachine::crash);
        cluster.run(100);

        cluster.archive.away = false;
        c.disk = history.laterDisk();
        List.of(a, c).forEach(SimulatedMachine::start);

        assertTheyStopAndSayWhy(List.of(a, c), "one in the log of c0");
        List.of(a, c).forEach(machine -> machine.member().restore());
        assertTheyStopAndSayWhy(List.of(a, c), "cannot choose");
        c.crash();
        b.start();
        assertProgressFrom(history.served());
    }

    @Test
    void norDoesTheRecordOfTheHigherGeneration() {
        Overtaken history = foundWithoutTheArchiveBelowAnEarlierGeneration(true);

        cluster.archive.away = false;

        assertTheyStopAndSayWhy(old, "One is in the archive's record");
        cluster.archive.deleteRecords();
        assertProgressFrom(history.served());
    }

    @Test
    void ifNeitherTurnsUpTheFleetGoesOnAboveTheHigherClaim() {
        Overtaken history = foundWithoutTheArchiveBelowAnEarlierGeneration(false);

        cluster.archive.away = false;
        cluster.run(1000);

        assertProgressFrom(history.served());
        cluster.run(200);
        c.crash();
        cluster.run(100);
        c.disk = history.laterDisk();
        assertKeptThroughARestartOf(old);
    }

    @Test
    void theFolderOfAClonesNodeTakesNoCommitFromTheFleet() {
        Clone clone = rehearseARestore();
        long served = cluster.leader().client().state;
        old.forEach(SimulatedMachine::crash);
        cluster.run(100);

        c.disk = clone.disk();
        old.forEach(SimulatedMachine::start);

        assertProgressFrom(served);
        cluster.await("that node has the fleet's log", 1000, c::holdsALeadersLog);
        assertThat(c.client().restores).isEmpty();
    }

    /** The founder would hear the same if that node and the silent one were the fleet, and this disk and the archive a lost history's. */
    @Test
    void besideOnlyOneLogOfTheFleetItNeedsAnOperator() {
        Clone clone = rehearseARestore();
        long served = a.client().state;
        old.forEach(SimulatedMachine::crash);
        cluster.run(100);

        c.disk = clone.disk();
        List.of(a, c).forEach(SimulatedMachine::start);

        assertTheyStopAndSayWhy(List.of(a, c), "One is in the log of c2");
        List.of(a, c).forEach(machine -> machine.member().restore());
        assertProgressFrom(served);
    }

    @Test
    void norDoesThatOfItsReplica() {
        Clone clone = rehearseARestore();
        long served = cluster.leader().client().state;
        old.forEach(SimulatedMachine::crash);
        old.forEach(SimulatedMachine::start);

        offerFor8Seconds(clone.chain(), old);
        assertThat(old).noneMatch(SimulatedMachine::votes);
        old.forEach(machine -> machine.member().restore());
        offerFor8Seconds(clone.chain(), old);

        assertProgressFrom(served);
    }

    /** The founder would hear the same if the restore had been real, and the old hosts had booted with their own archive. */
    @Test
    void theAlarmNamesThatReplicaAndStoppingItIsEnough() {
        Clone clone = rehearseARestore();
        long served = cluster.leader().client().state;
        old.forEach(SimulatedMachine::crash);
        old.forEach(SimulatedMachine::start);

        offerFor8Seconds(clone.chain(), old);
        assertThat(old)
                .anySatisfy(machine -> assertThat(machine.member().obstacle().orElseThrow())
                        .contains("One is in the chain of r1", "from a clone, stop that node"));

        assertProgressFrom(served);
        assertThat(a.member().restores()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFleetGoesOnBesideTheReplicaOfAnUndeclaredClone(boolean madeByRestore) {
        Clone clone = madeByRestore ? rehearseARestore() : cloneEveryDisk();
        long served = cluster.leader().client().state;
        old.forEach(SimulatedMachine::crash);
        old.forEach(SimulatedMachine::start);

        offerFor8Seconds(clone.chain(), old);

        KnownIssue.shows(() -> assertThat(old)
                .allMatch(machine -> machine.votes() && cluster.history.contains(machine.client().state, served)));
    }

    @Test
    void theFleetGoesOnFromAReplicaIfTheArchiveAndEveryDiskGoBackPastAFounding() {
        List<byte[]> disks = old.stream().map(machine -> machine.disk).toList();
        ReplicaChain chain = loseAHistory(false, 1);
        old.forEach(machine -> machine.disk = disks.get(old.indexOf(machine)));
        old.forEach(SimulatedMachine::start);

        offerFor8Seconds(chain, old);

        KnownIssue.shows(() -> assertThat(old).allMatch(SimulatedMachine::votes));
    }

    @Test
    void theFleetGoesOnBesideTheNodeOfADeclaredCloneThoughAnotherIsDown() {
        Clone clone = declareAClone();
        long served = a.client().state;
        old.forEach(SimulatedMachine::crash);
        cluster.run(100);

        c.disk = clone.disk();
        List.of(a, c).forEach(SimulatedMachine::start);

        assertProgressFrom(served);
        assertThat(cluster.leader().client().restores).isEmpty();
    }

    @Test
    void aDeclaredCloneRecoversLikeAnyFleet() {
        cluster.allowOldDisks();
        old.forEach(SimulatedMachine::crash);
        cluster.run(100);
        old.forEach(machine -> machine.disk = new byte[0]);
        restoreAsClone(old);
        cluster.awaitProgress(7500);

        assertKeptThroughARestartOf(old);
        cluster.archive.refusesRecords = true;
        cluster.run(100);
        cluster.archive.deleteRecords();
        assertKeptThroughARestartOf(old);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void itKeepsItsCommitsIfItsArchiveIsPutBackToTheCopy(int wiped) {
        cluster.allowOldDisks();
        old.forEach(SimulatedMachine::crash);
        cluster.run(100);
        Runnable putArchiveBack = cluster.archive.backUp();
        old.forEach(machine -> machine.disk = new byte[0]);
        restoreAsClone(old);
        cluster.awaitProgress(7500);
        long served = cluster.leader().client().state;
        cluster.run(500);
        old.forEach(SimulatedMachine::crash);
        cluster.run(100);

        putArchiveBack.run();
        old.subList(0, wiped).forEach(machine -> machine.disk = new byte[0]);
        old.forEach(SimulatedMachine::start);
        old.forEach(machine -> machine.member().restore());

        assertProgressFrom(served);
    }

    @Test
    void theFleetGoesOnBesideTheReplicaOfADeclaredClone() {
        Clone clone = declareAClone();
        long served = cluster.leader().client().state;
        old.forEach(SimulatedMachine::crash);
        old.forEach(SimulatedMachine::start);

        offerFor8Seconds(clone.chain(), old);

        assertThat(old)
                .allMatch(machine -> machine.votes() && cluster.history.contains(machine.client().state, served));
    }

    @Test
    void aQuietFleetDoesNotAdoptTheTipsOfACloneOfItsDisks() {
        old.forEach(SimulatedMachine::crash);
        cluster.run(500);
        Clone clone = cloneEveryDisk();
        long foreign = CheckingListener.number(clone.chain().chain());

        c.disk = clone.disk();
        old.forEach(SimulatedMachine::start);
        cluster.run(8000);

        assertThat(List.of(a, b)).noneMatch(machine -> cluster.history.contains(machine.client().state, foreign));
        assertThat(old)
                .anyMatch(machine ->
                        machine.member().obstacle().orElseThrow().contains("the log of c2 is of generation"));
        c.crash();
        cluster.awaitProgress(10_000);
        assertThat(cluster.history.contains(cluster.leader().client().state, foreign))
                .isFalse();
    }

    /** The founder hears the same if that replica is the fleet's, and the archive and every disk have gone back. */
    @Test
    void norDoesItFromThatClonesReplicaUntilTheOperatorRestores() {
        old.forEach(SimulatedMachine::crash);
        cluster.run(500);
        Clone clone = cloneEveryDisk();

        old.forEach(SimulatedMachine::start);
        offerFor8Seconds(clone.chain(), old);
        assertThat(old).noneMatch(SimulatedMachine::votes);

        old.forEach(machine -> machine.member().restore());
        offerFor8Seconds(clone.chain(), old);
        assertProgressFrom(CheckingListener.number(clone.chain().chain()));
    }

    @Test
    void aGenerationThatWasFoundedWithoutTheArchiveIsNotTakenForAClones() {
        cluster.allowOldDisks();
        cluster.archive.readOnly = true;
        cluster.drop = (from, to, message) ->
                to.equals(c) && (message instanceof PeerMessage.Seed || message instanceof PeerMessage.Report);
        old.forEach(SimulatedMachine::crash);
        old.forEach(SimulatedMachine::start);
        cluster.awaitProgress(15_000);
        cluster.run(200);
        long committed = a.client().state;
        old.forEach(SimulatedMachine::crash);

        cluster.archive.readOnly = false;
        cluster.drop = (from, to, message) -> false;
        List.of(a, c).forEach(SimulatedMachine::start);

        assertProgressFrom(committed);
    }

    /** The clone then has every tip of the fleet's, and only its restore tells it from a later state. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFleetThatHasServedNothingSinceDoesNotAdoptTheClonesTips(boolean fromReplica) {
        old.forEach(SimulatedMachine::crash);
        cluster.run(500);
        Clone clone = rehearseARestore();
        c.disk = fromReplica ? c.disk : clone.disk();
        old.forEach(SimulatedMachine::start);

        if (fromReplica) {
            offerFor8Seconds(clone.chain(), old);
            assertThat(old).noneMatch(SimulatedMachine::votes);
        } else {
            assertTheyStopAndSayWhy(old, "One is in the log of c2");
        }
        old.forEach(machine -> machine.member().restore());
        offerFor8Seconds(clone.chain(), old);

        cluster.awaitProgress(15_000);
        assertThat(a.member().restores())
                .hasSize(1)
                .doesNotContainAnyElementsOf(clone.chain().restores());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aRestoreThenKeepsTheFleetsUnrecordedCommitsToo(int foundingsSince) {
        Clone clone = rehearseARestore();
        found(foundingsSince, 0);
        cluster.run(200);
        cluster.archive.refusesRecords = true;
        cluster.run(5000);
        long served = cluster.leader().client().state;
        cluster.run(200);
        old.forEach(SimulatedMachine::crash);
        cluster.run(100);
        cluster.archive.refusesRecords = false;
        c.disk = clone.disk();
        List.of(a, c).forEach(SimulatedMachine::start);

        assertTheyStopAndSayWhy(List.of(a, c), "`tipfleet restore` keeps the log of c0");
        List.of(a, c).forEach(machine -> machine.member().restore());

        assertProgressFrom(served);
    }

    @Test
    void soItDoesWithNoRecordAtAll() {
        Clone clone = rehearseARestore();
        long served = cluster.leader().client().state;
        cluster.run(200);
        old.forEach(SimulatedMachine::crash);
        cluster.run(100);
        cluster.archive.deleteRecords();
        c.disk = clone.disk();
        old.forEach(SimulatedMachine::start);

        old.forEach(machine -> machine.member().restore());

        assertProgressFrom(served);
    }

    /** The founder would hear the same from two hosts of a lost site, beside one of the restored fleet. */
    @Test
    void butItIsRefusedIfTheFleetHasAlsoFoundedSinceTheRehearsal() {
        stopAtAnEarlierClonesLogWithNoRecord();

        old.forEach(machine -> machine.member().restore());

        assertTheyStopAndSayWhy(old, "cannot choose");
        assertThat(a.member().restores()).isEmpty();
    }

    @Test
    void emptyingTheClonesFolderKeepsTheFleetsCommitsThen() {
        long served = stopAtAnEarlierClonesLogWithNoRecord();

        c.crash();
        c.disk = new byte[0];
        c.start();

        assertProgressFrom(served);
    }

    /** Returns the fleet's last commit. */
    private long stopAtAnEarlierClonesLogWithNoRecord() {
        Clone clone = rehearseARestore();
        found(1, 0);
        long served = cluster.leader().client().state;
        cluster.run(200);
        old.forEach(SimulatedMachine::crash);
        cluster.run(100);
        cluster.archive.deleteRecords();
        c.disk = clone.disk();
        old.forEach(SimulatedMachine::start);
        assertTheyStopAndSayWhy(old, "one in the log of c2");
        return served;
    }

    /** Each of two restores has its seed on one disk, and has served nothing. */
    @Test
    void aRestoreThatWouldKeepNeitherHistoryIsRefused() {
        cluster.history.owesNothing = true;
        long state = cluster.leader().client().state;
        int generation = a.member().status().generationNumber();
        old.forEach(SimulatedMachine::crash);
        cluster.run(100);
        cluster.archive.deleteRecords();
        for (SimulatedMachine machine : List.of(a, b)) {
            int number = ++generation;
            MemoryLogFile file = new MemoryLogFile();
            assertThatNoException()
                    .isThrownBy(() -> DurableLog.open(file, () -> 0)
                            .seed(
                                    number,
                                    new Checkpoint(
                                            LogPosition.seedOf(number),
                                            CheckingListener.bytes(state, List.of((long) number)))));
            machine.disk = file.content;
            machine.start();
            machine.member().restore();
        }

        assertTheyStopAndSayWhy(List.of(a, b), "cannot choose");
    }

    @Test
    void inARestoreTheChainOfAClonesReplicaHidesNoneOfTheFleets() {
        Clone clone = rehearseARestore();
        Runnable putArchiveBack = cluster.archive.backUp();
        cluster.run(1000);
        CheckingListener last = cluster.leader().client();
        long served = last.state;
        ReplicaChain own =
                new ReplicaChain(last.leadingTerm(), last.applied(), last.restores, last.snapshot(), 0, "r1");
        old.forEach(SimulatedMachine::crash);
        cluster.run(100);
        putArchiveBack.run();
        old.forEach(machine -> machine.disk = new byte[0]);
        old.forEach(SimulatedMachine::start);

        old.forEach(machine -> machine.member().restore());
        for (int offer = 0; offer < 80; offer++) {
            old.forEach(machine -> List.of(clone.chain(), own).forEach(machine.member()::offer));
            cluster.run(100);
        }

        assertProgressFrom(served);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLaterChainOfAnEmptyReplicaHidesNothingThatAnotherHolds(boolean emptyFirst) {
        CheckingListener last = cluster.leader().client();
        ReplicaChain full =
                new ReplicaChain(last.leadingTerm(), last.applied(), last.restores, last.snapshot(), 7, "r1");
        cluster.run(1000);
        ReplicaChain empty =
                new ReplicaChain(last.leadingTerm(), last.applied(), last.restores, last.snapshot(), 0, "r1");
        List<ReplicaChain> offers = emptyFirst ? List.of(empty, full) : List.of(full, empty);
        old.forEach(SimulatedMachine::crash);
        cluster.run(100);
        old.forEach(machine -> machine.disk = new byte[0]);
        old.forEach(SimulatedMachine::start);

        old.forEach(machine -> machine.member().restore());
        for (int offer = 0; offer < 80; offer++) {
            old.forEach(machine -> offers.forEach(machine.member()::offer));
            cluster.run(100);
        }

        assertThat(cluster.archive.lastReplicasChains)
                .containsExactly(
                        new ReplicaChain(empty.term(), empty.version(), empty.restores(), empty.chain(), 7, "r1"));
    }

    /** An operator who restarts the only replica that knows better, or copies the archive again, must not set it off. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRefusedRestoreHasLapsedAtEveryNodeWhenTheCommandReportsIt(boolean withLogs) {
        cluster.archive.sealedLater = _ -> true;
        askForARestoreThatIsRefused(withLogs);
        cluster.run(15_000);
        assertThat(old)
                .allSatisfy(machine ->
                        assertThat(machine.member().obstacle().orElseThrow()).contains("lacks an entry"));

        cluster.archive.hasGap = false;
        a.crash();
        cluster.run(45_000);

        assertThat(List.of(b, c)).noneMatch(SimulatedMachine::votes);
        List.of(b, c).forEach(machine -> machine.member().restore());
        cluster.awaitProgress(15_000);
    }

    @Test
    void soHasOneThatFoundNoRecord() {
        cluster.run(200);
        old.forEach(SimulatedMachine::crash);
        cluster.run(100);
        Runnable copyTheRecords = cluster.archive.backUp();
        cluster.archive.deleteRecords();
        askForARestoreThatIsRefused(false);
        cluster.archive.hasGap = false;
        cluster.run(15_000);

        copyTheRecords.run();
        cluster.run(45_000);

        assertThat(old).noneMatch(SimulatedMachine::votes);
    }

    @Test
    void butItIsTriedAgainBeforeThenInCaseAReplicaWasLate() {
        askForARestoreThatIsRefused(false);
        cluster.await(
                "it is refused", 8000, () -> a.member().obstacle().orElse("").contains("lacks an entry"));

        cluster.archive.hasGap = false;

        cluster.awaitProgress(10_000);
    }

    private void askForARestoreThatIsRefused(boolean withLogs) {
        cluster.allowOldDisks();
        old.forEach(SimulatedMachine::crash);
        cluster.run(100);
        cluster.archive.hasGap = true;
        for (SimulatedMachine machine : old) {
            machine.disk = withLogs ? machine.disk : new byte[0];
            machine.start();
            machine.member().restore();
        }
    }

    @Test
    void underRightDatesTheLostDiskStopsNothing() {
        goBackWithTheArchive(0);

        assertKeptThroughARestartOf(old);
    }

    @Test
    void norDoesARecordThatLandedAfterTheClaimOfAGenerationThatLacksIt() {
        cluster.allowOldDisks();
        cluster.history.owesNothing = true;
        List<byte[]> disks = old.stream().map(machine -> machine.disk).toList();
        Checkpoint first = cluster.archive.newest();
        assertKeptThroughARestartOf(old);
        cluster.run(200);
        Checkpoint late = cluster.archive.newest();
        old.forEach(SimulatedMachine::crash);
        cluster.run(100);
        cluster.archive.deleteRecords();
        cluster.archive.land(first);
        cluster.archive.refusesRecords = true;
        old.forEach(machine -> machine.disk = disks.get(old.indexOf(machine)));
        old.forEach(SimulatedMachine::start);
        cluster.awaitProgress(7500);

        cluster.archive.land(late);

        assertKeptThroughARestartOf(old);
    }

    @Test
    void membersFromWhichAnOlderReleaseHasDroppedTheIdStillCount() {
        List<SimulatedMachine> restored = restoreOnNewHosts(0);
        SimulatedMachine leader = cluster.leader();
        List<SimulatedMachine> others =
                restored.stream().filter(machine -> !machine.equals(leader)).toList();
        others.forEach(machine -> machine.client().restores = List.of());
        // Long enough for each to take a snapshot.
        cluster.run(12_000);

        restored.forEach(SimulatedMachine::crash);
        others.forEach(SimulatedMachine::start);
        cluster.run(100);
        cluster.awaitProgress(7500);
        cluster.run(3000);

        assertThat(cluster.leader().client().restores).hasSize(1);
    }

    @Test
    void theStartNumbersOnALostDiskStopNoRestoredNode() {
        restoreABackupOnTwo(-1);

        c.start();
        cluster.run(10_000);

        assertThat(old).allMatch(SimulatedMachine::votes);
    }

    @Test
    void butARestoredNodeWhoseSeatHasMovedStopsAtOnce() {
        restoreABackupOnTwo(0);
        long higher = a.member().startNumbers().of(a.name()) + 1;

        a.member().ownSeatMoved();
        a.member().learn(StartNumbers.NONE.with(a.name(), higher));
        cluster.run(10);

        assertThat(a.client().replaced).isTrue();
    }

    /** The peers find a new process under its host name, so all that it gets from them is their greeting. */
    @Test
    void soDoesOneThatWasReplacedByMovingItsHostName() {
        restoreABackupOnTwo(0);
        c.disk = new byte[0];
        c.start();
        cluster.await("the third runs", 3000, c::votes);
        SimulatedMachine successor = cluster.addTwinOf(a);
        cluster.isolate(a);
        successor.start();
        cluster.await("its successor runs", 5000, successor::votes);

        for (int greeting = 0; greeting < 50; greeting++) {
            a.member().learn(b.member().startNumbers());
            cluster.run(200);
            assertThat(a.votes() || a.client().caughtUp)
                    .as("it votes or answers polls")
                    .isFalse();
        }

        assertThat(successor.votes()).isTrue();
        a.member().succeededBy(b.member().startNumbers().of(a.name()));
        cluster.run(10);
        assertThat(a.client().replaced).isTrue();
    }

    @Test
    void aSeedThatTheArchiveHasSealedPastWaitsForARestore() {
        cluster.archive.sealedLater = _ -> true;
        old.forEach(SimulatedMachine::crash);
        old.forEach(SimulatedMachine::start);
        cluster.run(20_000);
        assertThat(old).noneMatch(SimulatedMachine::votes);
        assertThat(a.member().obstacle().orElseThrow()).contains("sealed later");

        old.forEach(machine -> machine.member().restore());

        cluster.awaitProgress(10_000);
    }

    @Test
    void suchARestoreAsksEvenTheReplicasThatAreLevelWithTheLogsWhatTheyHold() {
        old.forEach(SimulatedMachine::crash);
        old.forEach(SimulatedMachine::start);
        cluster.await("the founder asks the replicas", 3000, () -> a.client().wantsChainsAfterTerm > 0);
        cluster.run(1500);

        a.member().restore();

        cluster.await("it asks for any chain", 500, () -> a.client().wantsChainsAfterTerm == 0);
        assertThat(cluster.await("it runs", 3000, a::votes)).isGreaterThan(1900);
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record Clone(byte[] disk, ReplicaChain chain) {}

    private Clone rehearseARestore() {
        return runAClone(clones -> restore(clones, 0));
    }

    private Clone declareAClone() {
        return runAClone(RestoresTest::restoreAsClone);
    }

    private static void restoreAsClone(List<SimulatedMachine> machines) {
        machines.forEach(SimulatedMachine::start);
        machines.forEach(machine -> machine.member().restoreAsClone());
    }

    private Clone cloneEveryDisk() {
        return runAClone(clones -> {
            clones.forEach(machine -> machine.disk = old.get(clones.indexOf(machine)).disk);
            clones.forEach(SimulatedMachine::start);
        });
    }

    /** A clone is started on its own copy of the archive and shut down, while the fleet runs on with no founding. */
    private Clone runAClone(Consumer<List<SimulatedMachine>> start) {
        cluster.allowOldDisks();
        cluster.history.hasRivals = true;
        cluster.history.owesNothing = true;
        List<SimulatedMachine> clones = old.stream().map(cluster::addTwinOf).toList();
        clones.forEach(machine -> machine.ownArchive().land(cluster.archive.newest()));
        cluster.drop = (from, to, message) -> old.contains(from) != old.contains(to);
        start.accept(clones);
        cluster.await("the clone runs", 5000, () -> clones.stream().allMatch(SimulatedMachine::holdsALeadersLog));
        cluster.run(500);
        CheckingListener last = clones.stream()
                .map(SimulatedMachine::client)
                .filter(CheckingListener::leads)
                .findFirst()
                .orElseThrow();
        ReplicaChain chain =
                new ReplicaChain(last.leadingTerm(), last.applied(), last.restores, last.snapshot(), 0, "r1");
        clones.forEach(SimulatedMachine::crash);
        cluster.run(500);
        return new Clone(clones.getLast().disk, chain);
    }

    /** A commit of the live generation, and a disk of the higher one that ran before it. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Overtaken(long served, byte[] laterDisk) {}

    /** Every disk goes back, and the date is behind. The archive is still away at the end. */
    private Overtaken foundWithoutTheArchiveBelowAnEarlierGeneration(boolean whichHasRecords) {
        cluster.allowOldDisks();
        cluster.history.hasRivals = true;
        cluster.history.owesNothing = true;
        List<byte[]> disks = old.stream().map(machine -> machine.disk).toList();
        cluster.archive.refusesRecords = !whichHasRecords;
        found(1, 7);
        cluster.run(500);
        int higher = Terms.generation(cluster.leader().client().leadingTerm());
        old.forEach(SimulatedMachine::crash);
        cluster.run(100);
        byte[] laterDisk = c.disk;

        cluster.archive.away = true;
        cluster.archive.refusesRecords = false;
        old.forEach(machine -> machine.disk = disks.get(old.indexOf(machine)));
        old.forEach(machine -> machine.calendarOffsetNanos = TimeUnit.DAYS.toNanos(-1));
        old.forEach(SimulatedMachine::start);
        cluster.awaitProgress(15_000);
        long served = cluster.leader().client().state;
        assertThat(Terms.generation(cluster.leader().client().leadingTerm())).isLessThan(higher);
        cluster.run(1000);
        assertThat(old).allMatch(machine -> cluster.history.contains(machine.client().state, served));
        return new Overtaken(served, laterDisk);
    }

    private void found(int foundings, int hoursApart) {
        for (int founding = 0; founding < foundings; founding++) {
            old.forEach(SimulatedMachine::crash);
            old.forEach(machine -> machine.calendarOffsetNanos += TimeUnit.HOURS.toNanos(hoursApart));
            old.forEach(SimulatedMachine::start);
            cluster.awaitProgress(5000);
        }
    }

    /** What each side has committed. */
    private record Rivals(long restored, long old) {}

    /** The restored hosts are paused meanwhile, or their leader would write its record again. */
    private Runnable unnoticed(Runnable putArchiveBack) {
        return () -> {
            cluster.machines.forEach(machine -> machine.pause(millis(6000)));
            putArchiveBack.run();
        };
    }

    /** The old hosts run for a second while the ledger is quiet. The restored leader then finds their claim. */
    private Rivals bootOldHostsAfter(Runnable fault) {
        cluster.history.owesNothing = true;
        CheckingListener leader = cluster.leader().client();
        leader.quiet = true;
        cluster.run(200);
        fault.run();
        old.forEach(SimulatedMachine::start);
        cluster.await("the old hosts run", 5000, a::votes);
        cluster.run(1000);
        old.forEach(SimulatedMachine::crash);
        cluster.run(100);
        Rivals rivals = new Rivals(
                leader.state, CheckingListener.number(cluster.archive.newest().state()));
        leader.quiet = false;
        cluster.await(
                "the restored hosts stop", 7000, () -> cluster.machines.stream().noneMatch(SimulatedMachine::votes));
        return rivals;
    }

    private ReplicaChain goBackWithTheArchive(long dateErrorDays) {
        return goBackWithTheArchive(dateErrorDays, 3);
    }

    /** Two nodes found by themselves, on an old disk and an empty one. Returns the chain that a replica had before. */
    private ReplicaChain goBackWithTheArchive(long dateErrorDays, int lostFoundings) {
        byte[] snapshot = a.disk;
        cluster.history.owesNothing = true;
        ReplicaChain lost = loseAHistory(dateErrorDays != 0, lostFoundings);
        a.disk = snapshot;
        b.disk = new byte[0];
        for (SimulatedMachine machine : List.of(a, b)) {
            machine.calendarOffsetNanos = TimeUnit.DAYS.toNanos(dateErrorDays);
            machine.start();
        }
        cluster.awaitProgress(7500);
        cluster.run(1000);
        return lost;
    }

    private void offerFor8Seconds(ReplicaChain chain, List<SimulatedMachine> machines) {
        for (int offer = 0; offer < 80; offer++) {
            machines.forEach(machine -> machine.member().offer(chain));
            cluster.run(100);
        }
    }

    private void assertTheyStopAndSayWhy(List<SimulatedMachine> machines, String detail) {
        cluster.run(16_000);
        assertThat(machines).noneMatch(SimulatedMachine::votes);
        assertThat(machines)
                .anySatisfy(machine ->
                        assertThat(machine.member().obstacle().orElseThrow()).contains("two histories", detail));
    }

    private void assertProgressFrom(long committed) {
        cluster.run(100);
        cluster.awaitProgress(10_000);
        assertThat(cluster.history.contains(cluster.leader().client().state, committed))
                .isTrue();
    }

    private List<SimulatedMachine> restoreOnNewHosts(long dateErrorDays) {
        cluster.allowOldDisks();
        cluster.history.hasRivals = true;
        List<SimulatedMachine> restored = old.stream().map(cluster::addTwinOf).toList();
        cluster.drop = (from, to, message) -> old.contains(from) != old.contains(to);
        old.forEach(SimulatedMachine::crash);
        cluster.run(10_000);
        restore(restored, dateErrorDays);
        return restored;
    }

    private void restoreBesideRunningHosts() {
        cluster.allowOldDisks();
        cluster.history.hasRivals = true;
        old.forEach(machine -> machine.client().quiet = true);
        List<SimulatedMachine> restored = old.stream().map(cluster::addTwinOf).toList();
        cluster.drop = (from, to, message) -> old.contains(from) != old.contains(to);
        restored.forEach(SimulatedMachine::start);
        restored.forEach(machine -> machine.member().restore());
        cluster.await("the new hosts run", 7500, restored.getFirst()::votes);
        cluster.awaitProgress(2000);
    }

    /** The third host stays down with its disk. Returns the chain that a replica had last. */
    private ReplicaChain restoreABackupOnTwo(long dateErrorDays) {
        ReplicaChain chain = loseAHistory(dateErrorDays != 0, 3);
        restore(List.of(a, b), dateErrorDays);
        return chain;
    }

    /** Founds so many generations, stops every host, and puts back a copy of the archive from before. */
    private ReplicaChain loseAHistory(boolean datesJump, int foundings) {
        cluster.allowOldDisks();
        cluster.history.hasRivals = datesJump;
        Runnable putArchiveBack = cluster.archive.backUp();
        cluster.run(100);
        // Further than any restore leaps.
        found(foundings, datesJump ? 7 : 0);
        CheckingListener last = cluster.leader().client();
        ReplicaChain chain =
                new ReplicaChain(last.leadingTerm(), last.applied(), last.restores, last.snapshot(), 0, "r1");
        old.forEach(SimulatedMachine::crash);
        cluster.run(100);
        putArchiveBack.run();
        cluster.history.forgiveAll();
        return chain;
    }

    private void restore(List<SimulatedMachine> machines, long dateErrorDays) {
        for (SimulatedMachine machine : machines) {
            machine.disk = new byte[0];
            machine.calendarOffsetNanos = TimeUnit.DAYS.toNanos(dateErrorDays);
            machine.start();
            machine.member().restore();
        }
        cluster.awaitProgress(7500);
        cluster.run(1000);
    }

    private void assertKeptThroughARestartOf(List<SimulatedMachine> machines) {
        long committed = cluster.leader().client().state;
        machines.forEach(SimulatedMachine::crash);
        machines.forEach(SimulatedMachine::start);
        assertProgressFrom(committed);
    }
}
