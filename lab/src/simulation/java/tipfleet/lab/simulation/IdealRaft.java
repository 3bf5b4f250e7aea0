package tipfleet.lab.simulation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import tipfleet.protocol.Terms;
import tipfleet.protocol.Timing;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.log.ReplicatedState;
import tipfleet.protocol.poll.TipId;

/**
 * What Raft guarantees, and no more: one committed log, and one leader for each term.
 *
 * <p>A deposed leader goes on believing that it leads. A quorum round succeeds if its node led when it began, however
 * late the answer comes. Uncommitted entries may survive an election or not, and in a hostile run they come back later.
 */
final class IdealRaft extends Raft {
    private static final int SNAPSHOT_EVERY = 10;

    private record Proposal(Command command, long durableAt) {}

    ReplicatedState.Snapshot snapshot = ReplicatedState.Snapshot.EMPTY;
    int snapshotIndex;

    private final World world;
    private final Scheduler scheduler;
    private final Deque<Proposal> uncommitted = new ArrayDeque<>();
    private final List<Runnable> stalledRounds = new ArrayList<>();
    private final List<Runnable> awaitingAll = new ArrayList<>();
    private long term = Terms.of(1, 0);
    private boolean quorumWasLost;
    private boolean electing;
    private int diskStalls;

    IdealRaft(World world) {
        this.world = world;
        this.scheduler = world.scheduler;
    }

    /** With no quorum to rejoin, nodes that restart found a generation. */
    @Override
    SimulatedCoordinator newNode(int index) {
        if (index < nodes.size() && 2 * nodes.stream().filter(Host::isAlive).count() <= nodes.size()) {
            quorumWasLost = true;
        }
        return new IdealNode(index, this, world);
    }

    @Override
    void awaitLeader() {
        // An election takes half a second at most, which every deadline has room for.
    }

    @Override
    TipId startedInThisGeneration() {
        TipId started = state.started();
        return started != null && !quorumWasLost && started.generation() == Terms.generation(term) ? started : null;
    }

    void propose(long proposerTerm, Command command) {
        if (proposerTerm == term) {
            append(command);
        } else {
            retryLater(command);
        }
    }

    @Override
    void submit(Command.Drain command) {
        commit(command);
    }

    void startRound(IdealNode node, long roundTerm, long round) {
        if (roundTerm == term) {
            stalledRounds.add(() -> node.after(latency(1.3, 4), () -> node.roundConfirmed(roundTerm, round)));
            progress();
        }
    }

    /** A node that is dead, paused or isolated syncs nothing. */
    void whenAllHaveSynced(Runnable then) {
        awaitingAll.add(then);
        progress();
    }

    /** The log then ends where the backup or the archive's newest record does, whichever is later. */
    @Override
    Runnable backUp() {
        int entries = log.size();
        return () -> forgetAfter(Math.max(entries, world.archive.recordedEntries()));
    }

    private void forgetAfter(int entries) {
        log.subList(entries, log.size()).clear();
        uncommitted.clear();
        state = new ReplicatedState(ReplicatedState.Snapshot.EMPTY);
        log.forEach(state::apply);
        snapshot = state.snapshot();
        snapshotIndex = entries;
        followSettled();
    }

    @Override
    Runnable stallDisks() {
        diskStalls++;
        return () -> {
            diskStalls--;
            progress();
        };
    }

    @Override
    void membersChanged() {
        progress();
        idealNodes().forEach(node -> node.catchUp(0));
        if (!electing && !leaderIsFit()) {
            electing = true;
            scheduler.after(scheduler.millis(300, 500), () -> {
                electing = false;
                if (!leaderIsFit()) {
                    elect();
                    membersChanged();
                }
            });
        }
    }

    /** At this instant. */
    @Override
    void elect() {
        List<IdealNode> voters = voters();
        if (2 * voters.size() <= nodes.size()) {
            return;
        }
        int surviving = scheduler.random.nextInt(uncommitted.size() + 1);
        for (int i = 0; i < surviving; i++) {
            commit(uncommitted.remove().command());
        }
        uncommitted.forEach(lost -> retryLater(lost.command()));
        uncommitted.clear();
        stalledRounds.clear();
        if (leader != null) {
            ((IdealNode) leader).oblivious(scheduler.millis(0, hostile ? 2_000 : 50), term);
        }
        IdealNode winner = scheduler.pick(voters);
        leader = winner;
        term = quorumWasLost ? Terms.of(Terms.generation(term) + 1, 1) : term + 1;
        quorumWasLost = false;
        scheduler.trace(() -> leader.name + " is elected in term " + term);
        winner.elected(term);
    }

    private void append(Command command) {
        long durableAt = scheduler.now() + latency(2, 6);
        uncommitted.add(new Proposal(command, durableAt));
        scheduler.at(durableAt, this::progress);
    }

    private void retryLater(Command command) {
        if (hostile && !(command instanceof Command.RegisterBlock)) {
            scheduler.after(scheduler.millis(0, 1_000), () -> append(command));
        }
    }

    private void progress() {
        if (!leaderIsFit()) {
            return;
        }
        stalledRounds.forEach(Runnable::run);
        stalledRounds.clear();
        if (diskStalls == 0 && voters().size() == nodes.size()) {
            awaitingAll.forEach(then -> scheduler.after(Timing.MILLISECOND, then));
            awaitingAll.clear();
        }
        while (diskStalls == 0
                && !uncommitted.isEmpty()
                && uncommitted.element().durableAt() <= scheduler.now()) {
            commit(uncommitted.remove().command());
        }
    }

    private void commit(Command command) {
        scheduler.trace(() -> "committed " + command);
        log.add(command);
        state.apply(command);
        followSettled();
        if (log.size() % SNAPSHOT_EVERY == 0) {
            snapshot = state.snapshot();
            snapshotIndex = log.size();
        }
        idealNodes().forEach(node -> node.catchUp(node == leader ? 0 : scheduler.millis(0.65, hostile ? 100 : 2)));
    }

    private long latency(double least, double most) {
        return hostile && scheduler.chance(0.05) ? scheduler.millis(20, 400) : scheduler.millis(least, most);
    }

    private boolean leaderIsFit() {
        return leader != null && !quorumWasLost && voters().contains(leader) && 2 * voters().size() > nodes.size();
    }

    private List<IdealNode> voters() {
        return idealNodes().stream().filter(IdealNode::canVote).toList();
    }

    private List<IdealNode> idealNodes() {
        return nodes.stream().map(IdealNode.class::cast).toList();
    }
}
