package tipfleet.ingest.reader;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tipfleet.ingest.nodeclient.NodeClient;
import tipfleet.ingest.nodeclient.NodeException;
import tipfleet.ingest.nodeclient.ReplyFields;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.jsonrpc.RpcEndpoint.RpcCall;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Tells true SELFDESTRUCT payments from {@code Echoes} by a node's default tracer, which gives the stack at each step, and so each heir. */
final class StepLog {
    private static final Set<String> UNREAD =
            Set.of("pc", "gas", "gasCost", "depth", "refund", "memory", "storage", "returnData", "returnValue");
    private static final int ADDRESS_DIGITS = 2 * Address.BYTES;

    /** @param running the contract that ran it. A creation that failed may name none, and nothing in it stands */
    private record Frame(ObjectNode call, JsonNode running) {}

    private StepLog() {}

    /** A copy of the call tracer's result in which every SELFDESTRUCT that names an heir is certain. */
    static JsonNode confirmed(JsonNode topCall, Hash transaction, NodeClient client, String timeout)
            throws InterruptedException {
        RpcCall call = RpcCall.of(
                "debug_traceTransaction", transaction.toString(), Map.of("disableStorage", true, "timeout", timeout));
        List<JsonNode> steps = client.callWithout(UNREAD, call)
                .path("structLogs")
                .valueStream()
                .filter(step -> step.path("op").asString("").equals("SELFDESTRUCT") && !step.hasNonNull("error"))
                .toList();
        JsonNode confirmed = topCall.deepCopy();
        List<Frame> frames = new ArrayList<>();
        collect(confirmed, confirmed.path("to"), frames);
        if (steps.size() != frames.size()) {
            throw new NodeException(
                    "its steps have %d SELFDESTRUCTs, and its calls %d".formatted(steps.size(), frames.size()));
        }
        for (int i = 0; i < frames.size(); i++) {
            Frame frame = frames.get(i);
            Address heir = heir(steps.get(i));
            if (frame.call().hasNonNull("to")
                    && frame.call().path("from").equals(frame.running())
                    && ReplyFields.address(frame.call(), "to").equals(heir)) {
                frame.call().put("certain", true);
            } else if (frame.running().asString("").equalsIgnoreCase(heir.toString())) {
                frame.call().remove("to");
            } else if (frame.running().isString()) {
                throw new NodeException("its steps and its calls give a SELFDESTRUCT two heirs");
            }
        }
        return confirmed;
    }

    /** In the order in which they ran, since a SELFDESTRUCT ends its caller. */
    private static void collect(JsonNode call, JsonNode caller, List<Frame> frames) {
        String type = call.path("type").asString("");
        if (type.equals("SELFDESTRUCT")) {
            frames.add(new Frame(call.asObject(), caller));
        }
        JsonNode running = type.equals("DELEGATECALL") || type.equals("CALLCODE") ? caller : call.path("to");
        call.path("calls").forEach(inner -> collect(inner, running, frames));
    }

    /** Nodes differ in whether a word has 0x, and its leading zeros. */
    private static Address heir(JsonNode step) {
        JsonNode stack = step.path("stack");
        return ReplyFields.parse(stack.path(stack.size() - 1), "stack", word -> {
            String digits = "0".repeat(ADDRESS_DIGITS) + word.replaceFirst("^0x", "");
            return Address.parse("0x" + digits.substring(digits.length() - ADDRESS_DIGITS));
        });
    }
}
