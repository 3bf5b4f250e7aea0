package tipfleet.serving.upstream;

import tipfleet.serving.rpc.Request.Call;
import tipfleet.storage.ethereum.Quantity;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Keeps a node's cap on gas out of what a pinned {@code eth_call} gives. A node runs a call that has no gas, or more than the cap, with
 * the cap. So two nodes could give two outcomes in one block's name.
 */
final class CallGas {
    /** Geth's default cap. A gateway's node must allow this much. */
    private static final long FIXED = 50_000_000;

    private static final String METHOD = "eth_call";
    private static final String GAS = "gas";

    private CallGas() {}

    /** A copy of a pinned call's parameters, with the fixed gas if the client gave none. */
    static ArrayNode paramsWithGas(Call call) {
        ArrayNode params = call.params().asArray().deepCopy();
        if (call.method().equals(METHOD) && params.path(0) instanceof ObjectNode message && !message.hasNonNull(GAS)) {
            // Geth ignores gasLimit, and other nodes may take it for the gas.
            message.put(GAS, Quantity.format(FIXED)).remove("gasLimit");
        }
        return params;
    }

    /** False if the client asks for gas that some nodes would give, and others lower or reject. */
    static boolean isWithinEveryCap(Call call) {
        if (!call.method().equals(METHOD) || !call.params().path(0).hasNonNull(GAS)) {
            return true;
        }
        try {
            return Quantity.parseLong(call.params().path(0).path(GAS).stringValue("")) <= FIXED;
        } catch (IllegalArgumentException _) {
            return false;
        }
    }
}
