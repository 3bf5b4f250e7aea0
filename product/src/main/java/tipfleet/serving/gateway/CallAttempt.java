package tipfleet.serving.gateway;

import java.net.InetAddress;
import java.util.concurrent.TimeUnit;
import tipfleet.protocol.poll.TipId;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.RequestTrace.Wait;
import tipfleet.serving.api.Answer;
import tipfleet.serving.link.CallLink;

/** One replica's chance to answer a {@link HedgedCall}. Pure. */
final class CallAttempt implements CallLink.Caller {
    /** Longer than a read from the archive. A query that a live replica keeps for longer may be stuck on its disk. */
    static final long LONG_WORK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    final LinkedReplica replica;
    final long sentNanos;

    private final HedgedCall call;
    private final Forwarder forwarder;
    private int id;
    private boolean heardOf;
    private boolean costly;
    private boolean meeting;

    /** Since when the call has waited only for its replica. */
    private long keptSinceNanos;

    private boolean over;
    private boolean cancelled;
    private boolean wasRefused;

    CallAttempt(HedgedCall call, Forwarder forwarder, LinkedReplica replica, long sentNanos) {
        this.call = call;
        this.forwarder = forwarder;
        this.replica = replica;
        this.sentNanos = sentNanos;
        keptSinceNanos = sentNanos;
    }

    void send(TipId tip, Call asked) {
        id = replica.link.send(tip, asked, this, sentNanos);
        over = id == CallLink.NOT_SENT;
        if (over) {
            forwarder.watch(call);
        } else {
            forwarder.sent(this);
        }
    }

    boolean isOver() {
        return over;
    }

    boolean wasCancelled() {
        return cancelled;
    }

    /** Whether its replica has found the call costly. */
    boolean isCostly() {
        return costly;
    }

    boolean wasRefused() {
        return wasRefused;
    }

    /** Whether an answer may still come, from a replica that is alive. */
    boolean hasHope(long nowNanos) {
        return !over && !replica.isSilent(nowNanos);
    }

    /**
     * Whether another replica would probably answer sooner: this one has stalled for half of the delay, or has kept the call for very long outside an
     * overload. A call that is slow at a replica which replies is slow because of what it asks, or of load, and a hedge would only repeat the work.
     * So would one for a call that waits for this gateway.
     */
    boolean isLate(long delayNanos, long nowNanos) {
        if (meeting || nowNanos - sentNanos < delayNanos) {
            return false;
        }
        return replica.hasStalled(delayNanos / 2, nowNanos)
                || (nowNanos - keptSinceNanos >= LONG_WORK_NANOS && !replica.isOverloaded());
    }

    /** Has its call do whatever is due. */
    void review(long nowNanos) {
        if (!over) {
            call.advance(nowNanos);
        }
    }

    void cancel() {
        if (!over) {
            over = true;
            cancelled = true;
            replica.link.cancel(id);
        }
    }

    @Override
    public InetAddress client() {
        return call.client();
    }

    @Override
    public void waitsElsewhere() {
        call.waitsFor(Wait.ARCHIVE);
        timeFirstReply();
    }

    @Override
    public void meeting(boolean underWay) {
        keptSinceNanos = forwarder.nowNanos();
        meeting = underWay;
        call.waitsFor(underWay ? Wait.ARCHIVE : Wait.REPLICA);
    }

    @Override
    public void turnedCostly() {
        call.turnedCostly(this, costly);
        costly = true;
    }

    @Override
    public void answered(boolean namesTip, Answer answer) {
        over = true;
        timeFirstReply();
        replica.answered(forwarder.nowNanos());
        forwarder.budget.earn(1);
        call.answered(namesTip, answer);
    }

    @Override
    public void refused(Refused refused) {
        // A broken link tells all of its calls, and an earlier one may have ended this.
        if (!over) {
            over = true;
            wasRefused = true;
            call.refused(this, refused);
        }
    }

    /** The hedges' delay follows this time, which leaves out the archive's. */
    private void timeFirstReply() {
        if (!heardOf) {
            heardOf = true;
            forwarder.hedging.answered(forwarder.nowNanos() - sentNanos);
        }
    }
}
