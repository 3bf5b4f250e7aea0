package tipfleet.serving.usage;

import java.util.concurrent.TimeUnit;

/**
 * Chooses the requests whose {@link Bill}s stand for all in the metrics of waits. A quiet event loop times them all, and a busy
 * one a few, since timing costs several percent of a request. One event loop owns it.
 */
public final class RequestSampler {
    private static final int MOST_FOR_ONE = 64;
    private static final long QUIET_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private int untimed;
    private long timedNanos;

    /** How many requests this one stands for, itself included, or 0 if it is not to be timed. */
    public int weightOf(long arrivedNanos) {
        if (++untimed < MOST_FOR_ONE && Math.abs(arrivedNanos - timedNanos) < QUIET_NANOS) {
            return 0;
        }
        int weight = untimed;
        untimed = 0;
        timedNanos = arrivedNanos;
        return weight;
    }
}
