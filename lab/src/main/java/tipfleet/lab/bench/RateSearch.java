package tipfleet.lab.bench;

/** Closes in on the highest rate that passes: it doubles or halves until it has both bounds, then bisects. */
final class RateSearch {
    private static final long GRAIN = 100;

    private final long firstRate;
    private long highestPassed;
    private long lowestFailed = Long.MAX_VALUE;

    RateSearch(long firstRate) {
        this.firstRate = firstRate;
    }

    long nextRate() {
        if (lowestFailed == Long.MAX_VALUE) {
            return Math.max(firstRate, 2 * highestPassed);
        }
        return Math.max(GRAIN, (highestPassed + lowestFailed) / 2 / GRAIN * GRAIN);
    }

    void note(long rate, boolean passed) {
        if (passed) {
            highestPassed = Math.max(highestPassed, rate);
        } else {
            lowestFailed = Math.min(lowestFailed, rate);
        }
    }

    /** Always a rate that was run and passed, or 0. */
    long best() {
        return highestPassed;
    }
}
