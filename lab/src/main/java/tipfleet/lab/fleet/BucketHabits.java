package tipfleet.lab.fleet;

import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * How an {@link S3Server} differs from a perfect store.
 *
 * @param median of the log-normal time for a request
 * @param p99 of that time. If it is the median, all requests take the same
 * @param readsPerPrefix a second, beyond which reads get SlowDown; 0 for no limit
 * @param prefixLength keys share that limit if they have the same folder, or begin with the same so many characters
 * @param strayShare of requests, which get 500, 502 or 503, or whose answer breaks off
 */
public record BucketHabits(Duration median, Duration p99, int readsPerPrefix, int prefixLength, double strayShare) {
    public static final int WHOLE_FOLDER = Integer.MAX_VALUE;
    public static final BucketHabits PERFECT = new BucketHabits(Duration.ZERO, Duration.ZERO, 0, WHOLE_FOLDER, 0);

    /** The 99th percentile of a normal distribution, in standard deviations. */
    private static final double P99_DEVIATIONS = 2.326;

    public BucketHabits {
        if (p99.compareTo(median) < 0 || (median.isZero() && !p99.isZero())) {
            throw new IllegalArgumentException(
                    "the p99 of the delay must be at least its median, which must be above 0");
        }
        if (readsPerPrefix < 0 || prefixLength < 0 || !(0 <= strayShare && strayShare <= 1)) {
            throw new IllegalArgumentException("limits cannot be negative, and a share is from 0 to 1");
        }
    }

    long waitNanos(RandomGenerator random) {
        double tail = median.isZero() ? 1 : (double) p99.toNanos() / median.toNanos();
        return (long) (median.toNanos() * Math.pow(tail, random.nextGaussian() / P99_DEVIATIONS));
    }

    String prefix(String key) {
        return key.substring(0, Math.min(prefixLength, key.lastIndexOf('/') + 1));
    }
}
