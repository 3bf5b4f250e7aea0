package tipfleet.ingest.follow;

import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.runtime.jsonrpc.RpcEndpoint.RpcCall;
import tipfleet.storage.ethereum.Quantity;
import tools.jackson.databind.JsonNode;

/**
 * Which chain the fleet holds, as its replicas say. Both sides of a hard fork share their early blocks, and a test
 * network that was reset keeps its id, so it takes both to name a chain. Safe for any thread.
 */
final class FleetChain {
    record Origin(long chainId, BlockHeader firstBlock) {}

    private final List<URI> replicas;
    private volatile @Nullable Origin origin;

    FleetChain(List<URI> replicas) {
        this.replicas = replicas;
    }

    Origin origin() throws InterruptedException {
        Origin known = origin;
        if (known == null) {
            known = askReplicas();
            origin = known;
        }
        return known;
    }

    /** This process has just given an empty fleet its first block. */
    void started(Origin published) {
        origin = published;
    }

    private Origin askReplicas() throws InterruptedException {
        String problem = "";
        for (URI replica : replicas) {
            try (NodeClient rpc = new NodeClient(replica.resolve("/rpc"), 2)) {
                List<JsonNode> results = rpc.batch(
                        List.of(RpcCall.of("eth_chainId"), RpcCall.of("eth_getBlockByNumber", "earliest", false)));
                return new Origin(
                        ReplyFields.parse(results.get(0), "chain id", Quantity::parseLong),
                        CheckedBlock.summary(results.get(1)));
            } catch (NodeException e) {
                problem = String.valueOf(e.getMessage());
            }
        }
        throw new NodeException("no replica says which chain the fleet holds: " + problem);
    }
}
