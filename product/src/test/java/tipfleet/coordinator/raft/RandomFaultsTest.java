package tipfleet.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static tipfleet.coordinator.raft.SimulatedCluster.millis;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replay or widen with {@code -Draft.firstSeed=N -Draft.seeds=N}. */
class RandomFaultsTest {
    private static final long FIRST_SEED = Long.getLong("raft.firstSeed", 0);
    private static final long SEEDS = Long.getLong("raft.seeds", 40);

    enum Disks {
        /** Every commit is owed, whatever the archive does. */
        INTACT,
        /** Commits that are recorded, or that every member has synced, are owed. A tip starts on no other. */
        MINORITY_BAD,
        /** Recorded commits are owed, and the archive answers. */
        ANY_BAD
    }

    @ParameterizedTest
    @CsvSource({
        "1, INTACT",
        "3, INTACT",
        "5, INTACT",
        "3, MINORITY_BAD",
        "5, MINORITY_BAD",
        "1, ANY_BAD",
        "3, ANY_BAD",
        "5, ANY_BAD"
    })
    void nothingOwedIsLostAndProgressResumes(int size, Disks disks) {
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
                .parallel()
                .forEach(seed -> new Storm(SimulatedCluster.started(size, seed), disks).run());
    }

    @Test
    void aVoteFromAnOldDiskIsCaught() {
        assertCaught(
                cluster -> cluster.resumesFromOwnDisk = true, Disks.MINORITY_BAD, "a committed command was replaced");
    }

    @Test
    void aFounderThatIgnoresTheRecordsIsCaught() {
        assertCaught(cluster -> cluster.archive.hidesRecords = true, Disks.MINORITY_BAD, "lost a command that is owed");
    }

    private static void assertCaught(Consumer<SimulatedCluster> plant, Disks disks, String rule) {
        assertThat(LongStream.range(0, 300)
                        .mapToObj(seed -> catchThrowable(() -> {
                            SimulatedCluster cluster = SimulatedCluster.started(3, seed);
                            plant.accept(cluster);
                            new Storm(cluster, disks).run();
                        }))
                        .filter(Objects::nonNull)
                        .filter(failure -> failure.getMessage().contains(rule))
                        .findFirst())
                .isPresent();
    }

    /** Every kind of fault at random, and then calm. */
    private static final class Storm {
        private final SimulatedCluster cluster;
        private final Disks disks;
        private final Random random;
        private final Map<SimulatedMachine, List<byte[]>> backups = new HashMap<>();
        private final Set<SimulatedMachine> badDisks = new HashSet<>();

        Storm(SimulatedCluster cluster, Disks disks) {
            this.cluster = cluster;
            this.disks = disks;
            this.random = cluster.random;
        }

        void run() {
            if (disks != Disks.INTACT) {
                cluster.allowOldDisks();
            }
            cluster.history.owesWhatAllHaveSynced = disks == Disks.MINORITY_BAD;
            cluster.lossChance = random.nextBoolean() ? 0 : 0.05;
            cluster.lateChance = random.nextBoolean() ? 0 : 0.02;
            for (int step = 0; step < 60; step++) {
                for (SimulatedMachine machine : cluster.machines) {
                    backups.computeIfAbsent(machine, m -> new ArrayList<>()).add(machine.disk);
                }
                badDisks.removeIf(SimulatedMachine::holdsALeadersLog);
                strike(random.nextBoolean() ? any() : cluster.findLeader().orElseGet(this::any));
                // Some pauses let a founding finish, with the archive or without.
                int longest = new int[] {20, 20, 20, 20, 1200, 1200, 1200, 4000, 4000, 14_000}[random.nextInt(10)];
                cluster.run(random.nextInt(longest));
            }
            calm();
            cluster.lossChance = 0;
            cluster.lateChance = 0;
            if (disks == Disks.ANY_BAD) {
                cluster.machines.forEach(
                        machine -> machine.post(() -> machine.member().restore()));
            }
            // A pause or a slow call may last 2 s into the calm, and a founder then gives the replicas 2 s.
            cluster.awaitProgress(6000);
            cluster.run(10_000);
            cluster.awaitProgress(3000);
            int committed = cluster.history.frontier().getValue();
            cluster.await(
                    "all catch up",
                    5000,
                    () -> cluster.machines.stream()
                            .allMatch(machine -> machine.client().caughtUp
                                    && machine.client().applied() >= committed));
        }

        private void strike(SimulatedMachine victim) {
            switch (random.nextInt(17)) {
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
                case 13 -> cluster.archive.away = disks != Disks.ANY_BAD;
                case 14 -> cluster.archive.longestCallNanos = millis(1 + random.nextInt(2000));
                default -> calm();
            }
        }

        private void restartWithBadDisk(SimulatedMachine victim) {
            boolean staysMinority = badDisks.contains(victim) || badDisks.size() + 1 < victim.group.majority();
            victim.crash();
            if (disks == Disks.ANY_BAD || (disks == Disks.MINORITY_BAD && staysMinority)) {
                badDisks.add(victim);
                List<byte[]> old = backups.get(victim);
                victim.disk = old.get(random.nextInt(old.size())).clone();
                if (random.nextInt(3) == 0) {
                    victim.disk = new byte[0];
                } else if (random.nextInt(3) == 0 && victim.disk.length > 0) {
                    victim.disk[random.nextInt(victim.disk.length)] ^= 1;
                }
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
            cluster.archive.away = false;
            cluster.archive.longestCallNanos = millis(5);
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
