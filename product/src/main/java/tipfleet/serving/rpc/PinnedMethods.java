package tipfleet.serving.rpc;

import java.util.Map;

/** The methods that no replica has, and that a gateway with an upstream node answers as of a block of the tip's chain. */
public final class PinnedMethods {
    /** Each with the place of its block among its parameters. */
    public static final Map<String, Integer> BLOCK_PLACES =
            Map.of("eth_call", 1, "eth_getCode", 1, "eth_getStorageAt", 2, "eth_getProof", 2);

    private PinnedMethods() {}
}
