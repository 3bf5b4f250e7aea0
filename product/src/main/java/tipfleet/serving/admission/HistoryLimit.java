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
 *
 * <p>Some full machines are slow at any limit, and a low one would only lose their answers. Others finish so few calls that only a low one
 * makes them quick. Only a trial tells the two apart.
 */
public final class HistoryLimit {
    /** A client asks a second time after 250 ms. If admitted calls took that long, each would be worked on twice. */
    static final long TARGET_NANOS = TimeUnit.MILLISECONDS.toNanos(180);

    /** The limit is lower only for as long as that loses hardly any answers. */
    static final int USUAL_LEAST = 32;

    private static final int LEAST = 4;

    /** What a limit under the usual least aims at. */
    private static final long SLOW_TARGET_NANOS = TimeUnit.MILLISECONDS.toNanos(220);

    private static final double NEARLY_ALL = 0.8;
    private static final long BETWEEN_TRIALS_NANOS = TimeUnit.SECONDS.toNanos(10);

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

    /** The rate with at least the usual least of calls under way. Infinite if there were fewer, or a trial is not due. */
    private double provenPerNano = Double.POSITIVE_INFINITY;

    private long nextTrialNanos;

    public HistoryLimit(BooleanSupplier machineIsFull, long nowNanos) {
        this.machineIsFull = machineIsFull;
        periodNanos = nowNanos;
        nextTrialNanos = nowNanos;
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
        double perNano = calls / elapsedNanos;
        limit = Math.min(MOST, tooMany ? Math.max(perNano * TARGET_NANOS, least(perNano, nowNanos)) : limit * GROWTH);
        calls *= MEMORY;
        callNanos *= MEMORY;
        elapsedNanos *= MEMORY;
    }

    private double least(double perNano, long nowNanos) {
        if (limit >= USUAL_LEAST) {
            boolean due = callNanos / elapsedNanos > NEARLY_ALL * USUAL_LEAST && nowNanos - nextTrialNanos >= 0;
            provenPerNano = due ? perNano : Double.POSITIVE_INFINITY;
        } else if (perNano < NEARLY_ALL * provenPerNano) {
            provenPerNano = Double.POSITIVE_INFINITY;
            nextTrialNanos = nowNanos + BETWEEN_TRIALS_NANOS;
        }
        return Math.clamp(provenPerNano * SLOW_TARGET_NANOS, LEAST, USUAL_LEAST);
    }
}
