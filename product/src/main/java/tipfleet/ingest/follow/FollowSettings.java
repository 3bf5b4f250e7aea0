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
 * @param nodes the JSON-RPC URLs of Ethereum nodes on one chain
 * @param replicas where to ask which chain the fleet holds; any one will do
 * @param rules null to go by the chain id
 * @param trustTraces to do without proofs of the state, on a chain whose rules are known
 * @param stateFile the accounts at {@code startHeight}; both matter only until the fleet has them
 * @param accountsPerBlock how many of those one block should carry
 * @param batchSize the most calls in one request to the node
 */
public record FollowSettings(
        List<URI> nodes,
        List<URI> feeds,
        List<URI> replicas,
        @Nullable ChainRules rules,
        boolean trustTraces,
        @Nullable Path stateFile,
        long startHeight,
        int accountsPerBlock,
        Duration pollInterval,
        int batchSize) {
    public FollowSettings {
        if (replicas.isEmpty()) {
            throw new SetupException("give --replica, so that the fleet's chain can be compared with the node's");
        }
        if (startHeight < 0 || batchSize < 1 || accountsPerBlock < 1 || !pollInterval.isPositive()) {
            throw new SetupException(
                    "--batch-size, --accounts-per-block and --poll must be positive, and --start-block not negative");
        }
    }
}
