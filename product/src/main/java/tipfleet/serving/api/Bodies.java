package tipfleet.serving.api;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.storage.store.StoredTransaction;

/**
 * The JSON that the REST routes and the stream send. Replicas must agree on every byte (P1), so members have a fixed
 * order, there is no white space, and nothing of the replica, the epoch or the time goes into an answer.
 *
 * <p>One thread owns each instance, and a body is valid until it makes the next.
 */
public final class Bodies {
    private final JsonOut json = new JsonOut();

    public ByteBuffer header(BlockHeader tip, BlockHeader block) {
        beginData(tip);
        place(block.height(), block.hash()).raw(",\"parent\":").hex(block.parent());
        json.raw(",\"time\":").number(block.time());
        json.raw(",\"transactionCount\":").number(block.transactionCount());
        return json.raw("}}").finish();
    }

    public ByteBuffer account(BlockHeader tip, Account account) {
        beginData(tip);
        account(account);
        return json.raw("}").finish();
    }

    public ByteBuffer accounts(BlockHeader tip, List<Account> accounts) {
        beginData(tip);
        items(accounts, this::account);
        return json.raw("}}").finish();
    }

    public ByteBuffer transaction(BlockHeader tip, StoredTransaction transaction) {
        beginData(tip);
        transaction(transaction);
        return json.raw("}").finish();
    }

    public ByteBuffer page(BlockHeader tip, Page page) {
        Cursor next = page.next();
        beginData(tip);
        items(page.items(), this::transaction);
        return json.raw(",\"next\":")
                .raw(next == null ? "null" : "\"" + next + '"')
                .raw("}}")
                .finish();
    }

    public ByteBuffer fork(BlockHeader tip, BlockName abandoned, @Nullable BlockName commonAncestor) {
        beginData(tip).raw("{\"abandoned\":");
        name(abandoned).raw(",\"commonAncestor\":");
        return name(commonAncestor).raw("}}").finish();
    }

    /** A true statement about the ledger at that tip, such as "not found". The message must need no escapes. */
    public ByteBuffer absence(BlockHeader tip, String code, String message) {
        beginNamed(tip).raw("\"error\":{\"code\":\"").raw(code);
        return json.raw("\",\"message\":\"").raw(message).raw("\"}}").finish();
    }

    public ByteBuffer rejection(String code, String message) {
        return beginError(code, message).raw("}}").finish();
    }

    public ByteBuffer refusal(Refused refused) {
        return beginError(refused.code(), refused.message())
                .raw(",\"retryable\":true}}")
                .finish();
    }

    public ByteBuffer health(String status) {
        return json.begin().raw("{\"status\":").text(status).raw("}").finish();
    }

    private JsonOut beginNamed(BlockHeader tip) {
        json.begin().raw("{\"block\":");
        return place(tip.height(), tip.hash()).raw("},");
    }

    private JsonOut beginData(BlockHeader tip) {
        return beginNamed(tip).raw("\"data\":");
    }

    private JsonOut beginError(String code, String message) {
        return json.begin()
                .raw("{\"error\":{\"code\":")
                .text(code)
                .raw(",\"message\":")
                .text(message);
    }

    /** Opens an object with a block's height and hash. */
    private JsonOut place(long height, Hash hash) {
        return json.raw("{\"height\":").number(height).raw(",\"hash\":").hex(hash);
    }

    private JsonOut name(@Nullable BlockName block) {
        return block == null
                ? json.raw("null")
                : place(block.height(), block.hash()).raw("}");
    }

    /** Opens an object with its list of items. */
    private <T> void items(List<T> items, Consumer<T> writer) {
        json.raw("{\"items\":[");
        for (int i = 0; i < items.size(); i++) {
            if (i > 0) {
                json.raw(",");
            }
            writer.accept(items.get(i));
        }
        json.raw("]");
    }

    private void account(Account account) {
        json.raw("{\"address\":").hex(account.address());
        json.raw(",\"balance\":\"").raw(account.balance().digits());
        json.raw("\",\"nonce\":").number(account.nonce()).raw("}");
    }

    private void transaction(StoredTransaction stored) {
        Transaction transaction = stored.transaction();
        Address to = transaction.to();
        json.raw("{\"hash\":").hex(transaction.hash());
        json.raw(",\"from\":").hex(transaction.from());
        if (to == null) {
            json.raw(",\"to\":null");
        } else {
            json.raw(",\"to\":").hex(to);
        }
        json.raw(",\"value\":\"").raw(transaction.value().digits());
        json.raw("\",\"fee\":\"").raw(transaction.fee().digits());
        json.raw("\",\"nonce\":").number(transaction.nonce());
        json.raw(transaction.succeeded() ? ",\"status\":\"success\"" : ",\"status\":\"failed\"");
        json.raw(",\"data\":").hex(transaction.data());
        json.raw(",\"blockHeight\":").number(stored.block().height());
        json.raw(",\"blockHash\":").hex(stored.block().hash());
        json.raw(",\"index\":").number(stored.index()).raw("}");
    }
}
