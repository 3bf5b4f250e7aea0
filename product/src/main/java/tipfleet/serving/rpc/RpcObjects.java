package tipfleet.serving.rpc;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.serving.api.JsonOut;
import tipfleet.serving.query.ChainView;
import tipfleet.serving.query.LogCounter;
import tipfleet.storage.blockfile.BlockMember;
import tipfleet.storage.ethereum.BlockExtras;
import tipfleet.storage.ethereum.JsonSpan;
import tipfleet.storage.ethereum.TransactionExtras;
import tipfleet.storage.ethereum.TransactionMember;
import tipfleet.storage.store.StoredTransaction;

/**
 * Blocks, transactions, receipts and logs as the execution API specification shapes them: the ledger's own fields, then
 * the published extras, then a stand-in for each required field that is still missing, since clients reject an object
 * without one.
 *
 * <p>A ledger with no gas is shown as one where each transaction uses one unit, priced at its fee. So the sum that
 * wallets do, {@code gasUsed * effectiveGasPrice}, gives the true fee. The other stand-ins are zero or empty.
 */
final class RpcObjects {
    /** No transaction or receipt is shorter: this much is hashes, an address and the names of required fields. */
    static final int LEAST_BYTES = 350;

    /** The bloom of no logs. */
    static final String EMPTY_BLOOM = hex("00", 256);

    /** Stands in for a bloom that was not published: it rules nothing out. */
    private static final String FULL_BLOOM = hex("ff", 256);

    private static final String ZERO = "\"0x0\"";
    private static final String ONE = "\"0x1\"";
    private static final String ZERO_ADDRESS = hex("00", 20);
    private static final String ZERO_HASH = hex("00", 32);

    private static final Names HEADER = new Names(
            BlockExtras.DERIVED,
            "sha3Uncles miner stateRoot transactionsRoot receiptsRoot logsBloom difficulty gasLimit gasUsed extraData"
                    + " mixHash nonce size uncles");
    private static final Names TRANSACTION =
            new Names(TransactionExtras.DERIVED_IN_TRANSACTION, "type gas gasPrice v r s");
    private static final Names RECEIPT = new Names(
            TransactionExtras.DERIVED_IN_RECEIPT,
            "type gasUsed cumulativeGasUsed effectiveGasPrice contractAddress logsBloom");
    private static final Names LOG = new Names(TransactionExtras.DERIVED_IN_LOG, "logIndex");

    private final ResultBuffer results;
    private final JsonOut json;

    /** Null below the feature level that gives every log an index. */
    private final @Nullable LogCounter logs;

    RpcObjects(ResultBuffer results, ChainView chain) {
        logs = chain.hasLevel(FeatureLevel.ONE) ? new LogCounter(chain) : null;
        this.results = results;
        this.json = results.json;
    }

    /** Opens a block's object, with every field but its transactions. */
    void openHeader(BlockHeader block, BlockMember member) {
        json.raw("{\"number\":").quantity(block.height());
        json.raw(",\"hash\":").hex(block.hash());
        json.raw(",\"parentHash\":").hex(block.parent());
        json.raw(",\"timestamp\":").quantity(block.time());
        Runnable gas = () -> json.quantity(block.transactionCount());
        new Published(member.header(), HEADER)
                .orElse("sha3Uncles", ZERO_HASH)
                .orElse("miner", ZERO_ADDRESS)
                .orElse("stateRoot", ZERO_HASH)
                .orElse("transactionsRoot", ZERO_HASH)
                .orElse("receiptsRoot", ZERO_HASH)
                .orElse("logsBloom", member.isAbsent() ? EMPTY_BLOOM : FULL_BLOOM)
                .orElse("difficulty", ZERO)
                .orElse("gasLimit", gas)
                .orElse("gasUsed", gas)
                .orElse("extraData", "\"0x\"")
                .orElse("mixHash", ZERO_HASH)
                .orElse("nonce", "\"0x0000000000000000\"")
                .orElse("size", ZERO)
                .orElse("uncles", "[]");
    }

