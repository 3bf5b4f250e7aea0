package tipfleet.serving.usage;

import io.github.bucket4j.Bucket;
import io.github.bucket4j.TimeMeter;
import io.github.bucket4j.local.SynchronizationStrategy;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * What one client may still spend: a token bucket that holds one period's quota. A request is let in while anything is left, and may run into
 * debt. So no request is too costly ever to be answered, and a refusal costs nothing. Any thread may use it.
 */
final class Allowance {
    static final int PERIOD_SECONDS = 10;

    /** The cost in each period. */
    final long quota;

    private final Bucket bucket;

    Allowance(long quota, TimeMeter clock) {
        this.quota = quota;
        bucket = Bucket.builder()
                // This object's lock guards it. The library's own ways cost a copy or two cache misses a request.
                .withSynchronizationStrategy(SynchronizationStrategy.NONE)
                .withCustomTimePrecision(clock)
                .addLimit(limit -> limit.capacity(quota).refillGreedy(quota, Duration.ofSeconds(PERIOD_SECONDS)))
                .build();
    }

    /** Takes the first unit of a request's cost. */
    synchronized boolean tryBegin() {
        return bucket.tryConsume(1);
    }

    void spend(long cost) {
        if (cost > 0) {
            synchronized (this) {
                bucket.consumeIgnoringRateLimits(cost);
            }
        }
    }

    /** For a request that has paid a little to be let in. It may go on unless others have meanwhile run a period's quota into debt. */
    synchronized boolean trySpendMore(long paid, long cost) {
        boolean allowed = bucket.getAvailableTokens() + paid > -quota;
        spend(allowed ? cost : 0);
        return allowed;
    }

    synchronized void giveBack(long cost) {
        bucket.addTokens(cost);
    }

    /** Streams may run a period's quota into debt, so that their client's other requests are refused before they are. */
    synchronized boolean allowsTurn() {
        return bucket.getAvailableTokens() > -quota;
    }

    /** Until a request would be let in. It is at least 1. */
    synchronized long secondsToWait() {
        return 1
                + TimeUnit.NANOSECONDS.toSeconds(
                        bucket.estimateAbilityToConsume(1).getNanosToWaitForRefill());
    }
}
