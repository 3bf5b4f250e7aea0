package tipfleet.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.coordinator.raft.SimulatedCluster.millis;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Two processes with one name, under random cuts and pauses. Both get whatever is sent to the name. Claims are dropped,
 * since a founding by the new process while the old one is cut off is outside the promises.
 */
class TwinsTest {
    @Test
    void noCommitIsReplacedAndTheOlderProcessStops() {
        assertThat(new Run().failures(200)).isEmpty();
    }

    @Test
    void withoutStartNumbersCommitsAreReplaced() {
        assertThat(new Run()
                        .brokenRuleWith(
                                "StartNumberTable",
                                ": heard.highest().entrySet())",
                                ": Map.<String, Long>of().entrySet())"))
                .isPresent();
    }

    static final class Run extends SeededRun {
        @Override
        void run(long seed) {
            SimulatedCluster cluster = SimulatedCluster.started(seed % 2 == 0 ? 3 : 5, seed);
            Random random = cluster.random;
            cluster.drop = (from, to, message) -> message instanceof PeerMessage.Claim;
            cluster.lateChance = 0.02;
            SimulatedMachine old = random.nextBoolean() ? cluster.leader() : any(cluster);
            SimulatedMachine twin = cluster.addTwinOf(old);
            twin.disk = random.nextBoolean() ? old.disk : twin.disk;
            cluster.isolate(old);
            cluster.run(random.nextInt(500));
            twin.start();
            for (int step = 0; step < 20; step++) {
                cluster.run(random.nextInt(1000));
                splitAtRandom(cluster, old, twin);
                if (random.nextInt(4) == 0) {
                    any(cluster).pause(millis(random.nextInt(1000)));
                }
            }
            cluster.heal();
            cluster.lateChance = 0;
            cluster.await("the older stops and the newer votes", 10_000, () -> old.client().replaced && twin.votes());
            cluster.awaitProgress(5000);
        }

        /** Each other member is on the side of one process, or now and then of both. */
        private static void splitAtRandom(SimulatedCluster cluster, SimulatedMachine old, SimulatedMachine twin) {
            cluster.heal();
            List<SimulatedMachine> withOld = cluster.machines.stream()
                    .filter(machine -> machine.equals(old) || (!machine.equals(twin) && cluster.random.nextBoolean()))
                    .toList();
            for (SimulatedMachine from : cluster.machines) {
                for (SimulatedMachine to : cluster.machines) {
                    if (withOld.contains(from) != withOld.contains(to) && cluster.random.nextInt(10) > 0) {
                        cluster.cut(from, to);
                    }
                }
            }
        }

        private static SimulatedMachine any(SimulatedCluster cluster) {
            return cluster.machines.get(cluster.random.nextInt(cluster.machines.size()));
        }
    }
}
