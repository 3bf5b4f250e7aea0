package tipfleet.serving.etherscan;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hex;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.serving.api.JsonOut;
import tipfleet.serving.query.ChainView;
import tipfleet.serving.query.LogCounter;
import tipfleet.serving.query.Placed;
import tipfleet.serving.query.ReadLimitException;
import tipfleet.serving.query.StateAsOf;
import tipfleet.storage.ethereum.AssetTransfer;
import tipfleet.storage.ethereum.JsonSpan;
import tipfleet.storage.ethereum.Quantity;
import tipfleet.storage.ethereum.TransactionMember;
import tipfleet.storage.ethereum.TransferKind;
import tipfleet.storage.ethereum.TransferRules;
import tipfleet.storage.store.StoredTransaction;

/**
 * Writes the {@code result} of one action. Every value is a string. A field that blocks lack is empty, but for gas, which has the stand-ins
 * of JSON-RPC.
 */
final class ActionResults {
    private static final String NO_TRANSACTIONS = "No transactions found";
    private static final int MAX_BYTES = 48 << 20;
    private static final int SELECTOR_BYTES = 4;

    private final ChainView chain;
    private final JsonOut json;
    private final LogCounter logCounter;
    private String separator = "{";

    /** Those of the last row, since a transaction may have thousands. */
    private @Nullable StoredTransaction parsed;

    private TransactionMember member = TransactionMember.NONE;

    ActionResults(ChainView chain, JsonOut json) {
        this.chain = chain;
        this.json = json;
        logCounter = new LogCounter(chain);
    }

    void balance(StateAsOf<Account> account) {
        json.text(account.state().balance().digits());
    }

    void balances(StateAsOf<List<Account>> accounts) {
        list(
                accounts.state().stream(),
                "",
                account -> field("account", account.address()).field("balance", account.balance()));
    }

    void height(BlockHeader block) {
        json.text(Long.toString(block.height()));
    }

    void status(StoredTransaction stored) {
        flag("isError", !stored.transaction().succeeded())
                .empty("errDescription")
                .end();
    }

    void receiptStatus(StoredTransaction stored) {
        flag("status", stored.transaction().succeeded()).end();
    }

    void transactions(Stream<Placed<Transaction>> rows) {
        list(rows, NO_TRANSACTIONS, row -> {
            Transaction transaction = row.item();
            byte[] data = transaction.data().array();
            inBlock(row.stored()).parties(transaction.from(), transaction.to()).field("value", transaction.value());
            flag("isError", !transaction.succeeded()).flag("txreceipt_status", transaction.succeeded());
            name("input").hex(transaction.data());
            field("methodId", Hex.format(Arrays.copyOf(data, data.length < SELECTOR_BYTES ? 0 : SELECTOR_BYTES)));
            field("contractAddress", TransferRules.created(transaction)).empty("functionName");
        });
    }

    void internalOf(StoredTransaction stored) {
        internal(TransferRules.of(stored.transaction().withoutEthereum()).stream()
                .filter(transfer -> transfer.kind() == TransferKind.COIN)
                .map(transfer -> new Placed<>(stored, 0, transfer)));
    }

    void internal(Stream<Placed<AssetTransfer>> rows) {
        list(
                rows,
                NO_TRANSACTIONS,
                row -> place(row.stored())
                        .parties(row.item().from(), row.item().to())
                        .field("value", row.item().value())
                        .flag("isError", !row.stored().transaction().succeeded())
                        // Blocks do not say whether a contract paid by a call, a creation or its own destruction.
                        .empty("type", "contractAddress", "input", "gas", "gasUsed", "traceId", "errCode"));
    }

    void tokens(Stream<Placed<AssetTransfer>> rows) {
        list(rows, NO_TRANSACTIONS, row -> {
            AssetTransfer transfer = row.item();
            inBlock(row.stored()).parties(transfer.from(), transfer.to()).field("contractAddress", transfer.asset());
            switch (transfer.kind()) {
                case ERC721 -> field("tokenID", transfer.tokenId()).field("tokenDecimal", 0);
                case ERC1155 -> field("tokenID", transfer.tokenId()).field("tokenValue", transfer.value());
                default -> field("value", transfer.value()).empty("tokenDecimal");
            }
            empty("tokenName", "tokenSymbol").field("input", "deprecated");
        });
    }

