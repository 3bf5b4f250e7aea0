package tipfleet.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tipfleet.testing.KnownIssue;

/** What no rule of recovery can give. The journal has the argument for each. */
class RecoveryLimitsTest {
    private final SimulatedCluster cluster = SimulatedCluster.started(3, 1);

    @Test
    void commitsSurviveEveryDiskAndTheArchiveGoingBackTogether() {
        List<byte[]> disks =
                cluster.machines.stream().map(machine -> machine.disk).toList();
        Runnable putArchiveBack = cluster.archive.backUp();
        cluster.run(1000);
        long committed = cluster.leader().client().state;
        cluster.machines.forEach(SimulatedMachine::crash);
        cluster.run(100);

        putArchiveBack.run();
        cluster.history.forgiveAll();
        for (int i = 0; i < disks.size(); i++) {
            cluster.machines.get(i).disk = disks.get(i);
            cluster.machines.get(i).start();
        }
        cluster.awaitProgress(5000);

        long now = cluster.leader().client().state;
        KnownIssue.shows(
                () -> assertThat(cluster.history.contains(now, committed)).isTrue());
    }

    @Test
    void twoIntactDisksOfThreeRecoverWhileTheArchiveIsAway() {
        cluster.archive.away = true;
        cluster.machines.getFirst().crash();
        cluster.machines.getLast().crash();
        cluster.machines.getLast().start();

        cluster.run(60_000);

        KnownIssue.shows(() -> assertThat(cluster.findLeader()).isPresent());
    }

    @Test
    void theFarSideStopsWhenALiveNodeIsReplacedByForce() {
        SimulatedMachine near = cluster.followers().getFirst();
        SimulatedMachine farLeader = cluster.leader();
        List<SimulatedMachine> far = List.of(farLeader, cluster.followers().getLast());
        SimulatedMachine replacement = cluster.addTwinOf(far.getLast());
        far.forEach(machine -> machine.client().quiet = true);
        cluster.allowOldDisks();
        cluster.history.hasRivals = true;
        cluster.drop = (from, to, message) -> far.contains(from) != far.contains(to);

        replacement.start();
        cluster.await(
                "the near side leads",
                10_000,
                () -> near.client().leads() || replacement.client().leads());
        cluster.run(10_000);

        KnownIssue.shows(() -> assertThat(farLeader.client().leads()).isFalse());
    }
}
