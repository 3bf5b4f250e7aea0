package tipfleet.serving.link;

/**
 * Says when a replica writes to a link. As a rule it writes once for each of the gateway's turns, and that write has the receipt. Every wait is
 * counted in {@link Slots}, so a host with time to spare writes at once. Pure; it lasts for one connection.
 */
final class ReplyClock {
    /** What {@link #endWork} ignores. */
    static final long NO_WORK = -1;

    /** A turn that takes long gets a write this often, so that its replica is not taken for a silent one. */
    private static final int SLOTS_BETWEEN_WRITES = 5;

    /** What is said after the receipt waits this long beyond the link's next turn, since a gateway with no call does not take it. */
    private static final int SLOTS_PAST_TURN = 2;

    /** Where the gateway rations its frames, its wait counts as this many slots, even if this host has time to spare. */
    private static final int SLOTS_IN_GATEWAYS_WAIT = 8;

    private boolean receiptDue;
    private long slotNanos;
    private long turnNanos;
    private long nextTurnNanos;
    private long wroteNanos;
    private long receipts;

    /** Of the work that began since the last receipt, what still waits for this machine, as for its disk. */
    private int unfinished;

    /** The gateway has ended a turn. It may take its next once the slot that this one booked has ended, and its own wait too. */
    void turn(long slotNanos, long slotEndNanos, long gatewaysWaitNanos, long nowNanos) {
        this.slotNanos = Math.max(slotNanos, gatewaysWaitNanos / SLOTS_IN_GATEWAYS_WAIT);
        nextTurnNanos = nowNanos + Math.max(slotEndNanos - nowNanos, gatewaysWaitNanos);
        receiptDue = true;
        turnNanos = nowNanos;
        wroteNanos = nowNanos;
    }

    boolean isReceiptDue() {
        return receiptDue;
    }

    /** Has the next receipt wait for a call or a search, for one slot at most. Returns what to give {@link #endWork}, once. */
    long beginWork() {
        unfinished++;
        return receipts;
    }

    void endWork(long work) {
        unfinished -= work == receipts ? 1 : 0;
    }

    /**
     * How much longer the next write should wait, if at all.
     *
     * @param callsLeft whether any that have arrived are yet to begin
     */
    long holdNanos(boolean callsLeft, long nowNanos) {
        if (slotNanos == 0) {
            return 0;
        } else if (callsLeft) {
            return wroteNanos + SLOTS_BETWEEN_WRITES * slotNanos - nowNanos;
        } else if (receiptDue) {
            return unfinished == 0 ? 0 : turnNanos + slotNanos - nowNanos;
        }
        return Math.max(0, nextTurnNanos - nowNanos) + SLOTS_PAST_TURN * slotNanos;
    }

    void wrote(long nowNanos) {
        wroteNanos = nowNanos;
    }

    /** The receipt goes now. */
    ReplicaStatus.Times receipt(long nowNanos) {
        receiptDue = false;
        receipts++;
        unfinished = 0;
        return new ReplicaStatus.Times(Math.max(0, nextTurnNanos - nowNanos), nowNanos - turnNanos);
    }
}
