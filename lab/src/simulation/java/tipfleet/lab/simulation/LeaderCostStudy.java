package tipfleet.lab.simulation;

import static tipfleet.protocol.Timing.MILLISECOND;
import static tipfleet.protocol.Timing.SECOND;

import java.io.PrintStream;

/** What a fleet's size costs the leader: real time in the coordinator's code, messages, and log entries in storms. */
final class LeaderCostStudy {
    private static final int BLOCKS = 10;

    private LeaderCostStudy() {}

    static void run(PrintStream out) {
        row(1_000); // Warms the JIT up.
        out.println("""
                | Replicas | Share of a core | Messages/s | Tip lag p50, ms | Entries: all join | an election | a third lost |
                | --- | --- | --- | --- | --- | --- | --- |""");
        for (int replicas : new int[] {400, 1_000, 5_000}) {
            out.println(row(replicas));
        }
    }

    private static String row(int replicas) {
        World world = World.serving(Setup.of(replicas).withQueryGap(100 * SECOND), 1);
        int joining = world.raft.log.size();
        world.importTime = (replica, block) -> 0;

        SimulatedCoordinator leader = world.raft.leader();
        long messages = world.network.messages();
        leader.startTiming();
        var blocks = world.publish(BLOCKS);
        double share = leader.busyNanos() / (2.0 * BLOCKS * SECOND);
        messages = world.network.messages() - messages;
        long lag = world.tipLagMillis(blocks).getValueAtPercentile(50);

        int election = entriesFor(world, () -> new Faults(world).kill(leader));
        int loss =
                entriesFor(world, () -> world.replicas.subList(0, replicas / 3).forEach(ReplicaHost::kill));
        return "| %d | %.2f%% | %d | %d | %d | %d | %d |"
                .formatted(replicas, 100 * share, messages / (2 * BLOCKS), lag, joining, election, loss);
    }

    private static int entriesFor(World world, Runnable storm) {
        int before = world.raft.log.size();
        storm.run();
        world.scheduler.runFor(3_000 * MILLISECOND);
        return world.raft.log.size() - before;
    }
}
