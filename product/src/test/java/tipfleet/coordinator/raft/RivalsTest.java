package tipfleet.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.coordinator.raft.SimulatedCluster.millis;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.testing.KnownIssue;

/** Generations that no founding has stopped. */
class RivalsTest {
    private final SimulatedCluster cluster = SimulatedCluster.started(3, 1);
    private final SimulatedMachine a = cluster.machines.get(0);
    private final SimulatedMachine b = cluster.machines.get(1);
    private final SimulatedMachine c = cluster.machines.get(2);

    @Test
    void oldHostsThatFoundAGenerationAndVanishCostNoRecordedCommit() {
        List<SimulatedMachine> live = List.of(a, b, c);
        List<SimulatedMachine> old = copyTwoHostsBeyondACut();
        // As if the ledger were quiet, so that the live leader has nothing to record.
        live.forEach(machine -> machine.pause(millis(5000)));
        foundAndVanish(old);
        int rival = cluster.history.frontier().getKey();
        cluster.run(8000);
        assertThat(live).allMatch(machine -> machine.member().status().generationNumber() > rival);

        live.forEach(SimulatedMachine::crash);
        live.forEach(SimulatedMachine::start);
        cluster.awaitProgress(5000);
    }

    /** A tip that is on every node's disk is served without waiting for its record. */
    @Test
    void norDoTheyCostOneThatEveryNodeHasWhileItsRecordIsLate() {
        List<SimulatedMachine> live = List.of(a, b, c);
        List<SimulatedMachine> old = copyTwoHostsBeyondACut();
        long served = serveWithoutTheArchive();

        foundAndVanish(old);
        cluster.run(8000);

        assertThat(live)
                .noneMatch(SimulatedMachine::votes)
                .anyMatch(machine -> machine.member().obstacle().orElseThrow().contains("two histories"));
        live.forEach(SimulatedMachine::crash);
        live.forEach(SimulatedMachine::start);
        cluster.run(8000);
        assertThat(live).noneMatch(SimulatedMachine::votes);

        cluster.archive.deleteRecords();
        cluster.history.owesNothing = true;
        cluster.awaitProgress(10_000);
        assertThat(cluster.history.contains(cluster.leader().client().state, served))
                .isTrue();
    }

    @Test
    void ifTheyHaveChosenNoTipTheFleetGoesOnByItself() {
        cluster.history.hasRivals = true;
        cluster.archive.refusesRecords = true;
        cluster.run(400);
        long served = cluster.leader().client().state;
        int rival = a.member().status().generationNumber() + 1;

        var _ = cluster.archive.writeClaim(new Generation(rival, 1));
        cluster.archive.land(new Checkpoint(
                new LogPosition(rival, 2, 2), cluster.archive.newest().state()));
        cluster.run(100);
        cluster.archive.refusesRecords = false;
        cluster.run(8000);

        assertThat(cluster.archive.newestPosition().generation()).isGreaterThan(rival);
        assertThat(cluster.machines)
                .allMatch(machine -> machine.votes() && cluster.history.contains(machine.client().state, served));
    }

    @Test
    void ifTheyStayOneReplicaThatAnswersThemIsEnoughToKeepThatTip() {
        List<SimulatedMachine> copies = copyTwoHostsBeyondACut();
        long served = serveWithoutTheArchive();
        CheckingListener leader = cluster.leader().client();
        ReplicaChain chain =
                new ReplicaChain(leader.leadingTerm(), leader.applied(), leader.restores, leader.snapshot(), 0, "r1");

        takeOver(copies, () -> copies.forEach(copy -> copy.member().offer(chain)));

        assertThat(cluster.history.contains(cluster.leader().client().state, served))
                .isTrue();
    }

    /** Their disks and the archive are as if the fleet had lost power when the copies were made, and then they would have to serve. */
    @Test
    void soDoTheyKeepItIfNobodyWhoKnowsItAnswers() {
        List<SimulatedMachine> copies = copyTwoHostsBeyondACut();
        long served = serveWithoutTheArchive();

        takeOver(copies, () -> {});

        long now = cluster.leader().client().state;
        KnownIssue.shows(() -> assertThat(cluster.history.contains(now, served)).isTrue());
    }

    /** The live nodes are paused at the end, so that the copies reach the archive first. */
    private long serveWithoutTheArchive() {
        cluster.archive.refusesRecords = true;
        cluster.run(200);
        long served = cluster.leader().client().state;
        cluster.run(200);
        assertThat(List.of(a, b, c)).allMatch(machine -> cluster.history.contains(machine.client().state, served));
        List.of(a, b, c).forEach(machine -> machine.pause(millis(5000)));
        cluster.archive.refusesRecords = false;
        return served;
    }

