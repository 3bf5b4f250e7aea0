package tipfleet.lab.simulation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.Terms;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.log.ReplicatedState;
import tipfleet.protocol.poll.TipId;
import tipfleet.protocol.roster.RosterEntry;

/**
 * What Raft guarantees, and no more: one committed log, and one leader for each term.
 *
 * <p>A deposed leader goes on believing that it leads. A quorum round succeeds if its node led when it began, however
 * late the answer comes. Uncommitted entries may survive an election or not, and in a hostile run they come back later.
 */
final class RaftModel {
    private static final int SNAPSHOT_EVERY = 10;

    private record Proposal(Command command, long durableAt) {}

    final List<CoordinatorHost> nodes = new ArrayList<>();
    final List<Command> log = new ArrayList<>();
    final List<Settled> settledLog = new ArrayList<>();
    ReplicatedState.Snapshot snapshot = ReplicatedState.Snapshot.EMPTY;
    int snapshotIndex;
    boolean hostile;

    private final Scheduler scheduler;
    private ReplicatedState state = new ReplicatedState(ReplicatedState.Snapshot.EMPTY);
    private final Deque<Proposal> uncommitted = new ArrayDeque<>();
    private final List<Runnable> stalledRounds = new ArrayList<>();
    private CoordinatorHost leader;
    private long term = Terms.of(1, 0);
    private boolean quorumWasLost;
    private boolean electing;
    private int diskStalls;

    RaftModel(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** The last node to be elected, whatever has become of it; null before the first election. */
    CoordinatorHost leader() {
        return leader;
    }

    Chain chain() {
        return state.chain();
    }

    ReplicaState stateOf(String replica) {
        RosterEntry entry = state.roster().find(replica);
        return entry == null ? null : entry.state();
    }

    boolean isStarted() {
        return state.isStarted();
    }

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

    /** The command of an operator, who retries until it commits. */
    void submit(Command command) {
        commit(command);
    }

    void startRound(CoordinatorHost node, long roundTerm, long round) {
        if (roundTerm == term) {
            stalledRounds.add(() -> node.after(latency(1.3, 4), () -> node.roundConfirmed(roundTerm, round)));
            progress();
        }
    }

    /**
     * What Raft rules out and old disks do: the log ends earlier than it did. No node may be running.
     */
    void forgetAfter(int entries) {
        log.subList(entries, log.size()).clear();
        uncommitted.clear();
        state = new ReplicatedState(ReplicatedState.Snapshot.EMPTY);
        log.forEach(state::apply);
        snapshot = state.snapshot();
        snapshotIndex = entries;
        settledLog
                .subList((int) state.chain().settledCount(), settledLog.size())
                .clear();
    }

    /** Call before a dead node is replaced by a new process. With no quorum to rejoin, the nodes found a generation. */
    void nodeRestarts() {
        if (2 * nodes.stream().filter(CoordinatorHost::isAlive).count() <= nodes.size()) {
            quorumWasLost = true;
        }
    }

    /** Rounds go on, and nothing commits. Returns the cure. */
    Runnable stallDisks() {
        diskStalls++;
        return () -> {
            diskStalls--;
            progress();
        };
    }

    /** A node has died, paused or been isolated, or has come back. */
    void membersChanged() {
        progress();
        nodes.forEach(node -> node.catchUp(0));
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

    /** Elects someone at this instant, if a quorum can. */
    void elect() {
        List<CoordinatorHost> voters = voters();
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
            leader.oblivious(scheduler.millis(0, hostile ? 2_000 : 50), term);
        }
        leader = scheduler.pick(voters);
        term = quorumWasLost ? Terms.of(Terms.generation(term) + 1, 1) : term + 1;
        quorumWasLost = false;
        scheduler.trace(() -> leader.name + " is elected in term " + term);
        leader.elected(term);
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
        state.chain().recentSettled().stream()
                .filter(entry -> entry.sequence() == settledLog.size())
                .forEachOrdered(settledLog::add);
        if (log.size() % SNAPSHOT_EVERY == 0) {
            snapshot = state.snapshot();
            snapshotIndex = log.size();
        }
        nodes.forEach(node -> node.catchUp(node == leader ? 0 : scheduler.millis(0.65, hostile ? 100 : 2)));
    }

    private long latency(double least, double most) {
        return hostile && scheduler.chance(0.05) ? scheduler.millis(20, 400) : scheduler.millis(least, most);
    }

    private boolean leaderIsFit() {
        return leader != null && !quorumWasLost && leader.canVote() && 2 * voters().size() > nodes.size();
    }

    private List<CoordinatorHost> voters() {
        return nodes.stream().filter(CoordinatorHost::canVote).toList();
    }
}
