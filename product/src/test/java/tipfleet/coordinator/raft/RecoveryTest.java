package tipfleet.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.coordinator.raft.MemberStatus.Role;

class RecoveryTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aForgetfulMemberDoesNotFormAMajorityWithALaggingOne(boolean wiped) {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        SimulatedMachine onlyCopy = forgetWhileAnotherLags(cluster, wiped);
        cluster.run(10_000);
        assertThat(cluster.findLeader()).isEmpty();

        onlyCopy.start();
        cluster.awaitProgress(2000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withoutRecoveryThatMajorityLosesCommits(boolean wiped) {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        cluster.skipRecovery = true;
        forgetWhileAnotherLags(cluster, wiped);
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
    @ValueSource(ints = {1, 3, 5})
    void emptyDisksNeverFoundACluster(int size) {
        SimulatedCluster cluster = new SimulatedCluster(size, 1);
        cluster.machines.forEach(machine -> restart(machine, new byte[0]));
        cluster.machines.forEach(machine -> machine.group.seats().forEach(machine.member()::writeOff));
        cluster.run(10_000);
        assertThat(cluster.machines)
                .allMatch(machine -> machine.member().status().role() == Role.BLANK);
        assertThat(cluster.machines).allMatch(machine -> machine.disk.length == 0);
    }

    @Test
    void twoWipedOfThreeWaitForTheOperator() {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        List<SimulatedMachine> wiped = cluster.followers();
        wiped.forEach(machine -> restart(machine, new byte[0]));
        cluster.run(10_000);
        assertThat(wiped.getFirst().member().awaited())
                .containsExactly(wiped.getLast().name());

        wiped.getFirst().member().writeOff(wiped.getLast().name());
        cluster.awaitProgress(2000);
        cluster.await("the other follows", 1000, wiped.getLast()::votes);
        cluster.awaitProgress(2000);
        assertThat(cluster.leader().client().doubt).isPositive();
    }

    @Test
    void aRestartWhileAPeerIsGoneForGoodWaitsForTheOperator() {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        SimulatedMachine gone = cluster.followers().getFirst();
        SimulatedMachine restarted = cluster.followers().getLast();
        gone.crash();
        restart(restarted, restarted.disk);
        cluster.run(10_000);
        assertThat(restarted.votes()).isFalse();

        restarted.member().writeOff(gone.name());
        cluster.awaitProgress(2000);
        assertThat(cluster.leader().client().doubt).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void aWholeClusterRestartsInAnyOrderWithOneDiskWiped(int size) {
        for (int seed = 0; seed < 10; seed++) {
            SimulatedCluster cluster = SimulatedCluster.started(size, seed);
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
            cluster.awaitProgress(2000);
        }
    }

    @Test
    void fourOfFiveRestartWithoutTheFifth() {
        SimulatedCluster cluster = SimulatedCluster.started(5, 1);
        List<SimulatedMachine> four = cluster.followers();
        cluster.machines.forEach(SimulatedMachine::crash);
        four.forEach(SimulatedMachine::start);
        cluster.awaitProgress(5000);
    }

    /** The leader holds an acknowledgement that its giver has forgotten, and must not complete a quorum with it. */
    @Test
    void aLeaderThatWasNotHeardCannotUseAForgottenAcknowledgement() {
        SimulatedCluster cluster = SimulatedCluster.started(5, 1);
        SimulatedMachine leader = cluster.leader();
        SimulatedMachine forgetful = cluster.followers().getFirst();
        List<SimulatedMachine> others = cluster.followers().subList(1, 4);
        cluster.drop = (from, to, message) -> others.contains(to)
                && message instanceof PeerMessage.Append append
                && !append.entries().isEmpty();
        cluster.run(100);
        int oldTerm = leader.member().status().term();

        cluster.cut(leader, forgetful);
        cluster.cut(forgetful, leader);
        restart(forgetful, new byte[0]);
        cluster.await("it votes", 5000, forgetful::votes);
        cluster.run(200);
        assertThat(others).allMatch(other -> other.member().status().term() > oldTerm);

        cluster.drop = (from, to, message) -> false;
        cluster.awaitProgress(2000);
    }

    /** The others run on, and one of them may be elected. Their stops and starts must not lose the doubt either. */
    @ParameterizedTest
    @CsvSource({"1, 0, false", "1, 1, true", "3, 1, false", "3, 2, true", "3, 3, true", "5, 2, false", "5, 3, true"})
    void everyLaterLeaderIsToldIfAndOnlyIfMostLogsWereCopies(int size, int copies, boolean doubted) {
        for (int seed = 0; seed < 10; seed++) {
            SimulatedCluster cluster = SimulatedCluster.started(size, seed);
            int termBefore = cluster.leader().member().status().term();
            List<SimulatedMachine> restored = cluster.machines.subList(0, copies);
            restored.forEach(SimulatedMachine::crash);
            for (SimulatedMachine machine : restored) {
                machine.diskIsCopy = true;
                machine.start();
                cluster.run(cluster.random.nextInt(300));
            }
            cluster.run(500);
            cluster.awaitProgress(3000);
            assertThat(cluster.leader().client().doubt > termBefore)
                    .as("seed %d", seed)
                    .isEqualTo(doubted);

            cluster.machines.forEach(SimulatedMachine::crash);
            cluster.machines.forEach(SimulatedMachine::start);
            cluster.awaitProgress(3000);
            assertThat(cluster.leader().client().doubt > termBefore)
                    .as("seed %d", seed)
                    .isEqualTo(doubted);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 1, true", "3, 1, false", "3, 2, true", "3, 3, true", "5, 2, false", "5, 3, true"})
    void everyLaterLeaderIsToldIfAndOnlyIfMostWereStoppedAtOnce(int size, int stopped, boolean told) {
        for (int seed = 0; seed < 10; seed++) {
            SimulatedCluster cluster = SimulatedCluster.started(size, seed);
            cluster.run(3000);
            int termBefore = cluster.leader().member().status().term();
            List<SimulatedMachine> restarted = cluster.machines.subList(0, stopped);
            restarted.forEach(SimulatedMachine::crash);
            for (SimulatedMachine machine : restarted) {
                machine.start();
                cluster.run(cluster.random.nextInt(300));
            }
            cluster.run(3000);
            cluster.awaitProgress(3000);
            int restart = cluster.leader().client().restart;
            assertThat(restart > termBefore).as("seed %d", seed).isEqualTo(told);

            SimulatedMachine leader = cluster.leader();
            leader.crash();
            leader.start();
            cluster.awaitProgress(3000);
            assertThat(cluster.leader().client().restart).as("seed %d", seed).isGreaterThanOrEqualTo(restart);
        }
    }

    /** Its terms have been used again, and its log looks the best. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aCopyFromALostHistoryNeverOutranksAMajorityOfOriginals(int size) {
        SimulatedCluster cluster = SimulatedCluster.started(size, 1);
        List<byte[]> lost = goBackPastSomeElections(cluster, false);
        cluster.history.termsLed.clear();
        cluster.awaitProgress(3000);

        SimulatedMachine original = cluster.machines.getLast();
        restart(original, original.disk);
        restore(cluster.machines.getFirst(), lost.getFirst());

        assertEveryMemberCanLead(cluster);
    }

    @Test
    void aRestoredClusterUsesNoTermAgainSoItOutranksEveryBackupOfTheLostHistory() {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        List<byte[]> lost = goBackPastSomeElections(cluster, true);
        cluster.awaitProgress(3000);
        cluster.run(500);

        List<SimulatedMachine> followers = cluster.followers();
        followers.forEach(machine -> restore(machine, lost.get(cluster.machines.indexOf(machine))));

        assertEveryMemberCanLead(cluster);
    }

    /** Restarts every member on a backup, and returns the disks that they had. */
    private static List<byte[]> goBackPastSomeElections(SimulatedCluster cluster, boolean asCopies) {
        int kept = cluster.history.commands.size();
        List<byte[]> early =
                cluster.machines.stream().map(machine -> machine.disk).toList();
        for (int election = 0; election < 6; election++) {
            restart(cluster.leader(), cluster.leader().disk);
            cluster.run(3000);
        }
        List<byte[]> late =
                cluster.machines.stream().map(machine -> machine.disk).toList();
        cluster.machines.forEach(SimulatedMachine::crash);
        cluster.run(100);
        cluster.history.commands.subList(kept, cluster.history.commands.size()).clear();
        for (int i = 0; i < early.size(); i++) {
            cluster.machines.get(i).diskIsCopy = asCopies;
            restart(cluster.machines.get(i), early.get(i));
        }
        return late;
    }

    private static void assertEveryMemberCanLead(SimulatedCluster cluster) {
        Set<SimulatedMachine> led = new HashSet<>();
        for (int turn = 0; turn < 100 && led.size() < cluster.machines.size(); turn++) {
            cluster.run(3000);
            cluster.awaitProgress(3000);
            led.add(cluster.leader());
            cluster.leader().pause(SimulatedCluster.millis(1500));
        }
        assertThat(led).hasSameSizeAs(cluster.machines);
    }

    private static void restore(SimulatedMachine machine, byte[] backup) {
        machine.diskIsCopy = true;
        restart(machine, backup);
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
