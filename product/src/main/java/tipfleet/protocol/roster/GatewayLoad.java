package tipfleet.protocol.roster;

import org.jspecify.annotations.Nullable;

/**
 * What a gateway tells every coordinator node each second.
 *
 * @param id random, and new with each start
 * @param zone null if it has none
 * @param stalls the {@link tipfleet.protocol.Stalls} of its polls
 * @param report null from release 0.8.0
 */
public record GatewayLoad(
        long id,
        long requestsPerSecond,
        @Nullable String zone,
        int stalls,
        @Nullable GatewayReport report) {
    public GatewayLoad(long id, long requestsPerSecond, @Nullable String zone, int stalls) {
        this(id, requestsPerSecond, zone, stalls, null);
    }

    public GatewayLoad(long id, long requestsPerSecond, @Nullable String zone) {
        this(id, requestsPerSecond, zone, 0);
    }
}
