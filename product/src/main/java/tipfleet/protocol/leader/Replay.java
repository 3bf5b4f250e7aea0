package tipfleet.protocol.leader;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ChainEvent;
import tipfleet.protocol.chain.ChainUpdate;
import tipfleet.protocol.chain.PostRules;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.log.Outcome;
import tipfleet.protocol.log.ReplicatedState;
import tipfleet.protocol.poll.TipId;

/** The replicated state, and what this node learned by watching it change. */
final class Replay {
    /** A copy of the chain that is further behind than this many events is replaced whole. */
    private static final int RECENT_EVENTS = 32;

    private ReplicatedState state = new ReplicatedState(ReplicatedState.Snapshot.EMPTY);
    private List<ChainEvent> recentEvents = List.of();
    private List<Registered> headBranch = List.of();
    private List<Registered> successors = List.of();
    private long tipOrder;
    private long behindSince = Timing.LONG_AGO;
    private long forkWaitsSince = Timing.NEVER;
    private long branchLeftSince = Timing.NEVER;
    private long headConfirmedAt = Timing.LONG_AGO;

    Outcome apply(Command command, long now) {
        Chain before = chain();
        TipId served = state.started();
        Outcome outcome = state.apply(command);
        if (outcome instanceof Outcome.ChainAdvanced(ChainEvent event, var _)) {
            List<ChainEvent> events = new ArrayList<>(recentEvents);
            events.add(event);
            recentEvents = List.copyOf(events.subList(Math.max(0, events.size() - RECENT_EVENTS), events.size()));
            behindSince = event instanceof ChainEvent.TipMoved || successors.isEmpty() ? now : behindSince;
            study();
        } else if (chain().version() != before.version()) {
            startOver(now);
        }
        if (command instanceof Command.RegisterBlock post
                && before.isHead(post.block().hash())
                && PostRules.namesHead(before, post.placement())) {
            headConfirmedAt = now;
        }
        timeForks(!Objects.equals(served, state.started()), now);
        return outcome;
    }

    void restore(ReplicatedState.Snapshot snapshot, long now) {
        state = new ReplicatedState(snapshot);
        timeForks(false, now);
        startOver(now);
    }

    ReplicatedState state() {
        return state;
    }

    Chain chain() {
        return state.chain();
    }

    long tipOrder() {
        return tipOrder;
    }

    List<Registered> headBranch() {
        return headBranch;
    }

    List<Registered> successors() {
        return successors;
    }

    /** If the tip has successors: since when it has had some without moving. Neither a fork nor an election resets it. */
    long behindSince() {
        return behindSince;
    }

    /** The events that a copy at this version lacks, or null if it lacks none or they are forgotten. */
    @Nullable
    ChainUpdate eventsSince(long version) {
        long missing = chain().version() - version;
        if (missing <= 0 || missing > recentEvents.size()) {
            return null;
        }
        return new ChainUpdate.Events(
                version, recentEvents.subList(recentEvents.size() - (int) missing, recentEvents.size()));
    }

    /** Since when the tip has had a fork to follow, or {@link Timing#NEVER}. No election resets it. */
    long forkedSince() {
        return Math.min(forkWaitsSince, branchLeftSince);
    }

    /** Since when a fork has waited to become the head, or {@link Timing#NEVER}. */
    long forkWaitsSince() {
        return forkWaitsSince;
    }

    /** When a publisher last said that the ledger stands on the head. */
    long headConfirmedAt() {
        return headConfirmedAt;
    }

    private void timeForks(boolean newTip, long now) {
        long since = newTip ? now : Math.min(now, forkedSince());
        branchLeftSince = state.servesLeftBranch() ? since : Timing.NEVER;
        forkWaitsSince = state.waitingFork() == null ? Timing.NEVER : Math.min(now, forkWaitsSince);
    }

    private void startOver(long now) {
        recentEvents = List.of();
        behindSince = now;
        study();
    }

    /** Each renewal needs these, so they are worked out once for each change of the chain. */
    private void study() {
        tipOrder = chain().tipOrder();
        headBranch = chain().headBranch();
        successors = chain().successors();
    }
}
