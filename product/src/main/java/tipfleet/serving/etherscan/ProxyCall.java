package tipfleet.serving.etherscan;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.RpcHandler;
import tipfleet.serving.api.RpcStep;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** An action of the module {@code proxy}, which is one JSON-RPC call. If the client names a chain, that is checked first. */
record ProxyCall(Bytes calls, @Nullable Long chainId) implements Route.Translated {
    private static final List<String> CALL_FIELDS =
            List.of("from", "to", "data", "value", "gas", "gasPrice", "maxFeePerGas", "maxPriorityFeePerGas");

    /** Nothing in it needs an escape, which would make the call up to six times as large as its form. */
    private static final Pattern WORD = Pattern.compile("\\w*");

    static ProxyCall parse(Form form) {
        String method = form.text("action");
        ObjectNode call = JsonMapper.shared()
                .createObjectNode()
                .put("jsonrpc", "2.0")
                .put("id", form.number("id", 1))
                .put("method", method);
        ArrayNode params = call.putArray("params");
        String tag = form.has("tag") ? word(form, "tag") : "latest";
        switch (method) {
            case "eth_blockNumber", "eth_gasPrice" -> {}
            case "eth_getBlockByNumber" -> params.add(tag).add(form.isOther("boolean", "false", "true"));
            case "eth_getBlockTransactionCountByNumber" -> params.add(tag);
            case "eth_getTransactionByBlockNumberAndIndex" -> params.add(tag).add(word(form, "index"));
            case "eth_getTransactionByHash", "eth_getTransactionReceipt" -> params.add(word(form, "txhash"));
            case "eth_getTransactionCount", "eth_getCode" ->
                params.add(word(form, "address")).add(tag);
            case "eth_getStorageAt" ->
                params.add(word(form, "address")).add(word(form, "position")).add(tag);
            case "eth_sendRawTransaction" -> params.add(word(form, "hex"));
            case "eth_call" -> params.add(message(form)).add(tag);
            case "eth_estimateGas" -> params.add(message(form));
            default -> throw new IllegalArgumentException(Actions.UNKNOWN);
        }
        return new ProxyCall(Bytes.wrap(JsonMapper.shared().writeValueAsBytes(call)), form.chainId());
    }

    private static String word(Form form, String name) {
        if (!WORD.matcher(form.text(name)).matches()) {
            throw new IllegalArgumentException("Invalid " + name + ": expected hex digits or a tag");
        }
        return form.text(name);
    }

    private static ObjectNode message(Form form) {
        ObjectNode message = JsonMapper.shared().createObjectNode();
        CALL_FIELDS.stream().filter(form::has).forEach(name -> message.put(name, word(form, name)));
        return message;
    }

    @Override
    public RpcStep firstStep() {
        return ChainCheck.before(RpcStep.passOn(calls, RpcHandler.IN_PARTS), chainId);
    }

    @Override
    public ByteBuffer refusal(Refused refused) {
        return Envelopes.refusal(refused);
    }

    @Override
    public String label() {
        return "etherscan_proxy";
    }
}
