package tipfleet.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.coordinator.raft.SimulatedCluster.millis;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import tipfleet.testing.KnownIssue;

/** Generations that no founding has stopped, and ones that a restore has forgotten. */
class RivalsTest {
    private final SimulatedCluster cluster = SimulatedCluster.started(3, 1);
    private final SimulatedMachine a = cluster.machines.get(0);
    private final SimulatedMachine b = cluster.machines.get(1);
    private final SimulatedMachine c = cluster.machines.get(2);

    @Test
    void oldHostsThatFoundAGenerationAndVanishCostNoRecordedCommit() {
        cluster.allowOldDisks();
        cluster.history.hasRivals = true;
        List<SimulatedMachine> live = List.of(a, b, c);
        List<SimulatedMachine> old = List.of(cluster.addTwinOf(b), cluster.addTwinOf(c));
        old.getFirst().disk = b.disk;
        old.getLast().disk = c.disk;
        cluster.drop = (from, to, message) -> live.contains(from) != live.contains(to);
        // As if the ledger were quiet, so that the live leader has nothing to record.
        live.forEach(machine -> machine.pause(millis(5000)));
        old.forEach(SimulatedMachine::start);
        cluster.awaitProgress(4000);
        cluster.run(500);
        old.forEach(SimulatedMachine::crash);
        int rival = cluster.history.frontier().getKey();
        cluster.run(8000);
        assertThat(live).allMatch(machine -> machine.member().status().generationNumber() > rival);

        live.forEach(SimulatedMachine::crash);
        live.forEach(SimulatedMachine::start);
        cluster.awaitProgress(5000);
    }

    @Test
    void oldHostsThatFoundWithoutTheArchiveNeverOutrankTheRestoredFleet() {
        cluster.allowOldDisks();
        cluster.history.hasRivals = true;
        List<SimulatedMachine> old = List.of(a, b, c);
        List<SimulatedMachine> restored = old.stream().map(cluster::addTwinOf).toList();
        cluster.drop = (from, to, message) -> old.contains(from) != old.contains(to);
        old.forEach(SimulatedMachine::crash);
        cluster.run(10_000);
        restored.forEach(SimulatedMachine::start);
        restored.getFirst().member().restore();
        cluster.awaitProgress(7500);
        cluster.run(1000);
        long served = restored.getFirst().client().state;

        cluster.archive.away = true;
        old.forEach(SimulatedMachine::start);
        cluster.await("the old hosts run", 15_000, a::votes);
        cluster.run(1000);
        cluster.archive.away = false;
        cluster.run(1000);
        cluster.machines.forEach(SimulatedMachine::crash);
        restored.forEach(SimulatedMachine::start);
        cluster.run(100);
        cluster.awaitProgress(10_000);

        assertThat(cluster.history.contains(cluster.leader().client().state, served))
                .isTrue();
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
    void aDiskOfAHistoryThatARestoreGaveUpNeverOutranksTheRestoredFleet() {
        assertThat(restoredFleetOutlivesALostDisk(0)).isTrue();
    }

    @Test
    void norDoesItIfTheRestoringNodesDateIsBehind() {
        cluster.history.owesNothing = true;
        cluster.history.hasRivals = true;
        boolean kept = restoredFleetOutlivesALostDisk(-TimeUnit.DAYS.toNanos(1));

        KnownIssue.shows(() -> assertThat(kept).isTrue());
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

    private boolean restoredFleetOutlivesALostDisk(long dateErrorNanos) {
        cluster.allowOldDisks();
        Runnable putArchiveBack = cluster.archive.backUp();
        for (int founding = 0; founding < 3; founding++) {
            cluster.machines.forEach(SimulatedMachine::crash);
            cluster.machines.forEach(SimulatedMachine::start);
            cluster.awaitProgress(5000);
        }
        cluster.machines.forEach(SimulatedMachine::crash);
        cluster.run(100);
        putArchiveBack.run();
        cluster.history.forgiveAll();
        for (SimulatedMachine machine : List.of(a, b)) {
            machine.disk = new byte[0];
            machine.calendarOffsetNanos = dateErrorNanos;
            machine.start();
            machine.member().restore();
        }
        cluster.awaitProgress(7500);
        cluster.run(1000);
        long served = a.client().state;

        b.crash();
        b.start();
        c.start();
        cluster.run(100);
        cluster.awaitProgress(7500);

        return cluster.history.contains(cluster.leader().client().state, served);
    }
}
