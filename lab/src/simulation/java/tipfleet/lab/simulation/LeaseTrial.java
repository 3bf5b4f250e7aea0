package tipfleet.lab.simulation;

import static tipfleet.lab.simulation.Violation.require;
import static tipfleet.protocol.Timing.MILLISECOND;
import static tipfleet.protocol.Timing.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The worst moments for a lease, which random faults seldom find. A busy front has its lease from a bare majority, and may
 * never hear the recall. Just then the tip moves, and one clock is wrong, or a node restarts and forgets what it granted.
 */
final class LeaseTrial implements Trial {
    private static final int ROUNDS = 6;

    @Override
    public Optional<String> apply(long seed) {
        return Violation.of(() -> run(seed));
    }

    private static void run(long seed) {
        World world = World.serving(Setup.of(3).withLeases(true).withQueryGap(10 * MILLISECOND), seed);
        world.importTime = (_, _) -> world.scheduler.millis(1, 10);
        Faults faults = new Faults(world);
        for (int round = 0; round < ROUNDS; round++) {
            long epoch = world.promises.newestEpoch();
            List<Runnable> cures = moveTipUnder(world, faults);
            world.scheduler.runFor(600 * MILLISECOND);
            cures.forEach(Runnable::run);
            boolean moved = world.scheduler.runUntil(() -> world.promises.newestEpoch() > epoch, 2 * SECOND);
            require(moved, "P4 progress", "a lease holds the tip at epoch %d", epoch);
            world.awaitCalm(45 * SECOND);
        }
    }

    private static List<Runnable> moveTipUnder(World world, Faults faults) {
        Scheduler scheduler = world.scheduler;
        Host front = scheduler.pick(List.of(world.gateways.getFirst(), world.replicas.getFirst()));
        String unreached = scheduler.pick(world.raft.nodes).name;
        List<Runnable> cures = new ArrayList<>();
        cures.add(world.network.cut((from, to) -> from.equals(front.name) && to.equals(unreached)));
        scheduler.runFor(scheduler.millis(400, 450));

        if (scheduler.chance(0.3)) {
            cures.add(world.network.storm());
            scheduler.runFor(scheduler.millis(0, 300));
        }
        if (scheduler.chance(0.7)) {
            cures.add(world.network.cut((from, to) -> from.startsWith("coordinator") && to.equals(front.name)));
            cures.add(world.network.cut((from, to) -> from.equals(front.name) && to.startsWith("coordinator")));
        }
        SimulatedCoordinator node = scheduler.pick(world.raft.nodes);
        switch (scheduler.random.nextInt(6)) {
            case 0 -> cures.add(faults.skewClock(front, scheduler.pick(List.of(0.0, 0.2))));
            case 1 -> scheduler.after(scheduler.millis(100, 500), faults.pause(front));
            case 2 -> cures.add(faults.skewClock(scheduler.pick(world.replicas), 0));
            case 3 -> cures.add(faults.skewClock(node, scheduler.pick(List.of(0.0, 5.0, 100.0))));
            case 4 -> faults.kill(node).run();
            default -> {}
        }
        world.ledger.extend();
        return cures;
    }
}
