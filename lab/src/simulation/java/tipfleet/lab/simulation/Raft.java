package tipfleet.lab.simulation;

import java.util.ArrayList;
import java.util.List;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.LogPage;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.log.ReplicatedState;
import tipfleet.protocol.poll.TipId;
import tipfleet.protocol.roster.RosterEntry;

/**
 * The coordinator's replicated log, as the rest of the simulation sees it. {@link IdealRaft} is quick, and has timings
 * more hostile than any real network's. {@link RealRaft} is the product's own code, recovery included.
 */
abstract class Raft {
    final List<SimulatedCoordinator> nodes = new ArrayList<>();
    /** The commands that have committed. */
    final List<Command> log = new ArrayList<>();

    final List<Settled> settledLog = new ArrayList<>();
    boolean hostile;

    /** The newest committed state. */
    ReplicatedState state = new ReplicatedState(ReplicatedState.Snapshot.EMPTY);

    SimulatedCoordinator leader;

    /** Starts a process for this seat, on its disk. */
    abstract SimulatedCoordinator newNode(int index);

    /** A node has died, paused or been isolated, or has come back. */
    abstract void membersChanged();

    /** Moves the leadership, if a quorum can. */
    abstract void elect();

    /** The command of an operator, who retries until it commits. */
    abstract void submit(Command.Drain command);

    /** Rounds go on, and nothing commits. Returns the cure. */
    abstract Runnable stallDisks();

    /** Copies every node's disk. Returns the restore, for a moment when no node runs. */
    abstract Runnable backUp();

    /** Null unless the running generation has started a tip. */
    abstract TipId startedInThisGeneration();

    /** Requires that a leader acts soon, now that the faults have stopped. */
    abstract void awaitLeader();

    /** The last node to be elected, whatever has become of it; null before the first election. */
    SimulatedCoordinator leader() {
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

    /** Brings the settled log into line with the state, which after a restore or a rewind may have less. */
    void followSettled() {
        Chain chain = state.chain();
        settledLog
                .subList((int) Math.min(LogPage.firstRemembered(chain), settledLog.size()), settledLog.size())
                .clear();
        chain.recentSettled().stream()
                .filter(entry -> entry.sequence() == settledLog.size())
                .forEachOrdered(settledLog::add);
    }
}
