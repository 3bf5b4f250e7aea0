package tipfleet.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.coordinator.raft.SimulatedCluster.millis;

import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All times here are simulated. */
class FailoverTest {
    /** A lost quorum comes back as a new generation, whose founder gives the replicas two seconds. */
    private static final long FOUNDING_MILLIS = 3_000;

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aSilentLeaderIsReplaced(int size) {
        assertFailover("silent", size, 320, 700, (cluster, leader) -> leader.crash());
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void closedSocketsSpareTheTimeout(int size) {
        assertFailover("killed", size, 80, 500, SimulatedCluster::kill);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aLeaderThatCannotHearIsReplaced(int size) {
        assertFailover(
                "deaf", size, 600, 1000, (cluster, leader) -> cluster.machines.forEach(m -> cluster.cut(m, leader)));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aLeaderThatCannotSendIsReplaced(int size) {
        assertFailover(
                "mute", size, 320, 700, (cluster, leader) -> cluster.machines.forEach(m -> cluster.cut(leader, m)));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aLeaderStuckOnItsDiskGivesWay(int size) {
        assertFailover("stuck", size, 720, 1000, (cluster, leader) -> leader.syncNanos = millis(60_000));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aLeaderHandsOverAtOnce(int size) {
        assertFailover(
                "handing over",
                size,
                20,
                100,
                (cluster, leader) -> leader.member().handOver());
    }

    @Test
    void aLeaderThatIsCutFromOneFollowerHandsOverToTheOtherAndStaysOut() {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        SimulatedMachine between = cluster.followers().getLast();
        cutTheFirstFollowerFromTheLeader(cluster);

        cluster.await("it leads", 5000, () -> between.client().leads());
        cluster.run(20_000);

        assertThat(cluster.history.termsLed).hasSize(2);
    }

    /** Until then, a gateway that reaches only the two followers can prove no tip. A silent leader is replaced within a second. */
    @Test
    void thatFollowerHearsOfCommitsAgainWithinASecond() {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        SimulatedMachine cutOff = cutTheFirstFollowerFromTheLeader(cluster);
        long before = cluster.history.newCommand();

        long waitedMillis = cluster.await("it applies a commit", 10_000, () -> cutOff.client().state > before);

        assertThat(waitedMillis).isLessThan(1000);
    }

    private static SimulatedMachine cutTheFirstFollowerFromTheLeader(SimulatedCluster cluster) {
        SimulatedMachine cutOff = cluster.followers().getFirst();
        cluster.cut(cluster.leader(), cutOff);
        cluster.cut(cutOff, cluster.leader());
        return cutOff;
    }

    @Test
    void aLeaderWhoseDiskStaysSlowHandsOver() {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        SimulatedMachine slow = cluster.leader();
        slow.syncNanos = millis(300);
        cluster.await("another leads", 4000, () -> cluster.history.termsLed.size() > 1);
        cluster.run(1000);
        assertThat(cluster.leader()).isNotEqualTo(slow);
    }

    @Test
    void leadershipGoesToAMemberThatTheClientsCanReach() {
        SimulatedCluster cluster = SimulatedCluster.started(5, 1);
        SimulatedMachine reachable = cluster.followers().getLast();
        cluster.machines.forEach(
                machine -> machine.client().reach = new Reach(machine.equals(reachable) ? 10 : 2, true));
        cluster.await("it leads", 700, () -> reachable.client().leads());

        reachable.syncNanos = millis(300);
        cluster.run(10_000);
        assertThat(cluster.history.termsLed).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({
        "100, false, 100, true, true",
        "100, false, 96, true, true",
        "100, false, 90, true, false",
        "90, true, 100, false, true",
        "96, true, 100, true, false",
        "2, true, 3, true, true"
    })
    void aLeaderGivesWayOnceForTheWriterOrForMoreReaders(
            int readers, boolean writer, int othersReaders, boolean othersWriter, boolean givesWay) {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        cluster.followers().forEach(other -> other.client().reach = new Reach(othersReaders, othersWriter));
        cluster.leader().client().reach = new Reach(readers, writer);

        cluster.run(1_500);
        assertThat(cluster.history.termsLed).hasSize(1);
        cluster.run(20_000);
        assertThat(cluster.history.termsLed).hasSize(givesWay ? 2 : 1);
    }

    @Test
    void aLeaderThatIsStillTakingLinksKeepsItsPlace() {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        cluster.followers().forEach(other -> other.client().reach = new Reach(1_000, true));
        for (int links = 500; links <= 1_000; links += 50) {
            cluster.leader().client().reach = new Reach(links, true);
            cluster.run(1_000);
        }
        assertThat(cluster.history.termsLed).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void membersWithFullDisksStepAsideAndReturnWhenThereIsRoom(int size) {
        SimulatedCluster cluster = SimulatedCluster.started(size, 1);
        SimulatedMachine first = cluster.leader();
        first.diskFull = true;
        cluster.await("it steps aside", 100, () -> !first.client().leads());
        assertThat(first.member().status().diskTrouble()).contains("No space");
        if (size > 1) {
            cluster.awaitProgress(1_000);
        }

        cluster.machines.forEach(machine -> machine.diskFull = true);
        cluster.run(5_000);
        assertThat(cluster.findLeader()).isEmpty();

        cluster.machines.forEach(machine -> machine.diskFull = false);
        cluster.awaitProgress(FOUNDING_MILLIS);
        cluster.await("all vote", 1_000, () -> cluster.machines.stream().allMatch(SimulatedMachine::votes));
        assertThat(first.member().status().diskTrouble()).isNull();
    }

    @Test
    void membersThatCannotEvenOpenTheirLogsReturnWhenTheyCan() {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        for (SimulatedMachine machine : cluster.machines) {
            machine.diskFull = true;
            machine.diskUnreadable = true;
        }
        cluster.run(2_000);
        assertThat(cluster.findLeader()).isEmpty();

        for (SimulatedMachine machine : cluster.machines) {
            machine.diskFull = false;
            machine.diskUnreadable = false;
        }
        cluster.awaitProgress(FOUNDING_MILLIS);
    }

    @Test
    void clientsThatDieMoveNoLeadership() {
        for (int delay = 0; delay < 200; delay += 10) {
            SimulatedCluster cluster = SimulatedCluster.started(3, delay);
            cluster.run(delay);
            cluster.machines.forEach(machine -> machine.client().reach = new Reach(0, false));
            cluster.run(2000);
            assertThat(cluster.history.termsLed).hasSize(1);
        }
    }

    @Test
    void aSlowSharedDiskCausesNoElection() {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        cluster.machines.forEach(machine -> machine.syncNanos = millis(500));
        cluster.run(20_000);
        assertThat(cluster.history.termsLed).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void slowDisksStillElect(int size) {
        for (int seed = 0; seed < 20; seed++) {
            SimulatedCluster cluster = SimulatedCluster.started(size, seed);
            cluster.machines.forEach(machine -> machine.syncNanos = millis(500));
            cluster.leader().crash();
            cluster.await("another leads", 20_000, () -> cluster.history.termsLed.size() > 1);
        }
    }

    @Test
    void readsGoOnWhileEveryFollowerWaitsForItsDisk() {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        cluster.followers().forEach(follower -> follower.syncNanos = millis(60_000));
        cluster.run(100);
        long before = cluster.history.roundsConfirmed;
        cluster.run(2000);
        assertThat(cluster.history.roundsConfirmed - before).isGreaterThanOrEqualTo(99);
    }

    @Test
    void aLeaderThatIsCutOffConfirmsNoRead() {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        cluster.followers().forEach(SimulatedMachine::crash);
        cluster.run(5);
        long before = cluster.history.roundsConfirmed;
        cluster.run(2000);
        assertThat(cluster.history.roundsConfirmed).isEqualTo(before);
    }

    @Test
    void aDeafFollowerDisturbsNobody() {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        SimulatedMachine deaf = cluster.followers().getFirst();
        cluster.machines.forEach(other -> cluster.cut(other, deaf));
        cluster.run(15_000);
        cluster.heal();
        int committed = cluster.history.frontier().getValue();
        cluster.await("it installs a snapshot", 1000, () -> deaf.client().applied() >= committed);
        assertThat(cluster.history.termsLed).hasSize(1);
    }

    @Test
    void theFileStaysBounded() {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        for (int second = 0; second < 60; second++) {
            cluster.run(1000);
            assertThat(cluster.leader().disk.length).isLessThan(Consensus.ENTRIES_BETWEEN_SNAPSHOTS * 150);
        }
        assertThat(cluster.history.frontier().getValue()).isGreaterThan(10 * Consensus.ENTRIES_BETWEEN_SNAPSHOTS);
    }

    private static void assertFailover(
            String what,
            int size,
            long medianMillis,
            long worstMillis,
            BiConsumer<SimulatedCluster, SimulatedMachine> fault) {
        long[] took = LongStream.range(0, 101)
                .map(seed -> {
                    SimulatedCluster cluster = SimulatedCluster.started(size, seed);
                    cluster.run(seed);
                    int terms = cluster.history.termsLed.size();
                    fault.accept(cluster, cluster.leader());
                    return cluster.await("another leads", worstMillis, () -> cluster.history.termsLed.size() > terms);
                })
                .toArray();
        Arrays.sort(took);
        System.out.printf(
                "%s leader of %d: median %d ms, p90 %d ms, worst %d ms%n", what, size, took[50], took[90], took[100]);
        assertThat(took[50]).isLessThan(medianMillis);
    }
}
