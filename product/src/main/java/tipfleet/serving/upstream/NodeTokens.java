package tipfleet.serving.upstream;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.stream.Gatherers;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hex;
import tipfleet.serving.admission.RefusalException;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.RequestTrace;
import tipfleet.serving.api.Returned;
import tipfleet.serving.api.TokenCall;
import tipfleet.serving.api.Tokens;
import tipfleet.serving.query.BlockName;
import tipfleet.serving.rpc.Request.Call;
import tipfleet.serving.upstream.NodeCalls.CallOutcome;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;

/**
 * Asks the node about tokens at one block, for one request. Anyone may have written a contract, so one that fails has returned nothing, and
 * spoils no other's value. A failure of the node refuses the request.
 */
final class NodeTokens implements Tokens {
    /** Ten million. With a node's own limit, running out of gas would be no fact of the block. */
    private static final String GAS = "0x989680";

    /** A value is in the first words. Some proxies pad it to 4 KiB. */
    private static final int READ_BYTES = 1024;

    /** Well within the largest reply, whose size also depends on how a node writes its JSON. */
    private static final int MOST_BYTES = 1_000_000;

    private static final Refused FAILED =
            new Refused("upstream_failed", "the upstream node did not run a token's code at that block; retry");

    private record Fetched(TokenCall call, JsonNode value, boolean ofBlock) {}

    private final NodeCalls node;
    private final BlockName block;
    private final BlockName tip;
    private final RequestMemory memory;
    private final RequestTrace trace;
    private final Map<TokenCall, JsonNode> values = new HashMap<>();
    private boolean ofBlock = true;

    NodeTokens(NodeCalls node, BlockName block, BlockName tip, RequestMemory memory, RequestTrace trace) {
        this.node = node;
        this.block = block;
        this.tip = tip;
        this.memory = memory;
        this.trace = trace;
    }

    @Override
    public void fetch(Collection<TokenCall> calls) {
        List<TokenCall> lacking = calls.stream()
                .distinct()
                .filter(call -> !values.containsKey(call))
                .toList();
        memory.keep(lacking.size() * READ_BYTES);
        trace.plansNodeCalls(lacking.size());
        lacking.stream()
                .peek(_ -> trace.callsNode())
                .gather(Gatherers.mapConcurrent(NodeCalls.AT_ONCE, this::run))
                .forEachOrdered(fetched -> {
                    values.put(fetched.call(), fetched.value());
                    ofBlock &= fetched.ofBlock();
                });
    }

    @Override
    public JsonNode get(TokenCall call) {
        return Objects.requireNonNull(values.get(call));
    }

    @Override
    public boolean areOfBlock() {
        return ofBlock;
    }

    private Fetched run(TokenCall call) {
        ArrayNode params = JsonNodeFactory.instance.arrayNode();
        params.addObject()
                .put("to", call.token().toString())
                .put("data", call.data())
                .put("gas", GAS);
        try {
            NodeCalls.Attempt attempt = node.byHash(new Call(params.numberNode(0), "eth_call", params), block, tip);
            return attempt.isPruned()
                    ? new Fetched(call, JsonNodeFactory.instance.missingNode(), false)
                    : new Fetched(call, call.valueOf(returned(attempt.outcome())), !node.mayBeAnvil());
        } catch (InterruptedException e) {
            // Another call of the request has been refused, or the gateway is stopping.
            throw new CancellationException();
        }
    }

    private static Returned returned(CallOutcome outcome) {
        if (!outcome.ofTip()) {
            throw new RefusalException(FAILED);
        } else if (outcome.member().equals("error")) {
            return Returned.NOTHING;
        }
        try {
            byte[] bytes = Hex.parse(outcome.value().stringValue(""));
            return bytes.length > MOST_BYTES
                    ? Returned.NOTHING
                    : new Returned(Bytes.wrap(Arrays.copyOf(bytes, Math.min(bytes.length, READ_BYTES))));
        } catch (IllegalArgumentException _) {
            throw new RefusalException(FAILED);
        }
    }
}
