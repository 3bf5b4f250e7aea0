package tipfleet.serving.admission;

import java.util.concurrent.TimeUnit;

/**
 * Limits how fast costly calls read while cheap ones are being answered. Any thread may use it.
 *
 * <p>A low priority does not protect cheap calls from the garbage. Large answers outlive a young collection, so at full
 * speed they fill the heap every second, and each collection of it stops all threads for 70 ms or more.
 */
public final class CostlyPace {
    static final long BYTES_PER_CORE_SECOND = 48 << 20;

    /** What may be read at once after a calm: two of the largest transactions, rendered. */
    static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final int cores;
    private volatile boolean cheapAnswered;
    private long cheapNanos;
    private long paidUntilNanos;

    public CostlyPace(int cores, long nowNanos) {
        this.cores = cores;
        cheapNanos = nowNanos - QUIET_NANOS;
        paidUntilNanos = nowNanos - BURST_NANOS;
    }

    public void answeredCheapCall() {
        if (!cheapAnswered) {
            cheapAnswered = true;
        }
    }

    /** How long a costly call must wait before it reads this much. */
    public synchronized long delayNanos(long bytes, long nowNanos) {
        if (cheapAnswered) {
            cheapAnswered = false;
            cheapNanos = nowNanos;
        }
        if (nowNanos - cheapNanos >= QUIET_NANOS) {
            return 0;
        }
        paidUntilNanos = Math.max(paidUntilNanos, nowNanos - BURST_NANOS)
                + bytes * 1_000_000_000 / (BYTES_PER_CORE_SECOND * cores);
        return Math.max(0, paidUntilNanos - nowNanos);
    }
}