    /** The copies found a generation, and then the cut heals. */
    private void takeOver(List<SimulatedMachine> copies, Runnable meanwhile) {
        copies.forEach(SimulatedMachine::start);
        cluster.await("the copies run", 4500, () -> {
            meanwhile.run();
            return copies.stream().allMatch(SimulatedMachine::holdsALeadersLog);
        });
        cluster.drop = (from, to, message) -> false;
        cluster.run(8000);
        assertThat(List.of(b, c)).allMatch(machine -> machine.client().replaced);
    }

    private void foundAndVanish(List<SimulatedMachine> old) {
        old.forEach(SimulatedMachine::start);
        cluster.awaitProgress(4000);
        cluster.run(500);
        old.forEach(SimulatedMachine::crash);
    }

    /** The copies are off. */
    private List<SimulatedMachine> copyTwoHostsBeyondACut() {
        cluster.allowOldDisks();
        cluster.history.hasRivals = true;
        List<SimulatedMachine> old = List.of(cluster.addTwinOf(b), cluster.addTwinOf(c));
        old.getFirst().disk = b.disk;
        old.getLast().disk = c.disk;
        cluster.drop = (from, to, message) -> old.contains(from) != old.contains(to);
        return old;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oldHostsThatWereSwappedByTheSettingsAloneCostNoCommitAndNoFounding(boolean archiveAwayAtFirst) {
        List<SimulatedMachine> old = swapEveryHostByTheSettings();
        CheckingListener leader = cluster.leader().client();
        long term = leader.leadingTerm();
        leader.quiet = true;
        cluster.run(200);
        long accepted = leader.state;
        cluster.history.owesNothing = true;

        cluster.archive.away = archiveAwayAtFirst;
        old.forEach(SimulatedMachine::start);
        cluster.run(15_000);
        cluster.archive.away = false;
        cluster.run(8000);

        assertThat(old).noneMatch(SimulatedMachine::votes);
        assertThat(old).anyMatch(host -> host.member().obstacle().orElseThrow().contains("at other addresses"));
        leader.quiet = false;
        cluster.run(3000);
        assertThat(leader.leadingTerm()).isEqualTo(term);
        assertThat(cluster.history.contains(leader.state, accepted)).isTrue();
    }

    @Test
    void aRestoreBringsTheFleetBackToSuchHosts() {
        List<SimulatedMachine> old = swapEveryHostByTheSettings();
        List.of(a, b, c).forEach(SimulatedMachine::crash);
        long recorded = CheckingListener.number(cluster.archive.newest().state());
        old.forEach(SimulatedMachine::start);

        old.forEach(host -> host.member().restore());

        cluster.awaitProgress(7500);
        assertThat(cluster.history.contains(cluster.leader().client().state, recorded))
                .isTrue();
    }

    /** The fleet goes on at other addresses, with copies of its folders. Returns the hosts that it has left, which are off. */
    private List<SimulatedMachine> swapEveryHostByTheSettings() {
        cluster.allowOldDisks();
        cluster.history.hasRivals = true;
        List<SimulatedMachine> live = List.of(a, b, c);
        List<SimulatedMachine> old = live.stream().map(cluster::addTwinOf).toList();
        cluster.drop = (from, to, message) -> live.contains(from) != live.contains(to);
        for (SimulatedMachine machine : live) {
            machine.crash();
            old.get(live.indexOf(machine)).disk = machine.disk;
            machine.domain = "elsewhere.example";
            machine.start();
        }
        cluster.awaitProgress(5000);
        cluster.run(500);
        return old;
    }

    @Test
    void theFarSideOfAWrongForceStopsWithinASecond() {
        List<SimulatedMachine> far =
                List.of(cluster.leader(), cluster.followers().getLast());
        startATwinBeyondACutFrom(far);

        cluster.await("the far side stops", 1100, () -> far.stream().noneMatch(machine -> machine.client().caughtUp));
        assertThat(far).noneMatch(machine -> machine.client().leads());
    }

    @Test
    void withNoMoveTheSideOfTheOlderProcessRefusesAndSaysWhyUntilTheOtherHasBeenSilentForAMinute() {
        List<SimulatedMachine> far =
                List.of(cluster.leader(), cluster.followers().getLast());
        startATwinBeyondACutFrom(far);

        cluster.run(10_000);

        assertThat(far)
                .noneMatch(SimulatedMachine::votes)
                .anyMatch(machine -> machine.member()
                        .obstacle()
                        .orElseThrow()
                        .contains(
                                "a later process with the name " + far.getLast().name()));
        long foundings = cluster.archive.foundings();
        cluster.run(90_000);
        assertThat(cluster.archive.foundings()).isEqualTo(foundings);

        cluster.machines.stream().filter(machine -> !far.contains(machine)).forEach(SimulatedMachine::crash);
        cluster.await("that side leads", 70_000, () -> cluster.findLeader().isPresent());
    }

    @Test
    void whenThatCutHealsTheOlderProcessStopsAndItsPeerRejoins() {
        List<SimulatedMachine> far =
                List.of(cluster.leader(), cluster.followers().getLast());
        startATwinBeyondACutFrom(far);
        cluster.run(10_000);

        cluster.drop = (from, to, message) -> false;

        cluster.await(
                "they have", 2000, () -> far.getFirst().votes() && far.getLast().client().replaced);
    }

    @Test
    void withNoMoveOneSideGoesOnByItself() {
        startATwinBeyondACutFrom(List.of(cluster.leader(), cluster.followers().getLast()));
        cluster.run(10_000);

        List<Boolean> led = new ArrayList<>();
        for (int second = 0; second < 20; second++) {
            cluster.run(1000);
            led.add(cluster.findLeader().isPresent());
        }

        assertThat(led).as("a leader, each second").containsOnly(true);
    }

    /** Returns once the near side has stored a record. No block reaches the far side. */
    private void startATwinBeyondACutFrom(List<SimulatedMachine> far) {
        SimulatedMachine twin = cluster.addTwinOf(far.getLast());
        far.forEach(machine -> machine.client().quiet = true);
        cluster.allowOldDisks();
        cluster.history.hasRivals = true;
        cluster.drop = (from, to, message) -> far.contains(from) != far.contains(to);
        twin.start();
        int before = cluster.archive.newestPosition().generation();
        cluster.await(
                "the near side records",
                10_000,
                () -> cluster.archive.newestPosition().generation() > before);
    }

    @Test
    void aClaimThatNoMajorityAnswersStaysOutOfTheArchive() {
        cluster.drop = (from, to, message) -> message instanceof PeerMessage.Stopped;
        cluster.machines.forEach(SimulatedMachine::crash);
        cluster.machines.forEach(SimulatedMachine::start);
        cluster.run(10_000);

        assertThat(cluster.archive.foundings()).isEqualTo(1);
    }

    @Test
    void replacedHostsThatFoundWithoutTheArchiveWriteNoRecordOnceTheyLearnOfTheMoves() {
        cluster.archive.away = true;
        cluster.machines.forEach(SimulatedMachine::crash);
        cluster.machines.forEach(SimulatedMachine::start);
        cluster.run(100);
        cluster.awaitProgress(15_000);
        LogPosition recorded = cluster.archive.newestPosition();

        // The first call that reaches the archive teaches the moves, and the hosts then ignore each other.
        cluster.drop = (from, to, message) -> true;
        cluster.run(2);
        cluster.machines.forEach(machine -> machine.member().seatMoved());
        cluster.archive.away = false;
        cluster.run(3000);

        assertThat(cluster.archive.newestPosition()).isEqualTo(recorded);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, -10_000})
    void disksThatGoBackNeverUseAGenerationsNumberAgain(long dateErrorDays) {
        cluster.history.owesNothing = true;
        cluster.history.hasRivals = true;
        cluster.archive.away = true;
        List<byte[]> disks =
                cluster.machines.stream().map(machine -> machine.disk).toList();
        Set<Integer> numbers = new HashSet<>();
        for (int founding = 0; founding < 2; founding++) {
            cluster.machines.forEach(SimulatedMachine::crash);
            cluster.run(100);
            for (SimulatedMachine machine : cluster.machines) {
                machine.disk = disks.get(cluster.machines.indexOf(machine));
                machine.calendarOffsetNanos = TimeUnit.DAYS.toNanos(dateErrorDays);
                machine.start();
            }
            cluster.awaitProgress(15_000);
            numbers.add(cluster.leader().member().status().generationNumber());
        }

        assertThat(numbers).hasSize(2);
    }

    @Test
    void aNumberFromAStartUnderAWrongDateStopsNoLaterProcess() {
        cluster.allowOldDisks();
        List.of(a, b).forEach(SimulatedMachine::crash);
        a.calendarOffsetNanos = TimeUnit.HOURS.toNanos(1);
        a.start();
        cluster.run(100);
        cluster.awaitProgress(7500);
        List.of(a, c).forEach(SimulatedMachine::crash);
        cluster.run(100);
        a.disk = new byte[0];
        a.calendarOffsetNanos = 0;
        List.of(a, b).forEach(SimulatedMachine::start);
        cluster.awaitProgress(10_000);

        c.start();
        cluster.run(10_000);

        assertThat(cluster.machines).allMatch(SimulatedMachine::votes);
    }

    @Test
    void theProcessThatWasGivenTheSeatOutlivesALaterStartOfTheOldHost() {
        c.holdsMovedSeat = true;
        SimulatedMachine oldHost = cluster.addTwinOf(c);
        oldHost.start();
        cluster.run(50);
        oldHost.crash();

        cluster.run(3000);

        assertThat(c.client().replaced).isFalse();
        assertThat(c.votes()).isTrue();
    }
}
