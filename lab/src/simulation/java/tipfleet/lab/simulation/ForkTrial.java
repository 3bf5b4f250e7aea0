package tipfleet.lab.simulation;

import static tipfleet.lab.simulation.Violation.require;
import static tipfleet.protocol.Timing.MILLISECOND;
import static tipfleet.protocol.Timing.SECOND;

import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import tipfleet.protocol.chain.BlockInfo;

/**
 * Tries to make the leader's own waits add up. A replica fails or sticks, perhaps another is slow and the leader fails,
 * and meanwhile forks arrive block by block at replicas whose imports may be slow. However those fall, the tip must
 * never stand still for more than 3 s in all while at least half the live replicas hold a successor. A second
 * straggler has a clock of its own, so with one the limit is 5 s.
 */
class ForkTrial implements LongFunction<Optional<String>> {
    private static final long STEP = 5 * MILLISECOND;
    private static final long LENGTH = 10 * SECOND;

    /** Two replicas stick, and just before their grace ends a deep fork comes that takes long to import. */
    static final class Late implements LongFunction<Optional<String>> {
        @Override
        public Optional<String> apply(long seed) {
            World world = World.serving(Setup.of(5).withQueryGap(SECOND), seed);
            Scheduler scheduler = world.scheduler;
            world.publish(7);
            scheduler.runFor(5 * SECOND);
            world.importTime = (_, _) -> scheduler.millis(400, 600);
            world.replicas.subList(0, 2).forEach(replica -> replica.importer.stall());
            world.ledger.extend();
            scheduler.after(scheduler.millis(1_500, 2_000), () -> world.ledger.fork(7, 7));
            long epoch = world.promises.newestEpoch();
            return Violation.of(() -> require(
                    scheduler.runUntil(() -> world.raft.chain().epoch() > epoch, 3_400 * MILLISECOND),
                    "P4 waits add up",
                    "the tip stood still for 3 s after most held a successor"));
        }
    }

    @Override
    public Optional<String> apply(long seed) {
        return Violation.of(() -> run(seed));
    }

    /** Returns the longest such standstill. */
    long run(long seed) {
        World world = World.serving(Setup.of(3 + (int) (seed % 4)).withQueryGap(SECOND), seed);
        Scheduler scheduler = world.scheduler;
        Faults faults = new Faults(world);
        world.publish(7);

        int usual = scheduler.pick(List.of(50, 400, 900));
        int slowest = scheduler.pick(List.of(usual, 3 * usual));
        world.importTime = (replica, _) -> scheduler.millis(usual / 2.0, replica == 1 ? slowest : usual);
        ReplicaHost victim = world.replicas.getFirst();
        if (scheduler.chance(0.3)) {
            victim.importer.stall();
        } else {
            scheduler.after(scheduler.millis(0, 300), () -> faults.fail(victim));
        }
        if (scheduler.chance(0.7)) {
            scheduler.after(scheduler.millis(0, 3_000), faults::failLeader);
        }
        scheduler.after(scheduler.millis(0, 500), world.ledger::extend);
        long at = scheduler.millis(500, 2_500);
        for (int forks = scheduler.random.nextInt(1, 3); forks > 0; forks--) {
            int depth = scheduler.random.nextInt(1, 7);
            scheduler.after(at, () -> world.ledger.fork(depth, 1));
            for (int block = scheduler.random.nextInt(depth + 1); block > 0; block--) {
                at += scheduler.millis(300, 700);
                scheduler.after(at, world.ledger::extend);
            }
            at += scheduler.millis(300, 2_000);
        }

        long longest = longestStandstill(world, victim);
        long limit = (world.replicas.get(1).benchings() > 0 ? 5 : 3) * SECOND;
        require(longest <= limit, "P4 waits add up", "the tip stood still for %d ms", longest / MILLISECOND);
        return longest;
    }

    private static long longestStandstill(World world, ReplicaHost victim) {
        long longest = 0;
        long waited = 0;
        long epoch = 0;
        for (long time = 0; time < LENGTH; time += STEP) {
            world.scheduler.runFor(STEP);

            long served = world.promises.newestEpoch();
            waited = served > epoch ? 0 : waited;
            epoch = served;
            boolean switching = world.raft.chain().epoch() > served;
            waited += switching || halfHoldASuccessor(world, victim) ? STEP : 0;
            longest = Math.max(longest, waited);
        }
        world.check();
        return longest;
    }

    private static boolean halfHoldASuccessor(World world, ReplicaHost victim) {
        return world.raft.chain().successors().stream().limit(1).anyMatch(next -> {
            BlockInfo block = next.block();
            long holders = world.replicas.stream()
                    .filter(replica -> replica != victim && replica.disk.hasDurably(block))
                    .count();
            return holders >= 1 && 2 * holders >= world.replicas.size() - (victim.isRunning() ? 0 : 1);
        });
    }
}
