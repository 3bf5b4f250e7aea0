package tipfleet.serving.etherscan;

import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.serving.api.RpcStep;
import tipfleet.storage.ethereum.Quantity;
import tools.jackson.databind.json.JsonMapper;

/** Checks {@code chainid} for the actions that a front answers by calls of its own. */
final class ChainCheck {
    private static final Bytes QUESTION =
            Bytes.wrap("{\"jsonrpc\":\"2.0\",\"id\":1,\"method\":\"eth_chainId\"}".getBytes(StandardCharsets.US_ASCII));

    private ChainCheck() {}

    /** Takes the step unless the client has named another chain. */
    static RpcStep before(RpcStep step, @Nullable Long chainId) {
        if (chainId == null) {
            return step;
        }
        String wanted = Quantity.format(chainId);
        return new RpcStep.Ask(
                QUESTION,
                "",
                (_, reply) -> JsonMapper.shared()
                                .readTree(reply.copy().body().array())
                                .path("result")
                                .asString("")
                                .equals(wanted)
                        ? step
                        : new RpcStep.Done(Envelopes.otherChain()));
    }
}
