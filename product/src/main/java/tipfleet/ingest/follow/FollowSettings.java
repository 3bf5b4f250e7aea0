package tipfleet.ingest.follow;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import tipfleet.ingest.reader.ReadSettings;
import tipfleet.runtime.os.SetupException;

/**
 * What to follow, and from where.
 *
 * @param nodes the JSON-RPC URLs of Ethereum nodes on one chain
 * @param replicas where to ask which chain the fleet holds; any one will do
 * @param startHeight it matters only to an empty fleet
 */
public record FollowSettings(
        List<URI> nodes,
        List<URI> feeds,
        List<URI> replicas,
        ReadSettings reading,
        long startHeight,
        Duration pollInterval) {
    public FollowSettings {
        if (replicas.isEmpty()) {
            throw new SetupException("give --replica, so that the fleet's chain can be compared with the node's");
        }
        if (startHeight < 0 || !pollInterval.isPositive()) {
            throw new SetupException("--poll must be positive, and --start-block not negative");
        }
    }
}
