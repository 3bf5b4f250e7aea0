package tipfleet.serving.http;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * The bounds on what clients can make the query port hold or wait for.
 *
 * @param connections open connections; a further one replaces an idle one, or is refused
 * @param bodyBytes one request's body
 * @param bufferedBytes requests that have no answer yet, and small answers not yet taken by their clients, over all connections
 * @param idleTimeout how long a connection may stay open with nothing to do
 * @param stallTimeout how long a client may take to send one request, or leave an answer untouched
 * @param queueDelay how long requests may keep queueing for the processor before the excess is refused
 * @param proxies who may say which client a request is from, and so whose share it takes
 */
public record QueryLimits(
        int connections,
        int bodyBytes,
        long bufferedBytes,
        Duration idleTimeout,
        Duration stallTimeout,
        Duration queueDelay,
        TrustedProxies proxies) {
    /** Cloud balancers keep an idle connection for up to 600 s, and lose a request if the server closes it first. */
    public static final QueryLimits DEFAULT = new QueryLimits(
            10_000, 1 << 20, 64L << 20, Duration.ofSeconds(620), Duration.ofSeconds(10), Duration.ofMillis(50));

    /** Kept for links, and for 1,024 reads of the archive. That leaves 15,000 connections of 20,000 descriptors. At most half of the process's descriptors are kept, for these and for files. */
    private static final int RESERVED_DESCRIPTORS = 3072;

    /** A replica's, with its block files and parts. */
    private static final int REPLICAS_DESCRIPTORS = 8192;

    public QueryLimits {
        if (connections < 1 || bodyBytes < 1 || bufferedBytes < bodyBytes) {
            throw new IllegalArgumentException("the query port needs room for one connection and one whole body");
        }
        if (!idleTimeout.isPositive() || !stallTimeout.isPositive() || !queueDelay.isPositive()) {
            throw new IllegalArgumentException("the query port's timeouts must be positive");
        }
    }

    /** Limits that trust no proxy. */
    public QueryLimits(
            int connections,
            int bodyBytes,
            long bufferedBytes,
            Duration idleTimeout,
            Duration stallTimeout,
            Duration queueDelay) {
        this(connections, bodyBytes, bufferedBytes, idleTimeout, stallTimeout, queueDelay, TrustedProxies.NONE);
    }

    /** The time that an answer of this size earns its reader. The pace, 64 KiB a second, is a poor mobile link's. */
    public static long readingNanos(int bytes) {
        return bytes * 1_000_000_000L / (64 << 10);
    }

    /** Answers of over 64 KiB that their clients have not yet taken, over all connections. */
    long largeAnswerBytes() {
        return 2 * bufferedBytes;
    }

    public QueryLimits withIdleTimeout(Duration timeout) {
        return new QueryLimits(connections, bodyBytes, bufferedBytes, timeout, stallTimeout, queueDelay, proxies);
    }

    /** The same, with no more connections than leave the process descriptors for its own work. */
    QueryLimits withinDescriptors() {
        return within(descriptors(), RESERVED_DESCRIPTORS);
    }

    /** The same for a replica. */
    public QueryLimits besideOpenFiles() {
        return within(descriptors(), REPLICAS_DESCRIPTORS);
    }

    private static long descriptors() {
        return ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getMaxFileDescriptorCount();
    }

    QueryLimits within(long descriptors, int reserved) {
        // A tenth more connections than the limit are let in, to be told that they are refused.
        long room = (descriptors - Math.min(descriptors / 2, reserved)) * 10 / 11;
        return new QueryLimits(
                Math.clamp(room, 1, connections),
                bodyBytes,
                bufferedBytes,
                idleTimeout,
                stallTimeout,
                queueDelay,
                proxies);
    }
}
