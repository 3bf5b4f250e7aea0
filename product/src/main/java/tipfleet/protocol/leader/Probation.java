package tipfleet.protocol.leader;

import tipfleet.protocol.Timing;

/**
 * Keeps a slow machine from flapping in and out of the serving set. After one stall a replica returns as soon as it
 * has caught up. If it is benched again soon, it must first be on time for 4 s, then 8, 16 and 32.
 */
final class Probation {
    private static final long FIRST = 4 * Timing.SECOND;
    private static final long LONGEST = 32 * Timing.SECOND;
    private static final long FORGIVEN_AFTER = 60 * Timing.SECOND;

    private long length;
    private long lateAt = Timing.LONG_AGO;
    private long returnedAt = Timing.LONG_AGO;
    private long lacksTipSince = Timing.NEVER;

    void benched(long now) {
        length = now - returnedAt > FORGIVEN_AFTER ? 0 : Math.clamp(2 * length, FIRST, LONGEST);
        lateAt = now;
        lacksTipSince = Timing.NEVER;
    }

    /** Called while benched, when the tip moves and at each report. Late means that it would have been benched. */
    void observe(boolean holdsTip, long grace, long now) {
        if (now - lacksTipSince > grace) {
            lateAt = now;
        }
        lacksTipSince = holdsTip ? Timing.NEVER : Math.min(lacksTipSince, now);
    }

    boolean isOver(long now) {
        return now - lateAt >= length;
    }

    void returned(long now) {
        returnedAt = now;
    }
}
