package tipfleet.lab.simulation;

import java.util.ArrayList;
import java.util.List;
import tipfleet.protocol.Outbox;
import tipfleet.protocol.Timing;
import tipfleet.protocol.leader.Coordinator;
import tipfleet.protocol.leader.Effects;
import tipfleet.protocol.leader.SlowTip;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.message.ToCoordinator;
import tipfleet.protocol.message.ToReplica;
import tipfleet.protocol.poll.PollAnswer;

/** One start of a coordinator node. */
abstract class SimulatedCoordinator extends Host implements Effects {
    final Coordinator coordinator;
    final Front front;

    /** Fronts spare the leader only when the nodes are busy, as those of fleets of an even size pretend to be. */
    final long pollSpacing;

    final List<SlowTip> slowTips = new ArrayList<>();
    private final SimulatedLinks network;
    private final ArchiveModel archive;
    private boolean timing;
    private long busyNanos;

    SimulatedCoordinator(String name, World world) {
        super(name, world.scheduler);
        front = new Front(this, world);

        pollSpacing = world.setup.replicas() % 2 == 0 ? 2 * Timing.MILLISECOND : 0;
        network = world.network;
        archive = world.archive;
        coordinator = new Coordinator(world.setup.policy(), this);
    }

    static String nameOf(int index) {
        return "coordinator-" + index;
    }

    abstract boolean leads();

    /** What it tells a poll; null while it must be silent. */
    abstract PollAnswer applied();

    /** Cuts this node off from the other coordinator nodes; replicas still reach it. Returns the cure. */
    abstract Runnable isolate();

    void connect(ReplicaHost replica) {
        replica.front.connect(this);
        class Connection {
            final Outbox<ToReplica> down = network.link(SimulatedCoordinator.this, replica, this::toReplica);
            final Outbox<ToCoordinator> up = network.link(replica, SimulatedCoordinator.this, this::toCoordinator);

            void toReplica(ToReplica message) {
                replica.session.receive(up, message, replica.clock());
            }

            void toCoordinator(ToCoordinator message) {
                coordinator.fromReplica(down, message, clock());
            }
        }
        Connection connection = new Connection();
        run(() -> coordinator.replicaLinkOpened(connection.down, clock()));
        replica.onDeath(() -> run(() -> coordinator.replicaLinkClosed(connection.down)));
    }

    @Override
    public void pollTip() {
        front.poll(result -> coordinator.polled(result.tip(), clock()));
    }

    @Override
    public void readRewindPlan(Hash digest) {
        if (!archive.isAway()) {
            after(
                    scheduler.millis(2, archive.slowestMillis),
                    () -> coordinator.rewindPlanRead(digest, archive.plans.get(digest), clock()));
        }
    }

    @Override
    public void peersChanged() {
        // Block transfer is modelled as a delay, so nobody needs sources.
    }

    @Override
    public void tipWasSlow(SlowTip account) {
        scheduler.trace(account::toString);
        slowTips.add(account);
    }

    void startTiming() {
        timing = true;
    }

    /** Real time spent on this node's events since {@link #startTiming}. Nothing in the simulation depends on it. */
    long busyNanos() {
        return busyNanos;
    }

    @Override
    void run(Runnable action) {
        long start = timing ? System.nanoTime() : 0;
        super.run(action);
        busyNanos += timing ? System.nanoTime() - start : 0;
    }

    @Override
    long deadline() {
        return Math.min(coordinator.nextDeadlineNanos(), front.deadline());
    }

    @Override
    void tick() {
        coordinator.tick(clock());

        front.tick();
    }
}
