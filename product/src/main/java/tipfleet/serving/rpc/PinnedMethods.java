package tipfleet.serving.rpc;

import java.util.Map;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.NullNode;

/** The methods that no replica has, and that a gateway with an upstream node answers as of a block of the tip's chain. */
public final class PinnedMethods {
    /** Each with the place of its block among its parameters. */
    public static final Map<String, Integer> BLOCK_PLACES =
            Map.of("eth_call", 1, "eth_getCode", 1, "eth_getStorageAt", 2, "eth_getProof", 2);

    private PinnedMethods() {}

    /** Whether the method is one of these, or one that the replicas have. */
    public static boolean isAnsweredFromTip(String method) {
        if (BLOCK_PLACES.containsKey(method) || method.equals("eth_subscribe") || method.equals("eth_unsubscribe")) {
            return true;
        }
        try {
            var _ = Methods.parse(new Request.Call(NullNode.getInstance(), method, MissingNode.getInstance()));
            return true;
        } catch (RpcException e) {
            return e.code != RpcException.Code.METHOD_NOT_FOUND;
        }
    }
}
