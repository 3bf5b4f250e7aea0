package tipfleet.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tipfleet.testing.KnownIssue;

/** What recovery does not give. The journal has the argument for each. */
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
    void twoIntactDisksOfThreeWaitForTheArchive() {
        cluster.archive.away = true;
        cluster.machines.getFirst().crash();
        cluster.machines.getLast().crash();
        cluster.machines.getLast().start();

        cluster.run(60_000);
        assertThat(cluster.findLeader()).isEmpty();

        cluster.archive.away = false;
        cluster.awaitProgress(10_000);
    }

    /** A call here stands for three requests of 0.4 s. With a node down, the next tip needs the new leader's first record and its own. */
    @Test
    void onASlowArchiveTheNextTipIsRecordedWithin3SecondsOfTheLeadersDeath() {
        cluster.archive.shortestCallNanos = SimulatedCluster.millis(1200);
        cluster.run(3000);
        cluster.kill(cluster.leader());
        long before = cluster.history.newCommand();

        long millis = cluster.await("a record", 10_000, () -> recorded() > before);
        long first = recorded();
        long both = millis + cluster.await("the next", 10_000, () -> recorded() > first);

        KnownIssue.shows(() -> assertThat(both).isLessThan(3000));
    }

    private long recorded() {
        return CheckingListener.number(cluster.archive.newest().state());
    }
}
