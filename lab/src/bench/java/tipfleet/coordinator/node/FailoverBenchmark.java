package tipfleet.coordinator.node;

import static tipfleet.coordinator.node.HollowFleet.until;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import tipfleet.lab.fleet.LocalNode;

/**
 * Ends the leader of three real processes at random moments, and prints how long it took until another announced itself,
 * and how often a replica's lease ran out meanwhile. Arguments: an empty folder, and the trials for each signal.
 */
public final class FailoverBenchmark {
    private enum Signal {
        KILL,
        STOP,
        TERM,
        /** No signal: the replicas and the leader stop hearing each other. */
        CUT
    }

    private FailoverBenchmark() {}

    public static void main(String[] args) throws Exception {
        try (HollowFleet fleet = new HollowFleet(Files.createDirectories(Path.of(args[0])), 3)) {
            fleet.addReplicas(20);
            fleet.advance();
            for (Signal signal : Signal.values()) {
                long[] millis = new long[signal == Signal.CUT ? 3 : Integer.parseInt(args[1])];
                int noticed = 0;
                for (int trial = 0; trial < millis.length; trial++) {
                    fleet.awaitAllVoting();
                    fleet.advance();
                    if (signal == Signal.CUT) {
                        // A node doubts itself only once in 30 s.
                        Thread.sleep(Duration.ofSeconds(27));
                    }
                    Thread.sleep(
                            Duration.ofMillis(3000 + ThreadLocalRandom.current().nextInt(300)));
                    fleet.gaps.reset();
                    millis[trial] = failOver(fleet, signal);
                    noticed += fleet.gaps.getIntervalHistogram().getTotalCount() > 0 ? 1 : 0;
                }
                Arrays.sort(millis);
                System.out.printf("%s: %s ms; a lease ran out in %d%n", signal, Arrays.toString(millis), noticed);
            }
        }
    }

    private static long failOver(HollowFleet fleet, Signal signal) throws Exception {
        LocalNode leader = fleet.leader();
        long start = System.nanoTime();
        switch (signal) {
            case KILL -> leader.kill();
            case STOP -> leader.pause();
            case TERM -> leader.stop();
            case CUT -> fleet.cutReplicasOffFromLeader();
        }
        until("another leads", () -> fleet.announcedNanos - start > 0);
        long millis = (fleet.announcedNanos - start) / 1_000_000;
        Thread.sleep(Duration.ofMillis(1200));
        if (signal == Signal.STOP) {
            leader.resume();
        } else if (signal != Signal.CUT) {
            leader.start();
        }
        return millis;
    }
}
