package tipfleet.query;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.ledger.Account;
import tipfleet.ledger.BlockHeader;
import tipfleet.ledger.Transaction;
import tipfleet.query.TipGate.Refused;
import tipfleet.store.StoredTransaction;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/**
 * The JSON that the REST routes and the stream send. Replicas must agree on every byte (P1), so members have a fixed
 * order, there is no white space, and nothing of the replica, the epoch or the time goes into an answer.
 */
final class Bodies {
    private static final JsonFactory JSON = new JsonFactory();

    private Bodies() {}

    static byte[] header(BlockHeader tip, BlockHeader block) {
        return data(tip, json -> {
            place(json, block);
            json.writeStringProperty("parent", block.parent().toString());
            json.writeNumberProperty("time", block.time());
            json.writeNumberProperty("transactionCount", block.transactionCount());
        });
    }

    static byte[] account(BlockHeader tip, Account account) {
        return data(tip, json -> account(json, account));
    }

    static byte[] accounts(BlockHeader tip, List<Account> accounts) {
        return data(tip, json -> {
            json.writeArrayPropertyStart("items");
            accounts.forEach(account -> {
                account(json.writeStartObject(), account);
                json.writeEndObject();
            });
            json.writeEndArray();
        });
    }

    static byte[] transaction(BlockHeader tip, StoredTransaction transaction) {
        return data(tip, json -> transaction(json, transaction));
    }

    static byte[] page(BlockHeader tip, List<StoredTransaction> items, @Nullable Cursor next) {
        return data(tip, json -> {
            json.writeArrayPropertyStart("items");
            items.forEach(item -> {
                transaction(json.writeStartObject(), item);
                json.writeEndObject();
            });
            json.writeEndArray();
            json.writeStringProperty("next", next == null ? null : next.toString());
        });
    }

    static byte[] fork(BlockHeader tip, BlockName abandoned, @Nullable BlockName commonAncestor) {
        return data(tip, json -> {
            name(json, "abandoned", abandoned);
            name(json, "commonAncestor", commonAncestor);
        });
    }

    /** A true statement about the ledger at that tip, such as "not found". */
    static byte[] absence(BlockHeader tip, String code, String message) {
        return object(json -> {
            name(json, "block", BlockName.of(tip));
            error(json, code, message).writeEndObject();
        });
    }

    static byte[] rejection(String code, String message) {
        return object(json -> error(json, code, message).writeEndObject());
    }

    static byte[] refusal(Refused refused) {
        return object(json -> error(json, refused.code(), refused.message())
                .writeBooleanProperty("retryable", true)
                .writeEndObject());
    }

    static byte[] health(String status) {
        return object(json -> json.writeStringProperty("status", status));
    }

    private static void place(JsonGenerator json, BlockHeader block) {
        json.writeNumberProperty("height", block.height());
        json.writeStringProperty("hash", block.hash().toString());
    }

    private static void name(JsonGenerator json, String member, @Nullable BlockName block) {
        if (block == null) {
            json.writeNullProperty(member);
            return;
        }
        json.writeObjectPropertyStart(member);
        json.writeNumberProperty("height", block.height());
        json.writeStringProperty("hash", block.hash().toString());
        json.writeEndObject();
    }

    private static void account(JsonGenerator json, Account account) {
        json.writeStringProperty("address", account.address().toString());
        json.writeStringProperty("balance", account.balance().digits());
        json.writeNumberProperty("nonce", account.nonce());
    }

    private static void transaction(JsonGenerator json, StoredTransaction stored) {
        Transaction transaction = stored.transaction();
        json.writeStringProperty("hash", transaction.hash().toString());
        json.writeStringProperty("from", transaction.from().toString());
        json.writeStringProperty(
                "to", transaction.to() == null ? null : transaction.to().toString());
        json.writeStringProperty("value", transaction.value().digits());
        json.writeStringProperty("fee", transaction.fee().digits());
        json.writeNumberProperty("nonce", transaction.nonce());
        json.writeStringProperty("status", transaction.succeeded() ? "success" : "failed");
        json.writeStringProperty("data", transaction.data().toString());
        json.writeNumberProperty("blockHeight", stored.block().height());
        json.writeStringProperty("blockHash", stored.block().hash().toString());
        json.writeNumberProperty("index", stored.index());
    }

    private static JsonGenerator error(JsonGenerator json, String code, String message) {
        return json.writeObjectPropertyStart("error")
                .writeStringProperty("code", code)
                .writeStringProperty("message", message);
    }

    private static byte[] data(BlockHeader tip, Consumer<JsonGenerator> members) {
        return object(json -> {
            name(json, "block", BlockName.of(tip));
            members.accept(json.writeObjectPropertyStart("data"));
            json.writeEndObject();
        });
    }

    private static byte[] object(Consumer<JsonGenerator> members) {
        ByteArrayOutputStream out = new ByteArrayOutputStream(512);
        try (JsonGenerator json = JSON.createGenerator(ObjectWriteContext.empty(), out)) {
            members.accept(json.writeStartObject());
            json.writeEndObject();
        }
        return out.toByteArray();
    }
}
