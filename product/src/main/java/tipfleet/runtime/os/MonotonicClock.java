package tipfleet.runtime.os;

/**
 * The time that the protocol's state machines are given. It may run at any rate, or stop while the machine is suspended:
 * that costs time, and never a right answer.
 */
public final class MonotonicClock {
    private static final long ORIGIN = System.nanoTime();

    private MonotonicClock() {}

    /** Nanoseconds since about when the process started, so that readings are far from the ends of a long's range. */
    public static long nanos() {
        return System.nanoTime() - ORIGIN;
    }

    /** A reading of {@link System#nanoTime}, on this clock. */
    public static long of(long systemNanos) {
        return systemNanos - ORIGIN;
    }
}