    void transaction(StoredTransaction stored, TransactionMember member) {
        Transaction transaction = stored.transaction();
        results.requireRoom(
                2L * transaction.data().length() + member.transaction().length());
        openAt(stored, ",\"hash\":");
        json.raw(",\"blockTimestamp\":").quantity(stored.block().time());
        parties(transaction);
        json.raw(",\"value\":").quantity(transaction.value());
        json.raw(",\"nonce\":").quantity(transaction.nonce());
        json.raw(",\"input\":").hex(transaction.data());
        new Published(member.transaction(), TRANSACTION)
                .orElse("type", ZERO)
                .orElse("gas", ONE)
                .orElse("gasPrice", () -> json.quantity(transaction.fee()))
                .orElse("v", ZERO)
                .orElse("r", ZERO)
                .orElse("s", ZERO);
        json.raw("}");
    }

    void receipt(StoredTransaction stored, TransactionMember member) {
        Transaction transaction = stored.transaction();
        results.requireRoom((long) member.receipt().length() + member.logs().length());
        openAt(stored, ",\"transactionHash\":");
        parties(transaction);
        // Before the Byzantium fork, a receipt had a state root in place of a status. Clients take no status for a
        // success, so a failure always has one.
        if (member.receipt().member("root").isMissingOrNull()
                || !member.receipt().member("status").isMissingOrNull()
                || !transaction.succeeded()) {
            json.raw(",\"status\":").raw(transaction.succeeded() ? ONE : ZERO);
        }
        new Published(member.receipt(), RECEIPT)
                .orElse("type", ZERO)
                .orElse("gasUsed", ONE)
                .orElse("cumulativeGasUsed", () -> json.quantity(stored.index() + 1L))
                .orElse("effectiveGasPrice", () -> json.quantity(transaction.fee()))
                .orElse("contractAddress", "null")
                .orElse("logsBloom", () -> json.raw(member.logs().elements().next() ? FULL_BLOOM : EMPTY_BLOOM));
        json.raw(",\"logs\":[");
        JsonSpan.Entries log = member.logs().elements();
        for (int position = 0; log.next(); position++) {
            json.separate();
            log(stored, log.value(), position, false);
        }
        json.raw("]}");
    }

    /** The log at that position of its transaction. */
    void log(StoredTransaction stored, JsonSpan log, int position, boolean removed) {
        results.requireRoom(log.length());
        openAt(stored, ",\"transactionHash\":");
        json.raw(",\"blockTimestamp\":").quantity(stored.block().time());
        json.raw(removed ? ",\"removed\":true" : ",\"removed\":false");
        Published fields = new Published(log, LOG);
        if (logs != null) {
            fields.orElse("logIndex", () -> json.quantity(logs.before(stored) + position));
        }
        json.raw("}");
    }

    /** Opens an object with the transaction's place and hash. */
    private void openAt(StoredTransaction stored, String hashField) {
        json.raw("{\"blockHash\":").hex(stored.block().hash());
        json.raw(",\"blockNumber\":").quantity(stored.block().height());
        json.raw(",\"transactionIndex\":").quantity(stored.index());
        json.raw(hashField).hex(stored.transaction().hash());
    }

    private void parties(Transaction transaction) {
        json.raw(",\"from\":").hex(transaction.from());
        json.raw(",\"to\":").hexOrNull(transaction.to());
    }

    private static String hex(String pair, int count) {
        return "\"0x" + pair.repeat(count) + '"';
    }

    /** The names of a shape's fields that come from the ledger's own, and of those that it cannot do without. */
    private record Names(List<String> derived, List<String> required) {
        Names(Set<String> derived, String required) {
            this(List.copyOf(derived), required.isEmpty() ? List.of() : List.of(required.split(" ", -1)));
        }
    }

    /** Copies an object's published fields, which may be followed by stand-ins for the required ones that it lacks. */
    private final class Published {
        private final Names names;

        /** A bit for each required name. */
        private int present;

        Published(JsonSpan object, Names names) {
            this.names = names;
            for (JsonSpan.Entries field = object.members(); field.next(); ) {
                if (field.indexIn(names.derived()) < 0) {
                    json.raw(",").raw(field.whole());
                    int required = field.indexIn(names.required());
                    present |= required < 0 ? 0 : 1 << required;
                }
            }
        }

        Published orElse(String name, String standIn) {
            return orElse(name, () -> json.raw(standIn));
        }

        Published orElse(String name, Runnable standIn) {
            if ((present & (1 << names.required().indexOf(name))) == 0) {
                json.raw(",\"").raw(name).raw("\":");
                standIn.run();
            }
            return this;
        }
    }
}
