package tipfleet.serving.rpc;

import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.storage.ethereum.BlockExtras;
import tipfleet.storage.ethereum.Quantity;
import tipfleet.storage.ethereum.TransactionExtras;
import tipfleet.storage.store.StoredTransaction;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/**
 * Blocks, transactions, receipts and logs as the execution API specification shapes them: the ledger's own fields, then
 * the published extras, then a stand-in for each required field that is still missing, since clients reject an object
 * without one.
 *
 * <p>A ledger with no gas is shown as one where each transaction uses one unit, priced at its fee. So the sum that
 * wallets do, {@code gasUsed * effectiveGasPrice}, gives the true fee. The other stand-ins are zero or empty.
 */
final class Shapes {
    /** No transaction or receipt is shorter: this much is hashes, an address and the names of required fields. */
    static final int LEAST_BYTES = 350;

    private static final String ZERO_ADDRESS = "0x" + "00".repeat(20);
    private static final String ZERO_HASH = "0x" + "00".repeat(32);

    private Shapes() {}

    /** Every field of a block but its transactions, into an open object. */
    static void headerFields(BlockHeader block, Bytes member, JsonGenerator out) {
        out.writeStringProperty("number", Quantity.format(block.height()))
                .writeStringProperty("hash", block.hash().toString())
                .writeStringProperty("parentHash", block.parent().toString())
                .writeStringProperty("timestamp", Quantity.format(block.time()));
        JsonNode header = BlockExtras.read(member).header();
        String gas = Quantity.format(block.transactionCount());
        Extras.write(header, BlockExtras.DERIVED, out)
                .orElse("sha3Uncles", ZERO_HASH)
                .orElse("miner", ZERO_ADDRESS)
                .orElse("stateRoot", ZERO_HASH)
                .orElse("transactionsRoot", ZERO_HASH)
                .orElse("receiptsRoot", ZERO_HASH)
                .orElse("logsBloom", member.isEmpty() ? LogsBloom.EMPTY : LogsBloom.FULL)
                .orElse("difficulty", "0x0")
                .orElse("gasLimit", gas)
                .orElse("gasUsed", gas)
                .orElse("extraData", "0x")
                .orElse("mixHash", ZERO_HASH)
                .orElse("nonce", "0x0000000000000000")
                .orElse("size", "0x0");
        if (!header.has("uncles")) {
            out.writeArrayPropertyStart("uncles").writeEndArray();
        }
    }

    static void transaction(StoredTransaction stored, TransactionExtras extras, JsonGenerator out) {
        Transaction transaction = stored.transaction();
        startAt(stored, "hash", out);
        out.writeStringProperty("blockTimestamp", Quantity.format(stored.block().time()));
        parties(transaction, out);
        out.writeStringProperty("value", Quantity.format(transaction.value().toBigInteger()))
                .writeStringProperty("nonce", Quantity.format(transaction.nonce()))
                .writeStringProperty("input", transaction.data().toString());
        Extras.write(extras.transaction(), TransactionExtras.DERIVED_IN_TRANSACTION, out)
                .orElse("type", "0x0")
                .orElse("gas", "0x1")
                .orElse("gasPrice", fee(transaction))
                .orElse("v", "0x0")
                .orElse("r", "0x0")
                .orElse("s", "0x0");
        out.writeEndObject();
    }

    static void receipt(StoredTransaction stored, TransactionExtras extras, JsonGenerator out) {
        Transaction transaction = stored.transaction();
        startAt(stored, "transactionHash", out);
        parties(transaction, out);
        // Before the Byzantium fork, a receipt had a state root in place of a status.
        if (!extras.receipt().hasNonNull("root")) {
            out.writeStringProperty("status", transaction.succeeded() ? "0x1" : "0x0");
        }
        Extras.write(extras.receipt(), TransactionExtras.DERIVED_IN_RECEIPT, out)
                .orElse("type", "0x0")
                .orElse("gasUsed", "0x1")
                .orElse("cumulativeGasUsed", Quantity.format(stored.index() + 1L))
                .orElse("effectiveGasPrice", fee(transaction))
                .orElse("contractAddress", null)
                .orElse("logsBloom", extras.logs().isEmpty() ? LogsBloom.EMPTY : LogsBloom.FULL);
        out.writeArrayPropertyStart("logs");
        extras.logs().forEach(log -> log(stored, log, out));
        out.writeEndArray().writeEndObject();
    }

    static void log(StoredTransaction stored, JsonNode log, JsonGenerator out) {
        startAt(stored, "transactionHash", out);
        out.writeStringProperty("blockTimestamp", Quantity.format(stored.block().time()))
                .writeBooleanProperty("removed", false);
        copy(log, TransactionExtras.DERIVED_IN_LOG, out);
        out.writeEndObject();
    }

    /** Opens an object with the transaction's place and hash. */
    private static void startAt(StoredTransaction stored, String hashField, JsonGenerator out) {
        out.writeStartObject()
                .writeStringProperty("blockHash", stored.block().hash().toString())
                .writeStringProperty(
                        "blockNumber", Quantity.format(stored.block().height()))
                .writeStringProperty("transactionIndex", Quantity.format(stored.index()))
                .writeStringProperty(hashField, stored.transaction().hash().toString());
    }

    private static void parties(Transaction transaction, JsonGenerator out) {
        Address to = transaction.to();
        out.writeStringProperty("from", transaction.from().toString())
                .writeStringProperty("to", to == null ? null : to.toString());
    }

    private static String fee(Transaction transaction) {
        return Quantity.format(transaction.fee().toBigInteger());
    }

    private static void copy(JsonNode published, Set<String> derived, JsonGenerator out) {
        for (Map.Entry<String, JsonNode> field : published.properties()) {
            if (!derived.contains(field.getKey())) {
                out.writeName(field.getKey()).writeTree(field.getValue());
            }
        }
    }

    /** Published fields that have been written, and may be followed by stand-ins for those that they lack. */
    private record Extras(JsonNode published, JsonGenerator out) {
        static Extras write(JsonNode published, Set<String> derived, JsonGenerator out) {
            copy(published, derived, out);
            return new Extras(published, out);
        }

        Extras orElse(String name, @Nullable String standIn) {
            if (!published.has(name)) {
                out.writeStringProperty(name, standIn);
            }
            return this;
        }
    }
}
