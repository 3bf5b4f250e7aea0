package tipfleet.storage.ethereum;

import java.util.Set;
import tipfleet.protocol.ledger.Bytes;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A transaction's {@code ethereum} member: {@code {"transaction": {...}, "receipt": {...}, "logs": [...]}}, each as a
 * node gives it, less the fields that the ledger's own determine. Any publisher may write it, so each part is optional.
 */
public record TransactionExtras(JsonNode transaction, JsonNode receipt, JsonNode logs) {
    public static final Set<String> DERIVED_IN_TRANSACTION = Set.of(
            "blockHash",
            "blockNumber",
            "blockTimestamp",
            "transactionIndex",
            "hash",
            "from",
            "to",
            "value",
            "nonce",
            "input");
    public static final Set<String> DERIVED_IN_RECEIPT = Set.of(
            "blockHash",
            "blockNumber",
            "blockTimestamp",
            "transactionIndex",
            "transactionHash",
            "from",
            "to",
            "status",
            "logs");
    public static final Set<String> DERIVED_IN_LOG =
            Set.of("blockHash", "blockNumber", "blockTimestamp", "transactionIndex", "transactionHash", "removed");

    public static TransactionExtras of(ObjectNode transaction, ObjectNode receipt) {
        ArrayNode logs = receipt.arrayNode();
        receipt.path("logs").forEach(log -> logs.add(without(log.asObject(), DERIVED_IN_LOG)));
        return new TransactionExtras(
                without(transaction, DERIVED_IN_TRANSACTION), without(receipt, DERIVED_IN_RECEIPT), logs);
    }

    public Bytes toBytes() {
        ObjectNode json = JsonMapper.shared().createObjectNode();
        json.set("transaction", transaction).set("receipt", receipt).set("logs", logs);
        return Bytes.wrap(JsonMapper.shared().writeValueAsBytes(json));
    }

    private static ObjectNode without(ObjectNode object, Set<String> names) {
        return object.objectNode().setAll(object).remove(names);
    }
}
