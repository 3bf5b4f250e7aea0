package tipfleet.storage.archive;

/**
 * How many reads a process's queries may have at the archive at once. If a whole fleet filled the archive's queues with them, or used up its
 * rate, sealing would wait too. An unsealed window then evicts more, which makes more reads, until the tip stops.
 *
 * <p>It is the lower of two numbers. One is what the archive has lately answered in {@link #QUEUE_SECONDS}, which stays ahead of any load
 * that it answers faster than that. The other works as TCP's window does: it falls with each throttled request, and rises with each answer.
 *
 * <p>A store that is full only gets slower with more reads, and calls that are slow are sent again. So while reads overflow the limit, the
 * first number allows only one and a half times what a read would take with no queue in the store. Such a queue delays every read, so it is
 * measured by the rise of the median. Hosts that stand still now and then raise only the mean, and fewer reads would not help with those.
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

    private static final double FULL_TIMES_UNQUEUED = 1.5;

    /**
     * The time of a read is averaged over the last second's, or at least so many. A pause of this process delays all the reads under way, and
     * would look like a queue in the store if the median were of those alone.
     */
    private static final int FEWEST_AVERAGED = 64;

    /** The share of throttled requests is averaged over so many. */
    private static final int SHARE_AVERAGED = 512;

    /** The calm median follows a rise this slowly, so that the start of an overload hardly moves it. */
    private static final double RISING_SECONDS = 60;

    private double answeredPerSecond;
    private double readSeconds;
    private double medianSeconds;
    private double throttledShare;
    private double calmMedianSeconds = QUEUE_SECONDS;
    private boolean full;
    private double window = MOST;
    private long agedNanos;
    private long quietFromNanos;

    int places() {
        return (int) Math.min(window, placesForItsSpeed());
    }

    /** About how many reads end in that time. */
    double answersIn(long nanos) {
        return answeredPerSecond * nanos / 1e9;
    }

    /** Whether more than stray requests are throttled, or reads take over twice as long as they would with no queue in the store. */
    boolean isStrained() {
        return throttledShare > GAIN_BY_AN_ANSWER / 2 || readSeconds > 2 * unqueuedSeconds();
    }

    /** Says whether more reads come than the store answers. */
    void setFull(boolean overflowing) {
        full = overflowing;
    }

    /** Brings it up to that time. The rate of answers decays with a time constant of one second. */
    void age(long nowNanos) {
        answeredPerSecond *= Math.exp((agedNanos - nowNanos) / 1e9);
        // A store that is slow with the fewest reads is slow for reasons of its own.
        boolean follows = medianSeconds < calmMedianSeconds || placesForItsSpeed() == LEAST;
        if (readSeconds > 0 && (follows || !full)) {
            double kept = Math.exp((agedNanos - nowNanos) / 1e9 / (follows ? 1 : RISING_SECONDS));
            calmMedianSeconds = medianSeconds + (calmMedianSeconds - medianSeconds) * kept;
        }
        if (window < MOST && nowNanos > quietFromNanos) {
            window = Math.min(MOST, window * Math.pow(2, (nowNanos - Math.max(agedNanos, quietFromNanos)) / 1e9));
        }
        agedNanos = nowNanos;
    }

    void answered(long tookNanos) {
        double seconds = Math.min(tookNanos / 1e9, 2 * QUEUE_SECONDS);
        if (readSeconds == 0) {
            readSeconds = seconds;
            medianSeconds = seconds;
        }
        double averaged = Math.max(FEWEST_AVERAGED, answeredPerSecond);
        readSeconds += (seconds - readSeconds) / averaged;
        // Equal steps up and down come to rest at the median.
        medianSeconds = Math.max(0, medianSeconds + Math.signum(seconds - medianSeconds) * readSeconds / averaged);
        answeredPerSecond++;
        throttledShare -= throttledShare / SHARE_AVERAGED;
        window = Math.min(MOST, window + GAIN_BY_AN_ANSWER + GAIN_BY_A_WINDOW / window);
    }

    void throttled() {
        throttledShare += (1 - throttledShare) / SHARE_AVERAGED;
        window = Math.max(1, Math.min(window, placesFor(QUEUE_SECONDS)) - 1);
        quietFromNanos = agedNanos + QUIET_NANOS;
    }

    /** The mean time of a read, less the store's queue. */
    private double unqueuedSeconds() {
        return Math.max(calmMedianSeconds, readSeconds - Math.max(0, medianSeconds - calmMedianSeconds));
    }

    private double placesForItsSpeed() {
        return placesFor(full ? Math.min(QUEUE_SECONDS, FULL_TIMES_UNQUEUED * unqueuedSeconds()) : QUEUE_SECONDS);
    }

    private double placesFor(double seconds) {
        return Math.clamp(answeredPerSecond * seconds, LEAST, MOST);
    }
}
