package tipfleet.protocol.leader;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ChainEvent;
import tipfleet.protocol.chain.Rewind;
import tipfleet.protocol.chain.RewindPlan;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.log.Command;

/** Carries out a committed {@link Rewind}, with no feed and no publisher. The chain shows how far earlier leaders have come. */
final class Crossing {
    private static final long READ_AGAIN_AFTER = Timing.SECOND;

    private final long term;
    private final int maxAhead;
    private final TipChange tipChange;
    private final Effects effects;
    private @Nullable RewindPlan plan;
    private long nextReadAt;
    private boolean waiting;

    /** A generation crosses only the rewind that it began with, so a term has at most one plan. */
    Crossing(long term, int maxAhead, Chain chain, TipChange tipChange, Effects effects, long now) {
        this.term = term;
        this.maxAhead = maxAhead;
        this.tipChange = tipChange;
        this.effects = effects;
        nextReadAt = chain.isCrossing() ? now : Timing.NEVER;
    }

    void advance(Chain chain, long now) {
        Rewind rewind = chain.rewind();
        if (rewind == null || waiting) {
            nextReadAt = Timing.NEVER;
        } else if (chain.isFrozen()) {
            waiting = true;
            effects.endGeneration(term);
        } else if (plan != null) {
            propose(plan.next(chain, maxAhead), chain);
        } else if (now >= nextReadAt) {
            nextReadAt = now + READ_AGAIN_AFTER;
            effects.readRewindPlan(rewind.plan());
        }
    }

    void planRead(Hash digest, RewindPlan read, Chain chain) {
        if (chain.rewind() != null && chain.rewind().plan().equals(digest)) {
            plan = read;
            nextReadAt = Timing.NEVER;
        }
    }

    /** A record writes the pages of the abandoned entries, which lets the chain forget them. */
    void committed(ChainEvent.RewindStep step, long now) {
        waiting = false;
        if (step instanceof ChainEvent.BlocksAbandoned) {
            tipChange.writeRecord(now);
        }
    }

    long nextDeadline() {
        return nextReadAt;
    }

    private void propose(ChainEvent.@Nullable RewindStep step, Chain chain) {
        if (step != null && tipChange.paged().allows(chain, step)) {
            waiting = true;
            effects.propose(term, new Command.ContinueRewind(term, step));
        }
    }
}
