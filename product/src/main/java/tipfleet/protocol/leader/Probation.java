package tipfleet.protocol.leader;

import tipfleet.protocol.Timing;

/**
 * Tells a sick machine from a busy one. A benched replica returns as soon as it has caught up, unless it was late with five
 * blocks in a row. Then it must first be on time with one. The bench has taken its queries away, so one that was only busy
 * passes at once, and a sick one stays out and costs the tip no more graces.
 */
final class Probation {
    /** One block of a ledger that makes one every 2 s. A quieter ledger leaves a replica time enough. */
    private static final long ONE_BLOCK = 3 * Timing.SECOND;

    /** Healthy machines are often late two or three times running, after a fork or a stall. */
    private static final int TOO_MANY_IN_A_ROW = 5;

    /** On a lossy link, half of the blocks may be on time. Five in a row seldom are. */
    private static final long TRIAL_IN_A_SLOW_ZONE = 10 * Timing.SECOND;

    private int benchingsInARow;
    private long lateAt = Timing.LONG_AGO;
    private long returnedAt = Timing.LONG_AGO;
    private long lacksTipSince = Timing.NEVER;
    private long benchedAt = Timing.LONG_AGO;

    /** It has passed a whole trial, and has since been late only while it had queries. Its zone's others need it back soon. */
    private boolean onlyBusy;

    void benched(long now) {
        benchingsInARow = now - returnedAt <= ONE_BLOCK ? benchingsInARow + 1 : 1;
        benchedAt = now;
        lateAt = now;
        lacksTipSince = Timing.NEVER;
    }

    /** Called while it does not serve, when the tip moves and at each report. Late means that it would have been benched. */
    void observe(boolean holdsTip, long grace, long now) {
        if (now - lacksTipSince > grace) {
            lateAt = now;
            onlyBusy &= now - benchedAt < ONE_BLOCK / 2;
        }
        lacksTipSince = holdsTip ? Timing.NEVER : Math.min(lacksTipSince, now);
    }

    /** Nothing is known of how it did before. */
    void joined(long now) {
        lateAt = now;
    }

    boolean isOverInASlowZone(long now) {
        return onlyBusy ? now - benchedAt >= ONE_BLOCK : now - lateAt >= TRIAL_IN_A_SLOW_ZONE;
    }

    boolean isOver(long now) {
        return benchingsInARow < TOO_MANY_IN_A_ROW || now - lateAt >= ONE_BLOCK;
    }

    void returned(long now) {
        returnedAt = now;
        onlyBusy |= isOverInASlowZone(now);
    }
}
