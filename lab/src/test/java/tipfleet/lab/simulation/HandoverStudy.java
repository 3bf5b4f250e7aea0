package tipfleet.lab.simulation;

import static tipfleet.protocol.Timing.MILLISECOND;
import static tipfleet.protocol.Timing.SECOND;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.HdrHistogram.Histogram;
import tipfleet.protocol.ReadMode;
import tipfleet.protocol.chain.BlockInfo;

/** What a way of moving the tip costs in lag and in waits. Imports take no time here, so the lag is all its own. */
final class HandoverStudy implements Function<String, String> {
    static final String HEADING = """
            | Design | Fleet of 400 | Tip lag p50 / p99, ms | Reads delayed | Longest wait, ms | Refused |
            | --- | --- | --- | --- | --- | --- |""";

    private static final int BLOCKS = 100;
    private static final int FAILOVERS = 1_000;

    /** What clients saw when the leader failed once. */
    record Failover(long refusals, long longestWaitMillis) {
        boolean wasInvisible() {
            return refusals == 0 && longestWaitMillis <= 100;
        }
    }

    /** Kills or pauses the leader at a random moment between blocks. */
    static Failover failover(long seed) {
        World world = World.serving(Setup.of(5, ReadMode.LEASE).withQueryGap(5 * MILLISECOND), seed);
        world.publish(2);
        world.clients.watch(replica -> true);
        Faults faults = new Faults(world);
        world.scheduler.after(world.scheduler.millis(0, 2_000), faults::failLeader);
        world.publish(3);
        world.check();
        return new Failover(world.clients.refusals(), world.clients.waitNanos().getMaxValue() / MILLISECOND);
    }

    @Override
    public String apply(String design) {
        int invisible = 0;
        long longest = 0;
        long refusals = 0;
        for (int seed = 0; seed < FAILOVERS; seed++) {
            Failover failover = failover(seed);
            invisible += failover.wasInvisible() ? 1 : 0;
            longest = Math.max(longest, failover.longestWaitMillis());
            refusals += failover.refusals();
        }
        return row(design, "calm", world -> {})
                + row(design, "each pauses 20-200 ms every 10 s", world -> LargeFleetRun.jitter(world, 10 * SECOND))
                + row(design, "one dies every 10 s", world -> killInTurn(world, 0))
                + "| %s | 5 replicas; the leader fails, %d times | | invisible %d times | %d | %d |%n"
                        .formatted(design, FAILOVERS, invisible, longest, refusals);
    }

    private static String row(String design, String condition, Consumer<World> trouble) {
        World world = World.serving(Setup.of(400, ReadMode.LEASE).withQueryGap(20 * MILLISECOND), 1);
        world.importTime = (replica, block) -> 0;
        world.scheduler.runFor(2 * SECOND);
        world.clients.watch(replica -> true);
        trouble.accept(world);
        List<BlockInfo> blocks = world.publish(BLOCKS);
        Histogram waits = world.clients.waitNanos().copy();
        long refusals = world.clients.refusals();
        Histogram lags = world.tipLagMillis(blocks);
        return "| %s | %s | %d / %d | %.3f%% | %.1f | %d |%n"
                .formatted(
                        design,
                        condition,
                        lags.getValueAtPercentile(50),
                        lags.getValueAtPercentile(99),
                        100 - 100.0 * waits.getCountAtValue(0) / waits.getTotalCount(),
                        waits.getMaxValue() / (double) MILLISECOND,
                        refusals);
    }

    private static void killInTurn(World world, int index) {
        world.scheduler.after(world.scheduler.millis(9_000, 11_000), () -> {
            world.replicas.get(index).kill();
            killInTurn(world, index + 1);
        });
    }
}
