package tipfleet.storage.relay;

import java.time.Duration;

/**
 * Tells which chunks of a pushed block are overdue, without knowing the pace. Pure.
 *
 * <p>The feed sends chunks in order, but for its {@link Bursts}. So when chunk 49 has come down one tree, chunks 0 to 40 are due from
 * the others. That one rule catches a parent that is dead, paused or slow, and one that dropped a chunk.
 */
final class PushProgress {
    /** Each of five hops may be stopped for 30 ms. Asking sooner would fetch chunks twice when machines are busiest. */
    static final long GRACE_NANOS = Duration.ofMillis(150).toNanos();

    private final long[] dueNanos;
    private int due;
    private int overdue;

    PushProgress(int chunks) {
        dueNanos = new long[chunks];
    }

    /** The feed has sent every chunk before this one. */
    void passed(int chunk, long nowNanos) {
        while (due < Math.min(chunk, dueNanos.length)) {
            dueNanos[due++] = nowNanos;
        }
    }

    /** The chunks below this number should have come by now. */
    int overdueBelow(long nowNanos) {
        while (overdue < due && nowNanos - dueNanos[overdue] > GRACE_NANOS) {
            overdue++;
        }
        return overdue;
    }
}