    void logs(Stream<Placed<JsonSpan>> rows) {
        list(rows, "No records found", row -> {
            StoredTransaction stored = row.stored();
            JsonSpan log = row.item();
            published(log, "address", () -> "null")
                    .published(log, "topics", () -> "[]")
                    .published(log, "data", () -> "\"0x\"");
            published(log, "logIndex", () -> '"' + Quantity.format(logCounter.before(stored) + row.position()) + '"');
            field("blockNumber", Quantity.format(stored.block().height()))
                    .field("blockHash", stored.block().hash());
            field("timeStamp", Quantity.format(stored.block().time()));
            field("gasPrice", Quantity.format(gasPrice(stored)))
                    .field("gasUsed", Quantity.format(receipt(stored, "gasUsed", BigInteger.ONE)));
            field("transactionHash", stored.transaction().hash())
                    .field("transactionIndex", Quantity.format(stored.index()));
        });
    }

    private <T> void list(Stream<T> rows, String ifNone, Consumer<T> fields) {
        int start = json.raw("[").length();
        rows.forEachOrdered(row -> {
            json.separate();
            fields.accept(row);
            end();
            if (json.length() > MAX_BYTES) {
                throw new ReadLimitException(MAX_BYTES, "bytes");
            }
        });
        if (json.length() == start) {
            Envelopes.none(ifNone, json);
        } else {
            json.raw("]");
        }
    }

    private ActionResults place(StoredTransaction stored) {
        return field("blockNumber", stored.block().height())
                .field("timeStamp", stored.block().time())
                .field("hash", stored.transaction().hash());
    }

    private ActionResults inBlock(StoredTransaction stored) {
        return place(stored)
                .field("nonce", Long.toUnsignedString(stored.transaction().nonce()))
                .field("blockHash", stored.block().hash())
                .field("transactionIndex", stored.index())
                .field("gas", quantity(member(stored).transaction().member("gas"), BigInteger.ONE))
                .field("gasPrice", gasPrice(stored))
                .field("gasUsed", receipt(stored, "gasUsed", BigInteger.ONE))
                .field(
                        "cumulativeGasUsed",
                        receipt(stored, "cumulativeGasUsed", BigInteger.valueOf(stored.index() + 1L)))
                .field("confirmations", chain.tip().height() - stored.block().height() + 1);
    }

    private BigInteger gasPrice(StoredTransaction stored) {
        return receipt(stored, "effectiveGasPrice", stored.transaction().fee().toBigInteger());
    }

    private BigInteger receipt(StoredTransaction stored, String name, BigInteger standIn) {
        return quantity(member(stored).receipt().member(name), standIn);
    }

    private static BigInteger quantity(JsonSpan value, BigInteger standIn) {
        String text = value.text();
        try {
            return text == null ? standIn : Quantity.parse(text);
        } catch (IllegalArgumentException _) {
            return standIn;
        }
    }

    private TransactionMember member(StoredTransaction stored) {
        if (!stored.equals(parsed)) {
            parsed = stored;
            member = TransactionMember.of(stored.transaction().ethereum());
        }
        return member;
    }

    private ActionResults parties(Address from, @Nullable Address to) {
        return field("from", from).field("to", to);
    }

    private ActionResults published(JsonSpan object, String name, Supplier<String> standIn) {
        JsonSpan value = object.member(name);
        name(name).raw(value).raw(value.isMissing() ? standIn.get() : "");
        return this;
    }

    private ActionResults flag(String name, boolean value) {
        return field(name, value ? 1 : 0);
    }

    private ActionResults empty(String... names) {
        Stream.of(names).forEach(name -> field(name, null));
        return this;
    }

    /** The value's text must need no escapes. */
    private ActionResults field(String name, @Nullable Object value) {
        name(name).raw("\"").raw(Objects.toString(value, "")).raw("\"");
        return this;
    }

    private JsonOut name(String name) {
        json.raw(separator).raw("\"").raw(name).raw("\":");
        separator = ",";
        return json;
    }

    private void end() {
        json.raw("}");
        separator = "{";
    }
}
