package tipfleet.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.coordinator.raft.SimulatedCluster.millis;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.StartNumbers;
import tipfleet.protocol.Terms;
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
    void norDoTheyFoundFromTheRecordOfAnArchiveThatTakesNoWrites() {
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

        Rivals rivals = bootOldHostsAfter(putArchiveBack);
        long claims = cluster.archive.foundings();

        assertTheyStopAndSayWhy(restored, "`tipfleet restore` keeps the archive's record");
        assertThat(cluster.archive.foundings())
                .as("claims, each of which would end the old hosts' generation")
                .isEqualTo(claims);
        cluster.archive.deleteRecords();
        assertProgressFrom(rivals.restored());
    }

    @Test
    void aRestoreThenKeepsWhatTheOldHostsRecorded() {
        Runnable putArchiveBack = cluster.archive.backUp();
        List<SimulatedMachine> restored = restoreOnNewHosts(0);
        Rivals rivals = bootOldHostsAfter(putArchiveBack);

        restored.forEach(machine -> machine.member().restore());

        assertProgressFrom(rivals.old());
    }

    @Test
    void oneRestoredLogIsEnoughToStopSuchAFounding() {
        Runnable putArchiveBack = cluster.archive.backUp();
        List<SimulatedMachine> restored = restoreOnNewHosts(0);
        bootOldHostsAfter(putArchiveBack);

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
        long served = a.client().state;

        old.forEach(SimulatedMachine::crash);
        old.forEach(SimulatedMachine::start);

        assertTheyStopAndSayWhy(old, "One is in the log of c2");
        old.forEach(machine -> machine.member().restore());
        assertProgressFrom(served);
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
    void aLostHistoryOf64FoundingsStillStopsIt() {
        goBackWithTheArchive(-1, 64);

        old.forEach(SimulatedMachine::crash);
        old.forEach(SimulatedMachine::start);

        assertTheyStopAndSayWhy(old, "One is in the log of c2");
    }

    @Test
    void theDiskOfALostHistoryOfOver64FoundingsErasesNoCommit() {
        goBackWithTheArchive(-1, 65);
        long served = a.client().state;
        assertKeptThroughARestartOf(List.of(a, b));

        old.forEach(SimulatedMachine::crash);
        old.forEach(SimulatedMachine::start);
        cluster.run(8000);

        KnownIssue.shows(() -> assertNoLeaderLacks(served));
    }

    /** The later generation records nothing, so only the disk has its history. */
    @Test
    void aLaterDiskErasesNoCommitOfAGenerationFoundedWithoutTheArchiveUnderADateThatIsBehind() {
        cluster.allowOldDisks();
        cluster.history.hasRivals = true;
        cluster.history.owesNothing = true;
        List<byte[]> disks = old.stream().map(machine -> machine.disk).toList();
        cluster.archive.refusesRecords = true;
        old.forEach(SimulatedMachine::crash);
        old.forEach(machine -> machine.calendarOffsetNanos = TimeUnit.HOURS.toNanos(7));
        old.forEach(SimulatedMachine::start);
        cluster.awaitProgress(7500);
        cluster.run(500);
        int later = Terms.generation(cluster.leader().client().leadingTerm());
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
        int live = Terms.generation(cluster.leader().client().leadingTerm());
        assertThat(live).isLessThan(later);
        cluster.run(1000);
        assertThat(old).allMatch(machine -> cluster.history.contains(machine.client().state, served));
        cluster.archive.away = false;
        cluster.await(
                "its claim and record are stored",
                1000,
                () -> cluster.archive.newestPosition().generation() == live);

        old.forEach(SimulatedMachine::crash);
        cluster.run(100);
        c.disk = laterDisk;
        old.forEach(SimulatedMachine::start);
        cluster.run(8000);

        KnownIssue.shows(() -> assertNoLeaderLacks(served));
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

    /** What each side has committed. */
    private record Rivals(long restored, long old) {}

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
        cluster.run(200);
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

    /** A fleet that stops for an operator has no leader, and has lost nothing. */
    private void assertNoLeaderLacks(long served) {
        cluster.findLeader()
                .ifPresent(leader -> assertThat(cluster.history.contains(leader.client().state, served))
                        .as("the leader has the served commit")
                        .isTrue());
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
        for (int founding = 0; founding < foundings; founding++) {
            old.forEach(SimulatedMachine::crash);
            // Further than any restore leaps.
            old.forEach(machine -> machine.calendarOffsetNanos += TimeUnit.HOURS.toNanos(datesJump ? 7 : 0));
            old.forEach(SimulatedMachine::start);
            cluster.awaitProgress(5000);
        }
        CheckingListener last = cluster.leader().client();
        ReplicaChain chain = new ReplicaChain(last.leadingTerm(), last.applied(), last.restores, last.snapshot());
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
