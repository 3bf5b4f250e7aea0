package tipfleet.serving.gateway;

/**
 * When an attempt is late, and whether the fleet can afford a second. Pure.
 *
 * <p>Late is a multiple of the median. A high percentile will not do, since it lies inside the stalls as soon as they
 * are common. Under overload the median rises with the queues, and the budget caps what is left.
 */
final class Hedging {
    static final long SHORTEST_DELAY_NANOS = 2_000_000;

    /** A call's deadlines are looked at only once it is late. One that waits for a poll and then this long is still in time. */
    static final long LONGEST_DELAY_NANOS = 500_000_000;

    static final int MEDIANS_UNTIL_LATE = 2;

    /** Hedges, and retries after a replica has lacked time, add at most one attempt to this many requests. */
    static final int REQUESTS_FOR_A_HEDGE = 5;

    /** Stalls come in bursts, since every replica receives a block at the same time. */
    static final int MAX_SAVED_HEDGES = 2_000;

    /** The estimate moves by this share for each answer, so it doubles in some 350. */
    private static final double STEP = 1 / 512.0;

    private double medianNanos = SHORTEST_DELAY_NANOS;
    private int credit = 10 * REQUESTS_FOR_A_HEDGE;

    /** Call it for each request, and also as time passes, so that a lone request is not left without a hedge. */
    void earn() {
        credit = Math.min(credit + 1, MAX_SAVED_HEDGES * REQUESTS_FOR_A_HEDGE);
    }

    void answered(long tookNanos) {
        medianNanos = Math.max(1, medianNanos * (tookNanos > medianNanos ? 1 + STEP : 1 - STEP));
    }

    long delayNanos() {
        return Math.clamp((long) (MEDIANS_UNTIL_LATE * medianNanos), SHORTEST_DELAY_NANOS, LONGEST_DELAY_NANOS);
    }

    boolean hasCredit() {
        return credit >= REQUESTS_FOR_A_HEDGE;
    }

    /** If so, the hedge is paid for. */
    boolean tryHedge() {
        if (!hasCredit()) {
            return false;
        }
        credit -= REQUESTS_FOR_A_HEDGE;
        return true;
    }
}
