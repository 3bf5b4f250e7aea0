package tipfleet.ingest.reader;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import tipfleet.ingest.blockcheck.CallTrace;
import tipfleet.ingest.blockcheck.CheckedTransaction;
import tipfleet.ingest.blockcheck.Encoding;
import tipfleet.ingest.nodeclient.NodeClient;
import tipfleet.ingest.nodeclient.NodeException;
import tipfleet.runtime.jsonrpc.RpcEndpoint.RpcCall;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Anvil's tracers run a transaction again on its parent's saved state, which lacks an edit that arrived while the block
 * was mined. A contract that pays out its balance then seems to have paid the old one. Only {@code trace_transaction}
 * gives the calls as they were mined.
 */
final class MinedTraces {
    private static final Set<String> UNREAD = Set.of("input", "output", "init", "code");

    private MinedTraces() {}

    /** The calls as they were mined, if the block's contracts made other payments than the call tracer gives. */
    static Optional<List<CallTrace>> ifDifferent(TracedBlock traced, NodeClient client) throws InterruptedException {
        List<CheckedTransaction> transactions = traced.block().transactions();
        List<CallTrace> asMined = new ArrayList<>();
        boolean differs = false;
        for (int i = 0; i < transactions.size(); i++) {
            CheckedTransaction transaction = transactions.get(i);
            JsonNode mined = client.callWithout(
                    UNREAD, RpcCall.of("trace_transaction", transaction.hash().toString()));
            asMined.add(CallTrace.of(transaction, topCall(mined)));
            differs |= !asMined.getLast()
                    .payments()
                    .equals(CallTrace.of(transaction, traced.topCalls().get(i)).payments());
        }
        return differs ? Optional.of(asMined) : Optional.empty();
    }

    /** In the call tracer's form. The list has each call after its caller, and its depth is the length of its address. */
    private static JsonNode topCall(JsonNode traces) {
        ObjectNode outside = Encoding.NODES.objectNode();
        List<ObjectNode> callers = new ArrayList<>(List.of(outside));
        for (JsonNode trace : traces) {
            int depth = trace.path("traceAddress").size();
            if (depth >= callers.size()) {
                throw new NodeException("the node traced a call that has no caller");
            }
            ObjectNode call = call(trace);
            callers.get(depth).withArray("calls").add(call);
            callers.subList(depth + 1, callers.size()).clear();
            callers.add(call);
        }
        return outside.at("/calls/0");
    }

    private static ObjectNode call(JsonNode trace) {
        JsonNode action = trace.path("action");
        ObjectNode call = Encoding.NODES.objectNode().set("error", trace.get("error"));
        return switch (trace.path("type").asString("")) {
            case "suicide" ->
                call.put("type", "SELFDESTRUCT")
                        .set("from", action.get("address"))
                        .set("to", action.get("refundAddress"))
                        .set("value", action.get("balance"));
            case "create" ->
                call.put("type", "CREATE")
                        .set("from", action.get("from"))
                        .set("to", trace.path("result").get("address"))
                        .set("value", action.get("value"));
            default ->
                call.put("type", action.path("callType").asString("").toUpperCase(Locale.ROOT))
                        .set("from", action.get("from"))
                        .set("to", action.get("to"))
                        .set("value", action.get("value"));
        };
    }
}
