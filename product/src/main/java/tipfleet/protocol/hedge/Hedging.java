package tipfleet.protocol.hedge;

/**
 * When an attempt is late. Pure.
 *
 * <p>Late is a multiple of the median. A high percentile will not do, since it lies inside the stalls as soon as they
 * are common. The multiple grows while many calls are hedged, since they then meet only this fleet's usual jitter. It is
 * bounded, so that a long stall is hedged however common it is.
 */
public final class Hedging {
    static final long SHORTEST_DELAY_NANOS = 2_000_000;

    /** A call's deadlines are looked at only once it is late. One that waits for a poll and then this long is still in time. */
    static final long LONGEST_DELAY_NANOS = 500_000_000;

    static final int MEDIANS_UNTIL_LATE = 2;

    /** The delay is stretched until only one call in this many is hedged. */
    static final int ANSWERS_FOR_A_HEDGE = 50;

    static final int MOST_STRETCH = 10;

    /** The stretch doubles in some 180 hedges, which is more than one stall causes. */
    private static final double STRETCH_STEP = 1 / 256.0;

    /** The estimate moves by this share for each answer, so it doubles in some 350. */
    private static final double STEP = 1 / 512.0;

    private double medianNanos = SHORTEST_DELAY_NANOS;
    private double stretch = 1;

    public void answered(long tookNanos) {
        medianNanos = Math.max(1, medianNanos * (tookNanos > medianNanos ? 1 + STEP : 1 - STEP));
        stretch = Math.max(1, stretch * (1 - STRETCH_STEP / ANSWERS_FOR_A_HEDGE));
    }

    public void hedged() {
        stretch = Math.min(MOST_STRETCH, stretch * (1 + STRETCH_STEP));
    }

    public long medianNanos() {
        return (long) medianNanos;
    }

    public long delayNanos() {
        return (long) Math.min(
                stretch * Math.max(MEDIANS_UNTIL_LATE * medianNanos, SHORTEST_DELAY_NANOS), LONGEST_DELAY_NANOS);
    }
}
