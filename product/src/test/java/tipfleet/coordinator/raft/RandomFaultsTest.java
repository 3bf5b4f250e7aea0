package tipfleet.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static tipfleet.coordinator.raft.SimulatedCluster.millis;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replay or widen with {@code -Draft.firstSeed=N -Draft.seeds=N}. */
class RandomFaultsTest {
    private static final long FIRST_SEED = Long.getLong("raft.firstSeed", 0);
    private static final long SEEDS = Long.getLong("raft.seeds", 60);

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void nothingCommittedIsLostAndProgressResumes(int size) {
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
                .parallel()
                .forEach(seed -> new Storm(SimulatedCluster.started(size, seed)).run());
    }

    @Test
    void aVoteFromAnOldDiskIsCaught() {
        assertThat(LongStream.range(0, 300)
                        .mapToObj(seed -> catchThrowable(() -> {
                            SimulatedCluster cluster = SimulatedCluster.started(3, seed);
                            cluster.skipRecovery = true;
                            new Storm(cluster).run();
                        }))
                        .filter(Objects::nonNull)
                        .filter(failure -> failure.getMessage().contains("a committed command was replaced"))
                        .findFirst())
                .isPresent();
    }

    /** Every kind of fault at random, with at most one disk bad at a time, and then calm. */
    private static final class Storm {
        private final SimulatedCluster cluster;
        private final Random random;
        private final Map<SimulatedMachine, List<byte[]>> backups = new HashMap<>();
        private SimulatedMachine badDisk;

        Storm(SimulatedCluster cluster) {
            this.cluster = cluster;
            this.random = cluster.random;
        }

        void run() {
            cluster.lossChance = random.nextBoolean() ? 0 : 0.05;
            cluster.lateChance = random.nextBoolean() ? 0 : 0.02;
            for (int step = 0; step < 60; step++) {
                for (SimulatedMachine machine : cluster.machines) {
                    backups.computeIfAbsent(machine, m -> new ArrayList<>()).add(machine.disk);
                }
                if (badDisk != null && badDisk.votes()) {
                    badDisk = null;
                }
                strike(random.nextBoolean() ? any() : cluster.findLeader().orElseGet(this::any));
                cluster.run(random.nextBoolean() ? random.nextInt(20) : random.nextInt(1200));
            }
            calm();
            cluster.lossChance = 0;
            cluster.lateChance = 0;
            cluster.run(3000);
            cluster.awaitProgress(5000);
            int committed = cluster.history.commands.size();
            cluster.await(
                    "all catch up",
                    5000,
                    () -> cluster.machines.stream()
                            .allMatch(machine -> machine.client().applied() >= committed));
        }

        private void strike(SimulatedMachine victim) {
            switch (random.nextInt(15)) {
                case 0 -> victim.crash();
                case 1 -> cluster.kill(victim);
                case 2 -> victim.pause(millis(random.nextInt(2000)));
                case 3 -> cluster.isolate(victim);
                case 4 -> cluster.cut(victim, any());
                case 5 -> cluster.machines.forEach(other -> cluster.cut(other, victim));
                case 6 -> victim.syncNanos = millis(random.nextInt(900));
                case 7 -> victim.post(() -> victim.member().handOver());
                case 8, 9 -> restartWithBadDisk(victim);
                case 10 -> cluster.machines.forEach(SimulatedMachine::start);
                case 11 -> {
                    cluster.machines.forEach(SimulatedMachine::crash);
                    cluster.machines.forEach(SimulatedMachine::start);
                }
                case 12 -> victim.diskFull = true;
                default -> calm();
            }
        }

        private void restartWithBadDisk(SimulatedMachine victim) {
            if (cluster.machines.size() == 1 || (badDisk != null && !badDisk.equals(victim))) {
                return;
            }
            badDisk = victim;
            victim.crash();
            List<byte[]> old = backups.get(victim);
            victim.disk = old.get(random.nextInt(old.size())).clone();
            if (random.nextInt(3) == 0) {
                victim.disk = new byte[0];
            } else if (random.nextInt(3) == 0 && victim.disk.length > 0) {
                victim.disk[random.nextInt(victim.disk.length)] ^= 1;
            }
            victim.start();
            if (random.nextBoolean()) {
                // The worst moment: whoever lagged can now form a majority with the forgetful member.
                cluster.heal();
                cluster.findLeader().ifPresent(cluster::isolate);
            }
        }

        private void calm() {
            cluster.heal();
            for (SimulatedMachine machine : cluster.machines) {
                machine.syncNanos = millis(1);
                machine.diskFull = false;
                machine.start();
            }
        }

        private SimulatedMachine any() {
            return cluster.machines.get(random.nextInt(cluster.machines.size()));
        }
    }
}
