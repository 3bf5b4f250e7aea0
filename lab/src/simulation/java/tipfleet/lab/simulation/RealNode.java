package tipfleet.lab.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tipfleet.coordinator.node.Replication;
import tipfleet.coordinator.raft.Envelope;
import tipfleet.coordinator.raft.Group;
import tipfleet.coordinator.raft.RaftMember;
import tipfleet.coordinator.raft.Reach;
import tipfleet.coordinator.raft.TaskThread;
import tipfleet.protocol.Outbox;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.log.Outcome;
import tipfleet.protocol.log.ReplicatedState;
import tipfleet.protocol.message.ToCoordinator;
import tipfleet.protocol.poll.PollAnswer;

/** One start of a coordinator node under {@link RealRaft}. Its threads are all the host's one. */
final class RealNode extends SimulatedCoordinator implements Replication.Listener {
    private final RealRaft raft;
    private final SimulatedLinks network;
    private final Replication replication;
    private final Map<String, Outbox<Envelope>> peers = new HashMap<>();
    private ReplicatedState applied = new ReplicatedState(ReplicatedState.Snapshot.EMPTY);
    private long leadingTerm;

    RealNode(int index, RealRaft raft, World world) {
        super(nameOf(index), world);
        this.raft = raft;
        this.network = world.network;
        List<String> seats = IntStream.range(0, world.setup.coordinators())
                .mapToObj(SimulatedCoordinator::nameOf)
                .toList();
        // With a date before 2020, only the claims keep a generation's number from being used again.
        Instant firstDate = world.setup.replicas() % 2 == 0 ? Instant.parse("2027-01-01T00:00:00Z") : Instant.EPOCH;
        RaftMember.Host host = new RaftMember.Host(
                raft.disks.get(index),
                raft.records,
                thread(this::runOnLogThread),
                thread(Runnable::run),
                (peer, envelope) -> peers.getOrDefault(peer, _ -> {}).send(envelope),
                new Random(scheduler.random.nextLong()),
                () -> firstDate.plusNanos(scheduler.now()),
                () -> false,
                Map::of);
        try {
            replication = new Replication(new Group(name, seats), host, () -> null, this);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        member().start();
    }

    RaftMember member() {
        return replication.member();
    }

    @Override
    boolean leads() {
        return leadingTerm != 0;
    }

    void linkWith(RealNode other) {
        dial(other);
        other.dial(this);
    }

    void submit(Command command) {
        if (leads()) {
            propose(leadingTerm, command);
        }
    }

    @Override
    public PollAnswer applied() {
        return replication.pollAnswer();
    }

    @Override
    Runnable isolate() {
        List<String> others = member().group().peers();
        return network.cut(
                (from, to) -> (from.equals(name) && others.contains(to)) || (to.equals(name) && others.contains(from)));
    }

    @Override
    public void propose(long term, Command command) {
        replication.propose(term, command);
    }

    @Override
    public void startRound(long term, long round) {
        replication.confirm(term, round);
    }

    @Override
    public void writeRecord(long term, long number) {
        replication.writeRecord(term, number);
    }

    @Override
    public void endGeneration(long term) {
        member().endGeneration(term, "a rewind has committed");
    }

    @Override
    public void chainOffered(ToCoordinator.ChainOffer offer) {
        replication.chainOffered(offer);
    }

    @Override
    public void committed(Command command, Outcome outcome) {
        applied.apply(command);
        if (leads()) {
            raft.leaderApplied(this, applied, command);
        }
        after(0, () -> coordinator.committed(command, clock()));
    }

    @Override
    public void restore(ReplicatedState.Snapshot snapshot) {
        applied = new ReplicatedState(snapshot);
        after(0, () -> coordinator.restore(snapshot, clock()));
    }

    @Override
    public void elected(long term) {
        scheduler.trace(() -> name + " is elected in term " + term);
        leadingTerm = term;
        after(0, () -> coordinator.elected(term));
    }

    @Override
    public void deposed() {
        leadingTerm = 0;
        after(0, coordinator::deposed);
    }

    @Override
    public void confirmed(long term, long round) {
        after(0, () -> coordinator.roundConfirmed(term, round, clock()));
    }

    @Override
    public void recordWritten(long term, long number) {
        after(0, () -> coordinator.recordWritten(term, number, clock()));
    }

    @Override
    public void syncedEverywhere(long term, long number) {
        after(0, () -> coordinator.syncedEverywhere(term, number, clock()));
    }

    @Override
    public void askForChains(long term, long version) {
        after(0, () -> coordinator.askForChains(term, version));
    }

    @Override
    public boolean isTipHeld() {
        return coordinator.isTipHeld();
    }

    @Override
    public Reach reach() {
        return new Reach(1, true);
    }

    @Override
    public void replaced() {
        fail(name + " takes itself for replaced, though its name has one process");
    }

    @Override
    public void failed(Throwable cause) {
        fail(name + " has failed: " + cause);
    }

    @Override
    public String toString() {
        return name + " " + member().status() + " " + member().obstacle().orElse("");
    }

    /** In an event of its own, since MicroRaft swallows what its callbacks throw. */
    private void fail(String why) {
        scheduler.after(0, () -> {
            throw new Violation("P5 log", why);
        });
    }

    private void runOnLogThread(Runnable task) {
        raft.onDisk(this, () -> {
            task.run();
            raft.mayBePolled(name, replication.pollAnswer());
        });
    }

    private void dial(RealNode peer) {
        peers.put(peer.name, network.link(this, peer, envelope -> peer.member().receive(name, envelope)));
    }

    private TaskThread thread(Consumer<Runnable> runner) {
        return new TaskThread() {
            @Override
            public long nanos() {
                return clock();
            }

            @Override
            public void schedule(Runnable task, long delayNanos) {
                after(delayNanos, () -> runner.accept(task));
            }
        };
    }
}
