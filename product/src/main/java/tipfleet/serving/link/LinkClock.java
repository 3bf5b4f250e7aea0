package tipfleet.serving.link;

import java.util.concurrent.TimeUnit;

/**
 * Says when a gateway may send a link's next frame, and what the receipts show of its replica. One frame is on its way at most, and the next
 * waits for as long as that one's receipt asks, and for the gateway's own slots. Pure; it lasts for one connection.
 */
public final class LinkClock {
    /** Longer than two reads of the archive, so an empty frame seldom goes beside a call that waits for those. */
    private static final long BUSY_BEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(80);

    private static final long IDLE_BEAT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final GatewaySlots slots;
    private boolean inFlight;
    private boolean full;
    private long sentNanos;
    private long heardNanos;
    private long receiptNanos;
    private long ownWaitNanos;
    private long waitNanos;

    /** From the last frame to its receipt. */
    private long tookNanos;

    /** The least that any frame and its receipt have spent on their way, or 0 before the first receipt. */
    private long roundTripNanos;

    public LinkClock(GatewaySlots slots, long nowNanos) {
        this.slots = slots;
        heardNanos = nowNanos;
        receiptNanos = nowNanos;
    }

    /** Whether the last frame's receipt is still to come. */
    public boolean isInFlight() {
        return inFlight;
    }

    /** What is left of the wait that began with the last receipt. */
    public long nanosUntilTurn(long nowNanos) {
        return Math.max(0, receiptNanos + waitNanos - nowNanos);
    }

    /** Whether a frame is due even with no call in it, so that a replica which has stopped is noticed. */
    public boolean needsBeat(boolean inUse, long nowNanos) {
        return !inFlight && nowNanos - receiptNanos > (inUse ? BUSY_BEAT_NANOS : IDLE_BEAT_NANOS);
    }

    /** Returns how long the gateway's own slots will keep the next frame back. */
    public long sent(long nowNanos) {
        inFlight = true;
        sentNanos = nowNanos;
        ownWaitNanos = slots.book(roundTripNanos, nowNanos);
        return ownWaitNanos;
    }

    /** Any bytes have come. */
    public void heard(long nowNanos) {
        heardNanos = nowNanos;
    }

    /**
     * What was last heard is the receipt.
     *
     * @param heldNanos how long the replica had the frame. If that passed for distance, a busy replica's window would grow with its queue
     */
    public void receipt(long askedWaitNanos, long heldNanos) {
        inFlight = false;
        receiptNanos = heardNanos;
        tookNanos = heardNanos - sentNanos;
        waitNanos = Math.max(askedWaitNanos, ownWaitNanos - tookNanos);
        long travelNanos = Math.max(1, tookNanos - heldNanos);
        roundTripNanos = roundTripNanos == 0 ? travelNanos : Math.min(roundTripNanos, travelNanos);
    }

    /** What the last receipt said of the replica's processor. */
    public void setFull(boolean said) {
        full = said;
    }

    public boolean isFull() {
        return full;
    }

    /** How long the receipt has been overdue, with nothing else heard. */
    public long silenceNanos(long nowNanos) {
        return inFlight ? Math.max(0, Math.min(nowNanos - sentNanos, nowNanos - heardNanos) - roundTripNanos) : 0;
    }

    /** What a frame takes by the latest evidence: the wait for its slot, and the time until its receipt. */
    public long delayNanos(long nowNanos) {
        return waitNanos + Math.max(tookNanos, inFlight ? nowNanos - sentNanos : 0);
    }

    /** How many calls may be unsettled. Those that travel or wait for a slot make no queue at the replica, so they come on top of its window. */
    public int room(LinkWindow window) {
        return window.size() + (int) (window.size() * (roundTripNanos + waitNanos) / WindowSizer.WORK_NANOS);
    }
}
