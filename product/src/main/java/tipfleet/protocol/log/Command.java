package tipfleet.protocol.log;

import java.util.List;
import java.util.Objects;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ChainEvent;
import tipfleet.protocol.chain.Placement;

/**
 * A log entry. It carries every setting that its outcome depends on, so nodes with different settings still agree.
 *
 * <p>A command with a term rests on what that term's leader knew about leases, and does nothing once another term has
 * begun.
 */
public sealed interface Command {
    /**
     * A leader's first entry. It acts only when this has been applied, and with it everything earlier.
     *
     * @param doubt by Raft's word, the log may have lost commits from before this term; or 0
     */
    record BeginTerm(long term, long doubt) implements Command {}

    /** A post. One that 0.4.0 logged has no placement, and asked for the head. */
    record RegisterBlock(BlockInfo block, Placement placement, int maxAhead, long maxStagedBytes) implements Command {
        public RegisterBlock {
            placement = Objects.requireNonNullElse(placement, Placement.HEAD);
        }

        public RegisterBlock(BlockInfo block, int maxAhead) {
            this(block, Placement.HEAD, maxAhead, 0);
        }
    }

    /**
     * Moves the tip, unless the ledger has forked since: replicas may have discarded the block then.
     *
     * @param startsInNanos every lease on the old tip ends at most this long after the proposal
     */
    record MoveTip(long term, long lastFork, ChainEvent.TipMoved move, long startsInNanos) implements Command {}

    /**
     * Takes back from the replicas what this log has lost. The chain stays as it is unless that one supersedes it.
     *
     * @param provisional true puts the log in doubt, since others may know still more than the one that has been heard;
     *     false when all have been heard, which ends the doubt
     */
    record AdoptChain(long term, Chain chain, boolean provisional) implements Command {}

    /** A batch of joins, benchings and removals. */
    record ChangeRoster(long term, List<RosterChange> changes) implements Command {}

    /** A replica that stops serving may have a lease that runs for {@code leaseLeftNanos} after the proposal. */
    record RosterChange(RosterEntry entry, long leaseLeftNanos) {}

    /** Keeps a replica from serving, also after it restarts, or lets it serve again. */
    record Drain(String replica, boolean drained) implements Command {}
}
