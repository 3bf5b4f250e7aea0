package tipfleet.protocol.roster;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a gateway says of itself for the status page. Only {@code replicasReady} decides anything: with none, no starved gateway stands aside for it.
 *
 * @param address the host and port that it listens at
 * @param replicas those that it links to
 */
public record GatewayReport(
        String address,
        @Nullable String zone,
        String version,
        int connections,
        int replicas,
        int replicasReady,
        Traffic traffic) {
    /**
     * Its clients' requests in about the last ten seconds.
     *
     * @param p99Millis the bound of the histogram's bucket that has the p99 of its HTTP queries; null if there were none, or it is beyond the last bound
     * @param meanWaitMillis for the tip's proof, the replica, the archive and the upstream node
     * @param refusalsPerSecond by code
     */
    public record Traffic(
            double requestsPerSecond,
            @Nullable Double p99Millis,
            Map<String, Double> meanWaitMillis,
            Map<String, Double> refusalsPerSecond) {}
}
