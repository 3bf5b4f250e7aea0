package tipfleet.serving.http;

import java.time.Duration;

/**
 * The bounds on what clients can make the query port hold or wait for.
 *
 * @param connections open connections; further ones are refused
 * @param bodyBytes one request's body
 * @param bufferedBytes bodies being received and answers not yet taken by their clients, over all connections
 * @param idleTimeout how long a connection may stay open with nothing to do
 * @param stallTimeout how long a client may take to send one request, or leave an answer untouched
 * @param queueDelay how long requests may keep queueing for the processor before the excess is refused
 */
public record QueryLimits(
        int connections,
        int bodyBytes,
        long bufferedBytes,
        Duration idleTimeout,
        Duration stallTimeout,
        Duration queueDelay) {
    public static final QueryLimits DEFAULT = new QueryLimits(
            10_000, 256 << 10, 64L << 20, Duration.ofSeconds(75), Duration.ofSeconds(10), Duration.ofMillis(50));

    public QueryLimits {
        if (connections < 1 || bodyBytes < 1 || bufferedBytes < bodyBytes) {
            throw new IllegalArgumentException("the query port needs room for one connection and one whole body");
        }
        if (!idleTimeout.isPositive() || !stallTimeout.isPositive() || !queueDelay.isPositive()) {
            throw new IllegalArgumentException("the query port's timeouts must be positive");
        }
    }
}
