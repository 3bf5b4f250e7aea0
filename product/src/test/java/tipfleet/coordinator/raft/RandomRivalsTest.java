package tipfleet.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.coordinator.raft.SimulatedCluster.millis;

import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tipfleet.testing.Mutant;

/**
 * Every seat has two hosts, and the two sets meet only in the archive. Hosts of either come and go at random, and now and then
 * everything is restored from a backup. No commit that was recorded since the last restore may be lost.
 */
class RandomRivalsTest {
    private static final long SEEDS = Long.getLong("raft.seeds", 60);

    @Test
    void nothingRecordedIsLostAndProgressResumes() {
        assertThat(new Run().failures(SEEDS)).isEmpty();
    }

    @Test
    void withoutTheFenceCommitsAreLost() {
        assertThat(new Run().brokenRuleWith("StateRecorder", "highestClaim <= record.position().generation()", "true"))
                .isPresent();
    }

    /** With the ids alone taken away, these runs end in disputes. */
    @Test
    void soTheyAreWithoutTheRestoresIdsAndTheDisputesOfLogsInARunThatTheIdsAloneSave() {
        Mutant.Edit noIds =
                new Mutant.Edit("coordinator.raft.Candidates", "!restores.contains(other.getLast())", "false");
        Mutant.Edit noDisputes = new Mutant.Edit("coordinator.raft.Dispute", "< majority", "< 0");
        LongFunction<Optional<String>> withNeither = new Run().brokenRuleBySeed(List.of(noIds, noDisputes));

        long seed = LongStream.range(0, SeededRun.SEEDS_TO_CATCH_A_BUG)
                .filter(each -> withNeither.apply(each).isPresent())
                .findFirst()
                .orElseThrow();

        assertThat(new Run().brokenRuleBySeed(List.of(noDisputes)).apply(seed)).isEmpty();
    }

    static final class Run extends SeededRun {
        @Override
        void run(long seed) {
            SimulatedCluster cluster = SimulatedCluster.started(3, seed);
            Random random = cluster.random;
            cluster.allowOldDisks();
            cluster.history.hasRivals = true;
            List<SimulatedMachine> live = List.copyOf(cluster.machines);
            List<SimulatedMachine> old = live.stream().map(cluster::addTwinOf).toList();
            for (int seat = 0; seat < live.size(); seat++) {
                old.get(seat).disk = live.get(seat).disk;
                old.get(seat).calendarOffsetNanos = live.get(seat).calendarOffsetNanos;
            }
            cluster.drop = (from, to, message) -> live.contains(from) != live.contains(to);
            Runnable putArchiveBack = cluster.archive.backUp();
            for (int step = 0; step < 25; step++) {
                List<SimulatedMachine> side = random.nextBoolean() ? live : old;
                SimulatedMachine one = side.get(random.nextInt(side.size()));
                switch (random.nextInt(8)) {
                    case 0 -> side.forEach(SimulatedMachine::crash);
                    case 1 -> one.crash();
                    case 2 -> side.forEach(machine -> machine.pause(millis(random.nextInt(6000))));
                    case 3 -> cluster.archive.longestCallNanos = millis(1 + random.nextInt(500));
                    case 4 -> restore(cluster, putArchiveBack, side.subList(0, 2));
                    default -> side.forEach(SimulatedMachine::start);
                }
                cluster.run(random.nextInt(5000));
            }
            old.forEach(SimulatedMachine::crash);
            live.forEach(SimulatedMachine::start);
            live.forEach(machine -> machine.post(() -> machine.member().restore()));
            cluster.run(15_000);
            cluster.awaitProgress(5000);
        }

        /** The other hosts keep their disks, of the history that is lost. */
        private static void restore(SimulatedCluster cluster, Runnable putArchiveBack, List<SimulatedMachine> wiped) {
            cluster.machines.forEach(SimulatedMachine::crash);
            cluster.run(1000);
            putArchiveBack.run();
            cluster.history.forgiveAll();
            for (SimulatedMachine machine : wiped) {
                machine.disk = new byte[0];
                machine.start();
                machine.member().restore();
            }
        }
    }
}
