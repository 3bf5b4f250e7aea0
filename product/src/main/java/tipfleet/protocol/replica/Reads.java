package tipfleet.protocol.replica;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ReadMode;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Tip;
import tipfleet.protocol.message.ToReplica;

/** Turns grants into the two kinds of leave to answer: a permit for leased reads, and confirmations for waiting ones. */
final class Reads {
    private final ReadMode mode;
    private final Lease lease = new Lease();
    private final WaitingReads waiting = new WaitingReads();
    private @Nullable Tip grantedTip;
    private @Nullable Tip previousTip;

    Reads(ReadMode mode) {
        this.mode = mode;
    }

    /** Takes a grant for a tip that this replica holds and may serve. */
    void granted(Tip tip, Chain chain, ToReplica.Grant grant, LeaderClock clock, long now) {
        if (!tip.equals(grantedTip)) {
            // A tip that has already settled may be merged away at any moment.
            boolean usable = grantedTip != null
                    && grantedTip.epoch() == tip.epoch() - 1
                    && chain.find(grantedTip.block().hash()) != null;
            previousTip = usable ? grantedTip : null;
            grantedTip = tip;
        }
        boolean started = grant.notBefore() <= grant.stamp();
        long notBefore = started ? Timing.LONG_AGO : clock.latest(grant.notBefore());
        // Until a committed handover takes effect, nothing can move the old tip, so that needs no lease.
        Tip outgoing = !started && grant.exactStart() ? previousTip : null;
        long renewal = grant.renewal().number();
        waiting.confirm(renewal, outgoing == null ? tip : outgoing, outgoing == null ? notBefore : Timing.LONG_AGO);
        if (mode == ReadMode.LEASE) {
            if (outgoing != null) {
                lease.replace(new ReadPermit(outgoing, Timing.LONG_AGO, clock.earliest(grant.notBefore())), now);
            }
            lease.replace(new ReadPermit(tip, notBefore, clock.earliest(grant.until())), now);
        }
    }

    /** The next tip may be of another history, in which the one granted last did not come before it. */
    void forgetTip() {
        grantedTip = null;
    }

    void endLeaseBy(long until, long now) {
        lease.shorten(until, now);
    }

    void await(Consumer<Confirmation> callback, long nextRenewal, long now) {
        waiting.add(callback, nextRenewal, now);
    }

    /** Decides for whichever waiting reads it can. A running lease outranks a reason to refuse. */
    void advance(Confirmation.@Nullable Refusal refusal, long now) {
        lease.advance(now);
        ReadPermit permit = lease.current();
        if (permit != null && permit.covers(now)) {
            waiting.decideAll(new Confirmation.Confirmed(permit.tip()));
        } else if (refusal != null) {
            waiting.decideAll(refusal);
        }
        waiting.advance(now);
    }

    @Nullable
    ReadPermit permit() {
        return lease.current();
    }

    /** Whether some read arrived after this renewal was sent, and has no permit to wait for. */
    boolean needRenewalAfter(long renewal) {
        return lease.current() == null && waiting.needRenewalAfter(renewal);
    }

    long nextDeadline(long now) {
        return Math.min(lease.nextChange(now), waiting.nextDeadline());
    }
}
