package tipfleet.serving.api;

import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.protocol.ledger.Transfer;
import tipfleet.serving.query.BlockName;
import tipfleet.serving.query.Page;
import tipfleet.serving.query.Placed;
import tipfleet.storage.ethereum.AssetTransfer;
import tipfleet.storage.ethereum.JsonSpan;
import tipfleet.storage.store.StoredTransaction;

/** The shapes that several REST routes share, under the rules of {@link Bodies}. */
final class RestObjects {
    private RestObjects() {}

    /** Opens an object with a block's height and hash. */
    static JsonOut place(long height, Hash hash, JsonOut json) {
        return json.raw("{\"height\":").number(height).raw(",\"hash\":").hex(hash);
    }

    static JsonOut name(@Nullable BlockName block, JsonOut json) {
        return block == null
                ? json.raw("null")
                : place(block.height(), block.hash(), json).raw("}");
    }

    static void header(BlockHeader block, JsonOut json) {
        place(block.height(), block.hash(), json).raw(",\"parent\":").hex(block.parent());
        json.raw(",\"time\":").number(block.time());
        json.raw(",\"transactionCount\":").number(block.transactionCount()).raw("}");
    }

    /** Opens an object with its list of items. */
    static <T> void items(List<T> items, BiConsumer<T, JsonOut> writer, JsonOut json) {
        json.raw("{\"items\":[");
        for (T item : items) {
            writer.accept(item, json.separate());
        }
        json.raw("]");
    }

    static <T> void page(Page<T> page, BiConsumer<T, JsonOut> writer, JsonOut json) {
        items(page.items(), writer, json);
        json.raw(",\"next\":").raw(page.next() == null ? "null" : "\"" + page.next() + '"');
        endFrom(page.historyFrom(), json);
    }

    /** Ends an object with the height where history begins, if there is one to give. */
    static void endFrom(@Nullable Long historyFrom, JsonOut json) {
        if (historyFrom != null) {
            json.raw(",\"historyFrom\":").number(historyFrom);
        }
        json.raw("}");
    }

    static JsonOut openAccount(Account account, JsonOut json) {
        json.raw("{\"address\":").hex(account.address());
        json.raw(",\"balance\":\"").raw(account.balance().digits());
        return json.raw("\",\"nonce\":").raw(Long.toUnsignedString(account.nonce()));
    }

    /** Adds to the object that has just ended the block that it is as of. */
    static void addAsOf(BlockName block, JsonOut json) {
        json.truncate(json.length() - 1);
        asOf(block, json).raw("}");
    }

    static JsonOut asOf(BlockName block, JsonOut json) {
        return name(block, json.raw(",\"asOf\":"));
    }

    static void transaction(StoredTransaction stored, JsonOut json) {
        Transaction transaction = stored.transaction();
        json.raw("{\"hash\":").hex(transaction.hash());
        json.raw(",\"from\":").hex(transaction.from());
        json.raw(",\"to\":").hexOrNull(transaction.to());
        json.raw(",\"value\":\"").raw(transaction.value().digits());
        json.raw("\",\"fee\":\"").raw(transaction.fee().digits());
        json.raw("\",\"nonce\":").raw(Long.toUnsignedString(transaction.nonce()));
        status(transaction, json);
        json.raw(",\"data\":").hex(transaction.data());
        if (!transaction.transfers().isEmpty()) {
            json.raw(",\"transfers\":[");
            transaction.transfers().forEach(transfer -> transfer(transfer, json));
            json.raw("]");
        }
        endAt(stored, json);
    }

    private static void transfer(Transfer transfer, JsonOut json) {
        json.separate().raw("{\"asset\":").hexOrNull(transfer.asset());
        moved(transfer.from(), transfer.to(), transfer.value(), json).raw("}");
    }

    static void openTransfer(AssetTransfer transfer, JsonOut json) {
        json.raw("{\"kind\":\"").raw(transfer.kind().label);
        json.raw("\",\"asset\":").hexOrNull(transfer.asset());
        moved(transfer.from(), transfer.to(), transfer.value(), json);
        if (transfer.tokenId() != null) {
            json.raw(",\"tokenId\":\"").raw(transfer.tokenId().digits()).raw("\"");
        }
    }

    private static JsonOut moved(Address from, Address to, Amount value, JsonOut json) {
        json.raw(",\"from\":").hex(from).raw(",\"to\":").hex(to);
        return json.raw(",\"value\":\"").raw(value.digits()).raw("\"");
    }

    static void status(Transaction transaction, JsonOut json) {
        json.raw(transaction.succeeded() ? ",\"status\":\"success\"" : ",\"status\":\"failed\"");
    }

    /** Ends an object with the place of a log or a transfer. */
    static void endAt(Placed<?> placed, JsonOut json) {
        json.raw(",\"transactionHash\":").hex(placed.stored().transaction().hash());
        endAt(placed.stored(), json.raw(",\"position\":").number(placed.position()));
    }

    /** Ends an object with the transaction's place. */
    static void endAt(StoredTransaction stored, JsonOut json) {
        json.raw(",\"blockHeight\":").number(stored.block().height());
        json.raw(",\"blockHash\":").hex(stored.block().hash());
        json.raw(",\"blockTime\":").number(stored.block().time());
        json.raw(",\"index\":").number(stored.index()).raw("}");
    }

    /** A published object, or an empty one in place of anything else. */
    static void published(JsonSpan value, JsonOut json) {
        if (value.isObject()) {
            json.raw(value);
        } else {
            json.raw("{}");
        }
    }
}
