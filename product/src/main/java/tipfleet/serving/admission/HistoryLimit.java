package tipfleet.serving.admission;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * How many of a loop's calls may be waiting for owners or the archive. Pure; that loop owns it.
 *
 * <p>Such a call does most of its work after it has left its link's window, some of it on other replicas. With no limit, a full
 * machine begins them all and finishes none in time. So while it is full and they are slow, the limit is what it has lately
 * finished in {@link #TARGET_NANOS}. On a machine with time to spare, slow calls are the archive's doing, and a limit would only
 * hold up those that an owner can answer.
 */
public final class HistoryLimit {
    /** A client asks a second time after 250 ms. If admitted calls took that long, each would be worked on twice. */
    static final long TARGET_NANOS = TimeUnit.MILLISECONDS.toNanos(180);

    /** Every hand-over between threads is slow on a full machine, however few calls it has. A lower limit would only lose answers. */
    static final int LEAST = 32;

    static final int MOST = 1000;

    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final double GROWTH = 1.2;

    /** What the past counts after each period, so that one import's burst does not decide the rate. */
    private static final double MEMORY = 0.75;

    private final BooleanSupplier machineIsFull;
    private double limit = MOST;
    private long periodNanos;
    private double calls;
    private double callNanos;
    private double elapsedNanos;

    public HistoryLimit(BooleanSupplier machineIsFull, long nowNanos) {
        this.machineIsFull = machineIsFull;
        periodNanos = nowNanos;
    }

    public int calls() {
        return (int) limit;
    }

    public void finished(long tookNanos, long nowNanos) {
        calls++;
        callNanos += tookNanos;
        if (nowNanos - periodNanos < PERIOD_NANOS) {
            return;
        }
        elapsedNanos += Math.min(nowNanos - periodNanos, 2 * PERIOD_NANOS);
        periodNanos = nowNanos;
        boolean tooMany = callNanos / calls > TARGET_NANOS && machineIsFull.getAsBoolean();
        limit = Math.clamp(tooMany ? calls / elapsedNanos * TARGET_NANOS : limit * GROWTH, LEAST, MOST);
        calls *= MEMORY;
        callNanos *= MEMORY;
        elapsedNanos *= MEMORY;
    }
}
