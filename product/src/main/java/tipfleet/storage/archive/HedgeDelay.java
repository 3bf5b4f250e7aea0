package tipfleet.storage.archive;

import java.util.concurrent.TimeUnit;

/** How long a request to a bucket may take before a copy is sent. Any thread may use it, though threads may lose each other's samples. */
final class HedgeDelay {
    private static final long LEAST_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    private final double timesUsual;

    /** A moving mean. */
    private volatile long usualNanos = LEAST_NANOS;

    HedgeDelay(double timesUsual) {
        this.timesUsual = timesUsual;
    }

    long nanos() {
        return Math.max(LEAST_NANOS, (long) (timesUsual * usualNanos));
    }

    void answeredAfter(long nanos) {
        long usual = usualNanos;
        usualNanos = usual + (nanos - usual) / 16;
    }
}
