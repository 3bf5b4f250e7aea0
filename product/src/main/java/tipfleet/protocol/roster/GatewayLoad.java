package tipfleet.protocol.roster;

import org.jspecify.annotations.Nullable;

/**
 * What a gateway tells every coordinator node each second, and more often while it is starved.
 *
 * @param id random, and new with each start
 * @param zone null if it has none
 * @param stalls the {@link tipfleet.protocol.Stalls} of its polls
 * @param starved whether its own threads have lately been unable to keep up
 * @param report null from release 0.8.0
 */
public record GatewayLoad(
        long id,
        long requestsPerSecond,
        @Nullable String zone,
        int stalls,
        boolean starved,
        @Nullable GatewayReport report) {
    public GatewayLoad(long id, long requestsPerSecond, @Nullable String zone, int stalls) {
        this(id, requestsPerSecond, zone, stalls, false, null);
    }

    public GatewayLoad(long id, long requestsPerSecond, @Nullable String zone) {
        this(id, requestsPerSecond, zone, 0);
    }
}
