package tipfleet.lab.fleet;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Limits the rate of reads of each prefix of a bucket. Any thread may use it. */
final class PrefixLimits {
    /** A prefix may use so much of its rate in advance. */
    private static final long BURST_NANOS = 250_000_000;

    /** For each prefix, until when its reads so far have used its rate. */
    private final Map<String, AtomicLong> usedUntilNanos = new ConcurrentHashMap<>();

    boolean allows(String prefix, int perSecond, long nowNanos) {
        AtomicLong usedUntil = usedUntilNanos.computeIfAbsent(prefix, _ -> new AtomicLong(nowNanos));
        long before = usedUntil.getAndUpdate(until ->
                until - nowNanos < BURST_NANOS ? Math.max(until, nowNanos) + 1_000_000_000 / perSecond : until);
        return before - nowNanos < BURST_NANOS;
    }
}
