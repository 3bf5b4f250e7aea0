package tipfleet.protocol.leader;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ChainEvent;
import tipfleet.protocol.chain.ChainUpdate;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.log.Outcome;
import tipfleet.protocol.log.ReplicatedState;

/**
 * The replicated state, and what this node learned about time by watching it change.
 *
 * <p>A command is applied after it was proposed. So a span that it counts from its proposal has certainly ended that
 * long after its application here, on this node's own clock. That lets a new leader wait only for what is left.
 */
final class Replay {
    /** A copy of the chain that is further behind than this many events is replaced whole. */
    private static final int RECENT_EVENTS = 32;

    private record Step(Chain.Mark from, ChainEvent event) {}

    private final Map<String, Long> lingeringLeases = new HashMap<>();
    private ReplicatedState state = new ReplicatedState(ReplicatedState.Snapshot.EMPTY);
    private List<Step> recentSteps = List.of();
    private Chain chainBeforeTip = Chain.EMPTY;
    private long tipOrder;
    private long tipStartsBy = Timing.LONG_AGO;
    private long unknownLeasesEnd = Timing.LONG_AGO;
    private long behindSince = Timing.LONG_AGO;

    Outcome apply(Command command, long now) {
        Chain before = chain();
        Outcome outcome = state.apply(command);
        if (outcome instanceof Outcome.ChainAdvanced(ChainEvent event)) {
            remember(new Step(before.mark(), event));
            if (command instanceof Command.MoveTip move) {
                chainBeforeTip = before;
                tipOrder = chain().tipOrder();
                tipStartsBy = now + Timing.atMost(move.startsInNanos());
                behindSince = now;
            } else {
                behindSince = before.successors().isEmpty() ? now : behindSince;
            }
        } else if (outcome instanceof Outcome.ChainReplaced) {
            // No lease on the old tip was cut, so all must run out.
            startOver(now + Timing.atMost(Timing.LEASE), now);
        } else if (outcome instanceof Outcome.Applied && command instanceof Command.ChangeRoster batch) {
            lingeringLeases.values().removeIf(end -> end <= now);
            for (Command.RosterChange change : batch.changes()) {
                lingeringLeases.put(change.entry().id(), now + Timing.atMost(change.leaseLeftNanos()));
            }
        }
        return outcome;
    }

    /** A snapshot hides when its last entries were made, so the worst is assumed. */
    void restore(ReplicatedState.Snapshot snapshot, long now) {
        state = new ReplicatedState(snapshot);
        lingeringLeases.clear();
        startOver(now + Timing.atMost(Timing.MAX_HANDOVER_LEAD), now);
        unknownLeasesEnd = now + Timing.atMost(Timing.LEASE);
    }

    ReplicatedState state() {
        return state;
    }

    Chain chain() {
        return state.chain();
    }

    /** The chain as it was just before the tip last moved. */
    Chain chainBeforeTip() {
        return chainBeforeTip;
    }

    long tipOrder() {
        return tipOrder;
    }

    /** By this time, every lease on the epoch before the tip's has ended. */
    long tipStartsBy() {
        return tipStartsBy;
    }

    /** By this time, the lease of a replica that is not logged as serving has ended. */
    long lingeringLeaseEnd(String replica) {
        return lingeringLeases.getOrDefault(replica, Timing.LONG_AGO);
    }

    /** By this time, the leases of replicas whose removal is hidden in a snapshot have ended. */
    long unknownLeasesEnd() {
        return unknownLeasesEnd;
    }

    /** If the tip has successors: since when it has had some without moving. Neither a fork nor an election resets it. */
    long behindSince() {
        return behindSince;
    }

    /** The events that a copy at this version lacks, or null if it lacks none or they are forgotten. */
    @Nullable
    ChainUpdate eventsSince(long version) {
        long missing = chain().version() - version;
        if (missing <= 0 || missing > recentSteps.size()) {
            return null;
        }
        List<Step> steps = recentSteps.subList(recentSteps.size() - (int) missing, recentSteps.size());
        return new ChainUpdate.Events(version, steps.stream().map(Step::event).toList());
    }

    /** Whether this log is known never to have had that chain. One that is too old to tell is replaced whole anyway. */
    boolean contradicts(Chain.Mark mark) {
        long missing = chain().version() - mark.version();
        if (missing <= 0) {
            return !mark.equals(chain().mark());
        }
        return missing <= recentSteps.size()
                && !mark.equals(
                        recentSteps.get(recentSteps.size() - (int) missing).from());
    }

    private void startOver(long startsBy, long now) {
        recentSteps = List.of();
        chainBeforeTip = chain();
        tipOrder = chain().tipOrder();
        tipStartsBy = startsBy;
        behindSince = now;
    }

    private void remember(Step step) {
        List<Step> steps = new ArrayList<>(recentSteps);
        steps.add(step);
        recentSteps = List.copyOf(steps.subList(Math.max(0, steps.size() - RECENT_EVENTS), steps.size()));
    }
}
