package tipfleet.serving.answer;

import java.util.concurrent.TimeUnit;

/**
 * Until when a call's answer is of use, by this machine's monotonic clock. Between machines, only the time that is left travels.
 *
 * @param arrivedNanos since when the call has been waiting for this machine
 * @param cheapNanos when its sender gives up
 * @param costlyNanos the same, once the call has turned out to be costly
 */
public record CallDeadline(long arrivedNanos, long cheapNanos, long costlyNanos) {
    /** A refusal is prompt (P3), even after an attempt that began late, and with a loop that is 0.4 s behind. */
    public static final long CHEAP_NANOS = TimeUnit.MILLISECONDS.toNanos(1600);

    /** How long a call may wait for its turn. viem gives up at 1.1 s. */
    public static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A replica refuses a costly call by itself within 12 s, and a large answer then has to travel. */
    private static final long COSTLY_NANOS = TimeUnit.SECONDS.toNanos(20);

    private static final long ORDINARY_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Of a call that a client has been waiting for since then. */
    public static CallDeadline since(long arrivedNanos) {
        return new CallDeadline(arrivedNanos, arrivedNanos + CHEAP_NANOS, arrivedNanos + COSTLY_NANOS);
    }

    public static CallDeadline fromNow() {
        return since(System.nanoTime());
    }

    /** When to stop waiting for a proof of the tip that is asked for now. Even a late call gets time for an ordinary poll. */
    public long proofDueNanos(long nowNanos) {
        return nowNanos + Math.max(cheapNanos - nowNanos, ORDINARY_POLL_NANOS);
    }
}
