package tipfleet.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.coordinator.raft.SimulatedCluster.millis;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Links that are slow without being cut. All times are simulated. */
class SlowLinksTest {
    private static final int SEEDS = 20;

    /** The delay grows too gently for any silence to show: by 50 ms every 250 ms, up to a second. */
    @ParameterizedTest
    @CsvSource({"3, true", "3, false", "5, true", "5, false"})
    void aLeaderWhoseDelayCreepsUpIsReplacedAndNamed(int size, boolean inbound) {
        for (int seed = 0; seed < SEEDS; seed++) {
            SimulatedCluster cluster = SimulatedCluster.started(size, seed);
            SimulatedMachine slow = cluster.leader();
            long start = cluster.timeline.now();
            cluster.linkDelay = (from, to) -> slow.equals(inbound ? to : from)
                    ? Math.min(millis(1000), (cluster.timeline.now() - start) / millis(250) * millis(50))
                    : 0;

            cluster.await("another leads", 2500, () -> cluster.history.termsLed.size() > 1);
            assertStaysReplaced(cluster, slow);
        }
    }

    /** Each message takes 30 ms to leave, as at 8 KB/s, so the queue grows without end. */
    @Test
    void aLeaderWhoseLinkIsFullIsReplaced() {
        for (int seed = 0; seed < SEEDS; seed++) {
            SimulatedCluster cluster = SimulatedCluster.started(3, seed);
            SimulatedMachine slow = cluster.leader();
            long[] freeAt = {0};
            cluster.linkDelay = (from, to) -> {
                long now = cluster.timeline.now();
                return from.equals(slow) ? (freeAt[0] = Math.max(freeAt[0], now) + millis(30)) - now : 0;
            };

            cluster.await("another leads", 2500, () -> cluster.history.termsLed.size() > 1);
            cluster.run(10_000);
            cluster.awaitProgress(100);
            assertThat(cluster.history.termsLed).hasSize(2);
        }
    }

    /** A lost packet holds up its link for 100 ms, which is too short for any time-out. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aLeaderInALossyZoneHandsOverOnce(int size) {
        for (int seed = 0; seed < 5; seed++) {
            SimulatedCluster cluster = new SimulatedCluster(size, seed, seat -> "zone-" + seat.charAt(1) % 3);
            cluster.machines.forEach(SimulatedMachine::start);
            cluster.awaitProgress(3500);
            String lossy = cluster.leader().group.zone();
            Map<List<SimulatedMachine>, Long> freeAt = new HashMap<>();
            cluster.linkDelay = (from, to) -> {
                long now = cluster.timeline.now();
                boolean lost = lossy.equals(from.group.zone()) != lossy.equals(to.group.zone())
                        && cluster.random.nextInt(10) == 0;
                return freeAt.merge(List.of(from, to), now + (lost ? millis(100) : 0), Math::max) - now;
            };

            cluster.await("another leads", 5000, () -> cluster.history.termsLed.size() > 1);

            cluster.run(20_000);
            assertThat(cluster.history.termsLed).hasSize(2);
            assertThat(cluster.leader().group.zone()).isNotEqualTo(lossy);
        }
    }

    @Test
    void oneSlowLinkMovesNoLeadershipAndLeavesNobodyBehind() {
        SimulatedCluster cluster = SimulatedCluster.started(3, 1);
        SimulatedMachine leader = cluster.leader();
        SimulatedMachine far = cluster.followers().getFirst();
        cluster.linkDelay = (from, to) -> from.equals(far) && to.equals(leader) ? millis(400) : 0;
        cluster.run(5000);

        int committed = leader.client().applied();
        cluster.await("it catches up", 5000, () -> far.client().applied() >= committed);
        assertThat(cluster.history.termsLed).hasSize(1);
        assertThat(far.member().slowMembers()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 150, 200, 400})
    void membersThatAreSuddenlyFarApartKeepALeaderAndReplaceADeadOne(int eachWayMillis) {
        for (int seed = 0; seed < SEEDS; seed++) {
            SimulatedCluster cluster = SimulatedCluster.started(seed % 2 == 0 ? 3 : 5, seed);
            long roundTrip = 2L * eachWayMillis;
            cluster.linkDelay = (from, to) -> millis(eachWayMillis);
            cluster.run(1000 + 12 * roundTrip);

            int terms = cluster.history.termsLed.size();
            for (int turn = 0; turn < 20; turn++) {
                cluster.awaitProgress(100 + 3 * roundTrip);
            }
            assertThat(cluster.history.termsLed).hasSize(terms);
            assertThat(cluster.leader().member().slowMembers()).isEmpty();

            cluster.leader().crash();
            cluster.await("another leads", 1000 + 12 * roundTrip, () -> cluster.history.termsLed.size() > terms);
        }
    }

    @Test
    void membersThatAreFarApartFoundAGeneration() {
        SimulatedCluster cluster = new SimulatedCluster(3, 1);
        cluster.linkDelay = (from, to) -> millis(200);
        cluster.machines.forEach(SimulatedMachine::start);

        cluster.awaitProgress(10_000);
    }

    /** Even if it reaches the most clients. */
    private static void assertStaysReplaced(SimulatedCluster cluster, SimulatedMachine slow) {
        slow.client().reach = new Reach(100, true);
        cluster.run(10_000);
        cluster.awaitProgress(100);
        assertThat(cluster.history.termsLed).hasSize(2);
        assertThat(cluster.leader().member().slowMembers()).containsExactly(slow.name());
    }
}
