package tipfleet.lab.simulation;

import java.util.ArrayList;
import java.util.List;
import tipfleet.protocol.Outbox;
import tipfleet.protocol.StartNumbers;
import tipfleet.protocol.chain.StampedChain;
import tipfleet.protocol.leader.Coordinator;
import tipfleet.protocol.leader.Effects;
import tipfleet.protocol.leader.SlowTip;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.message.ToCoordinator;
import tipfleet.protocol.message.ToReplica;
import tipfleet.protocol.poll.PollAnswer;
import tipfleet.protocol.poll.PollReply;
import tipfleet.protocol.poll.TipId;

/** One start of a coordinator node. */
final class CoordinatorHost extends Host implements Effects {
    final Coordinator coordinator;
    final Front front;
    final List<SlowTip> slowTips = new ArrayList<>();
    private final RaftModel raft;
    private final Network network;
    private final ArchiveModel archive;
    private int applied;

    /** What it tells polls. It is silent from its start until it has caught up. */
    private TipId started;

    private int isolations;
    private long ledTerm;
    private long obliviousUntil;
    private boolean timing;
    private long busyNanos;

    CoordinatorHost(String name, World world) {
        super(name, world.scheduler);
        archive = world.archive;
        front = new Front(this, world);
        raft = world.raft;
        network = world.network;
        coordinator = new Coordinator(world.setup.policy(), this);
    }

    static String nameOf(int index) {
        return "coordinator-" + index;
    }

    PollReply pollReply() {
        return new PollReply(
                started == null ? null : new PollAnswer(started, StartNumbers.NONE), raft.leader() == this, 1);
    }

    void connect(ReplicaHost replica) {
        replica.front.connect(this);
        class Connection {
            final Outbox<ToReplica> down = network.link(CoordinatorHost.this, replica, this::toReplica);
            final Outbox<ToCoordinator> up = network.link(replica, CoordinatorHost.this, this::toCoordinator);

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

    /** Cuts this node off from the other coordinator nodes; replicas still reach it. Returns the cure. */
    Runnable isolate() {
        isolations++;
        return () -> isolations--;
    }

    boolean canVote() {
        return isRunning() && isolations == 0;
    }

    void elected(long term) {
        ledTerm = term;
        obliviousUntil = 0;
        run(() -> {
            applyLog();
            coordinator.elected(term);
        });
    }

    /** It hears nothing of its deposing for this long. */
    void oblivious(long nanos, long term) {
        obliviousUntil = scheduler.now() + nanos;
        after(nanos, () -> {
            if (isolations == 0 && ledTerm == term) {
                coordinator.deposed();
                applyLog();
            }
        });
    }

    void catchUp(long delay) {
        after(delay, () -> {
            if (isolations == 0 && scheduler.now() >= obliviousUntil) {
                applyLog();
            }
        });
    }

    void roundConfirmed(long term, long round) {
        coordinator.roundConfirmed(term, round, clock());
    }

    @Override
    public void propose(long term, Command command) {
        raft.propose(term, command);
    }

    @Override
    public void startRound(long term, long round) {
        raft.startRound(this, term, round);
    }

    @Override
    public void writeRecord(long term, long number) {
        archive.record(applied, () -> run(() -> coordinator.recordWritten(term, number, clock())));
    }

    @Override
    public void pollTip() {
        front.poll(result -> coordinator.polled(result.tip(), clock()));
    }

    @Override
    public void chainOffered(StampedChain copy) {
        throw new AssertionError("the model of Raft asks for no chains");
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

    private void applyLog() {
        if (applied + 5 < raft.snapshotIndex && (applied == 0 || raft.leader() != this)) {
            coordinator.restore(raft.snapshot, clock());
            applied = raft.snapshotIndex;
        }
        while (applied < raft.log.size()) {
            coordinator.committed(raft.log.get(applied++), clock());
        }
        started = raft.startedInThisGeneration();
    }
}
