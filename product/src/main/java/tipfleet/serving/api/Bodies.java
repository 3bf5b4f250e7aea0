package tipfleet.serving.api;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.protocol.ledger.Transfer;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.storage.ethereum.JsonSpan;
import tipfleet.storage.ethereum.TransactionMember;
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
        header(block);
        return json.raw("}").finish();
    }

    ByteBuffer headers(BlockHeader tip, List<BlockHeader> blocks, @Nullable Cursor next) {
        return page(tip, blocks, this::header, next);
    }

    ByteBuffer account(BlockHeader tip, Account account, @Nullable BlockName asOf) {
        beginData(tip);
        openAccount(account);
        return endAsOf(asOf);
    }

    ByteBuffer accounts(BlockHeader tip, List<Account> accounts, @Nullable BlockName asOf) {
        beginData(tip);
        items(accounts, account -> openAccount(account).raw("}"));
        return endAsOf(asOf);
    }

    ByteBuffer transaction(BlockHeader tip, StoredTransaction transaction) {
        beginData(tip);
        transaction(transaction);
        return json.raw("}").finish();
    }

    ByteBuffer transactions(BlockHeader tip, List<StoredTransaction> transactions, @Nullable Cursor next) {
        return page(tip, transactions, this::transaction, next);
    }

    ByteBuffer receipt(BlockHeader tip, StoredTransaction stored, TransactionMember member) {
        Transaction transaction = stored.transaction();
        int logCount = 0;
        for (JsonSpan.Entries log = member.logs().elements(); log.next(); ) {
            logCount++;
        }
        beginData(tip).raw("{\"hash\":").hex(transaction.hash());
        json.raw(",\"fee\":\"").raw(transaction.fee().digits()).raw("\"");
        status(transaction);
        json.raw(",\"logCount\":").number(logCount).raw(",\"ethereum\":");
        object(member.receipt());
        return endAt(stored).raw("}").finish();
    }

    ByteBuffer logs(BlockHeader tip, List<JsonSpan> logs, @Nullable Cursor next) {
        return page(tip, logs, this::object, next);
    }

    public ByteBuffer fork(BlockHeader tip, BlockName abandoned, @Nullable BlockName commonAncestor) {
        beginData(tip).raw("{\"abandoned\":");
        name(abandoned).raw(",\"commonAncestor\":");
        return name(commonAncestor)
                .raw(",\"tooOld\":" + (commonAncestor == null) + "}}")
                .finish();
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
        for (T item : items) {
            json.separate();
            writer.accept(item);
        }
        json.raw("]");
    }

    private <T> ByteBuffer page(BlockHeader tip, List<T> items, Consumer<T> writer, @Nullable Cursor next) {
        beginData(tip);
        items(items, writer);
        return json.raw(",\"next\":")
                .raw(next == null ? "null" : "\"" + next + '"')
                .raw("}}")
                .finish();
    }

    private void header(BlockHeader block) {
        place(block.height(), block.hash()).raw(",\"parent\":").hex(block.parent());
        json.raw(",\"time\":").number(block.time());
        json.raw(",\"transactionCount\":").number(block.transactionCount()).raw("}");
    }

    private JsonOut openAccount(Account account) {
        json.raw("{\"address\":").hex(account.address());
        json.raw(",\"balance\":\"").raw(account.balance().digits());
        return json.raw("\",\"nonce\":").number(account.nonce());
    }

    private ByteBuffer endAsOf(@Nullable BlockName asOf) {
        if (asOf != null) {
            json.raw(",\"asOf\":");
            name(asOf);
        }
        return json.raw("}}").finish();
    }

    private void transaction(StoredTransaction stored) {
        Transaction transaction = stored.transaction();
        json.raw("{\"hash\":").hex(transaction.hash());
        json.raw(",\"from\":").hex(transaction.from());
        json.raw(",\"to\":").hexOrNull(transaction.to());
        json.raw(",\"value\":\"").raw(transaction.value().digits());
        json.raw("\",\"fee\":\"").raw(transaction.fee().digits());
        json.raw("\",\"nonce\":").number(transaction.nonce());
        status(transaction);
        json.raw(",\"data\":").hex(transaction.data());
        if (!transaction.transfers().isEmpty()) {
            json.raw(",\"transfers\":[");
            transaction.transfers().forEach(this::transfer);
            json.raw("]");
        }
        endAt(stored);
    }

    private void transfer(Transfer transfer) {
        json.separate().raw("{\"asset\":").hexOrNull(transfer.asset());
        json.raw(",\"from\":").hex(transfer.from());
        json.raw(",\"to\":").hex(transfer.to());
        json.raw(",\"value\":\"").raw(transfer.value().digits()).raw("\"}");
    }

    private void status(Transaction transaction) {
        json.raw(transaction.succeeded() ? ",\"status\":\"success\"" : ",\"status\":\"failed\"");
    }

    /** Ends an object with the transaction's place. */
    private JsonOut endAt(StoredTransaction stored) {
        json.raw(",\"blockHeight\":").number(stored.block().height());
        json.raw(",\"blockHash\":").hex(stored.block().hash());
        json.raw(",\"blockTime\":").number(stored.block().time());
        return json.raw(",\"index\":").number(stored.index()).raw("}");
    }

    /** A published object, or an empty one in place of anything else. */
    private void object(JsonSpan published) {
        if (published.isObject()) {
            json.raw(published);
        } else {
            json.raw("{}");
        }
    }
}
