package tipfleet.serving.link;

import java.util.concurrent.TimeUnit;

/**
 * Rations the frames that one of a replica's event loops gets from all of its links. Each frame books a slot, and its link waits until
 * that slot ends. So packets stop growing with the load, and frames grow instead. Pure; that loop owns it.
 */
public final class Slots {
    /** On a host with no idle time. A frame and its reply cost a small machine about 0.35 ms, so they take under a tenth of its core. */
    private static final long LONGEST_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** Where calls are cheap, packets are too. So the longest slot is the time of this many calls at most. */
    private static final int MOST_CALLS = 128;

    /** A host with more idle time books nothing. With less, slots grow evenly. */
    private static final double FREE_OVER_IDLE = 0.6;

    /** With over 25 loaded links, frames come more often than slots, so that calls still end before their clients ask again. */
    private static final long LONGEST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final long longestWaitNanos;
    private long bookedNanos;

    public Slots(long nowNanos) {
        this(LONGEST_WAIT_NANOS, nowNanos);
    }

    Slots(long longestWaitNanos, long nowNanos) {
        this.longestWaitNanos = longestWaitNanos;
        bookedNanos = nowNanos;
    }

    /** The length of a slot on a host with that share of idle time, whose calls take that long. */
    public static long lengthNanos(double idleShare, long callNanos) {
        double part = Math.clamp(1 - idleShare / FREE_OVER_IDLE, 0, 1);
        return (long) (part * Math.min(LONGEST_NANOS, MOST_CALLS * callNanos));
    }

    /** Books a slot for one frame, and returns when it ends. */
    public long book(long slotNanos, long nowNanos) {
        bookedNanos = nowNanos + Math.min(Math.max(0, bookedNanos - nowNanos) + slotNanos, longestWaitNanos);
        return bookedNanos;
    }
}
