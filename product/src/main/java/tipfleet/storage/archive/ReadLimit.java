package tipfleet.storage.archive;

/**
 * How many reads a process's queries may have at the archive at once. If a whole fleet filled the archive's queues with them, or used up its
 * rate, sealing would wait too. An unsealed window then evicts more, which makes more reads, until the tip stops.
 *
 * <p>It is the lower of two numbers. One is what the archive has lately answered in {@link #QUEUE_SECONDS}, which stays ahead of any load
 * that it answers faster than that. The other works as TCP's window does: it falls with each throttled request, and rises with each answer.
 * It is pure, and one thread may use it.
 */
final class ReadLimit {
    private static final double QUEUE_SECONDS = 0.3;

    /** Unless the store throttles. */
    private static final int LEAST = 32;

    /** A gateway has about 200 under way at 6,000 reads a second, and several times as many after a stall. */
    private static final int MOST = 1024;

    /** A throttled request costs one place, so the window holds steady while 1 request in 50 is throttled. Stray refusals leave it open. */
    private static final double GAIN_BY_AN_ANSWER = 0.02;

    /** Divided by the window, and added to that. Small windows so gain on large ones, until processes have equal shares. */
    private static final double GAIN_BY_A_WINDOW = 0.1;

    /** Once nothing has been throttled for so long, the window also doubles each second, so that it reopens without load too. */
    private static final long QUIET_NANOS = 1_000_000_000;

    private double answeredPerSecond;
    private double window = MOST;
    private long agedNanos;
    private long quietFromNanos;

    int places() {
        return (int) Math.min(window, placesForItsSpeed());
    }

    /** Brings it up to that time. The rate of answers decays with a time constant of one second. */
    void age(long nowNanos) {
        answeredPerSecond *= Math.exp((agedNanos - nowNanos) / 1e9);
        if (window < MOST && nowNanos > quietFromNanos) {
            window = Math.min(MOST, window * Math.pow(2, (nowNanos - Math.max(agedNanos, quietFromNanos)) / 1e9));
        }
        agedNanos = nowNanos;
    }

    void answered() {
        answeredPerSecond++;
        window = Math.min(MOST, window + GAIN_BY_AN_ANSWER + GAIN_BY_A_WINDOW / window);
    }

    void throttled() {
        window = Math.max(1, Math.min(window, placesForItsSpeed()) - 1);
        quietFromNanos = agedNanos + QUIET_NANOS;
    }

    private double placesForItsSpeed() {
        return Math.clamp(answeredPerSecond * QUEUE_SECONDS, LEAST, MOST);
    }
}
