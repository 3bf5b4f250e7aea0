package tipfleet.lab.simulation;

import static tipfleet.protocol.Timing.MILLISECOND;
import static tipfleet.protocol.Timing.SECOND;

import java.util.Optional;
import java.util.function.LongFunction;
import tipfleet.protocol.chain.BlockInfo;

/** A block must reach clients within 3 s in a large fleet, in which someone is always in a short pause. */
final class LargeFleetRun implements LongFunction<Optional<String>> {
    /** Pauses every replica for 20 to 200 ms, about once in {@code meanGap}. */
    static void jitter(World world, long meanGap) {
        world.scheduler.after(world.scheduler.exponential(meanGap / world.replicas.size()), () -> {
            ReplicaHost replica = world.scheduler.pick(world.replicas);
            replica.pause();
            world.scheduler.after(world.scheduler.millis(20, 200), replica::resume);
            jitter(world, meanGap);
        });
    }

    @Override
    public Optional<String> apply(long seed) {
        return Violation.of(() -> {
            World world = World.serving(Setup.of(1_000).withQueryGap(SECOND), seed);
            jitter(world, 10 * SECOND);
            BlockInfo block = world.ledger.extend();
            world.scheduler.runFor(3_100 * MILLISECOND);
            world.check();
            long took = world.promises.firstServed(block) - world.ledger.madeAt(block);
            Violation.require(took <= 3 * SECOND, "P4 deadline", "the block was not served within 3 s");
        });
    }
}
