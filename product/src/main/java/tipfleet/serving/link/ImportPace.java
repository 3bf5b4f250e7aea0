package tipfleet.serving.link;

import static tipfleet.protocol.Timing.MILLISECOND;
import static tipfleet.protocol.Timing.SECOND;

import tipfleet.serving.admission.ImportState;

/**
 * Limits the calls that one of a busy replica's loops gets while imports are late. Pure; that loop owns it.
 *
 * <p>A query thread's sleep saves nothing of what its packets cost, which may be most of the core. So the calls must not be sent. Each call
 * books a turn, and its reply tells the link to pause until then. With 90 links and 100 calls a second, a turn is 10 ms after the last, and
 * every link pauses for 0.9 s. The limit is in force after one reply on each link, and takes no packet of its own.
 */
final class ImportPace {
    private static final double HALVING_NANOS = 150 * MILLISECOND;

    /** While blocks are still lacking. So a replica that catches up stores about one a second, and leaves the rest to queries. */
    private static final double DOUBLING_NANOS = SECOND;

    /** Of the calls that came before. A replica that can never catch up still answers these. */
    private static final double LEAST_SHARE = 1 / 16.0;

    /** So few calls take nothing from an import that matters. */
    private static final double LEAST_PER_NANO = 20.0 / SECOND;

    /** A link that pauses for longer would ping. */
    private static final long LONGEST_PAUSE_NANOS = 2 * SECOND;

    private static final double MOST_LAGGED = 0.4;
    private static final long STEP_NANOS = 20 * MILLISECOND;
    private static final double MEMORY_NANOS = 500 * MILLISECOND;

    /** The rate of calls, as of the last time without a limit. */
    private double freePerNano;

    private double share = 1;
    private int uncounted;
    private int uncountedLagged;

    /** The part of the last calls whose links had a long lag. */
    private double laggedPart;

    private long steppedNanos;
    private long bookedNanos;

    ImportPace(long nowNanos) {
        steppedNanos = nowNanos;
        bookedNanos = nowNanos;
    }

    /** Infinite if there is no limit. */
    double callsPerNano() {
        return share < 1 ? Math.max(LEAST_PER_NANO, share * freePerNano) : Double.POSITIVE_INFINITY;
    }

    /** A call has come. Returns when its link may send the next. */
    long book(long nowNanos) {
        uncounted++;
        bookedNanos = nowNanos
                + Math.min(Math.max(0, bookedNanos - nowNanos) + (long) (1 / callsPerNano()), LONGEST_PAUSE_NANOS);
        return bookedNanos;
    }

    /** The next call's link has had a long lag. */
    void lagged() {
        uncountedLagged++;
    }

    boolean mostLinksLag() {
        return laggedPart > MOST_LAGGED;
    }

    long pauseNanos(long turnNanos, long nowNanos) {
        return share < 1 ? Math.max(0, turnNanos - nowNanos) : 0;
    }

    /** If the processor has time to spare, queries are not why a block is late. */
    void update(boolean busy, ImportState imports, long nowNanos) {
        double passedNanos = nowNanos - steppedNanos;
        if (passedNanos < STEP_NANOS) {
            return;
        }
        if (share == 1) {
            freePerNano += (uncounted / passedNanos - freePerNano) * (1 - Math.exp(-passedNanos / MEMORY_NANOS));
            bookedNanos = nowNanos;
        }
        double lagged = (double) uncountedLagged / Math.max(1, uncounted);
        laggedPart += (lagged - laggedPart) * (1 - Math.exp(-passedNanos / HALVING_NANOS));
        uncountedLagged = 0;
        uncounted = 0;
        steppedNanos = nowNanos;
        // A block that shares a long queue with the calls will be late, and a second more of that would only lengthen
        // the queue.
        ImportState expected = imports == ImportState.GAINING && mostLinksLag() ? ImportState.LATE : imports;
        share = switch (busy ? expected : ImportState.CURRENT) {
            case CURRENT -> 1;
            case GAINING -> Math.min(1, share * Math.pow(2, passedNanos / DOUBLING_NANOS));
            case LATE -> Math.max(LEAST_SHARE, share / Math.pow(2, Math.min(1, passedNanos / HALVING_NANOS)));
        };
    }
}
