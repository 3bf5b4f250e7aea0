package tipfleet.ingest.follow;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.os.SetupException;

/**
 * What to follow, and from where.
 *
 * @param node the Ethereum node's JSON-RPC URL
 * @param replicas where to ask which chain the fleet holds; any one will do
 * @param rules null to go by the chain id
 * @param stateFile the accounts at {@code startHeight}; both matter only while the fleet is empty
 * @param batchSize the most calls in one request to the node
 */
public record FollowSettings(
        URI node,
        URI feed,
        List<URI> replicas,
        @Nullable ChainRules rules,
        @Nullable Path stateFile,
        long startHeight,
        Duration pollInterval,
        int batchSize) {
    public FollowSettings {
        if (replicas.isEmpty()) {
            throw new SetupException("give --replica, so that the fleet's chain can be compared with the node's");
        }
        if (startHeight < 0 || batchSize < 1 || !pollInterval.isPositive()) {
            throw new SetupException("--batch-size and --poll must be positive, and --start-block not negative");
        }
    }
}
