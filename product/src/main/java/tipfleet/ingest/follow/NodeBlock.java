package tipfleet.ingest.follow;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Hex;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.storage.ethereum.BlockExtras;
import tipfleet.storage.ethereum.TransactionExtras;
import tools.jackson.databind.JsonNode;

/** A node's replies about one block, checked to be about the same block, and what they mean for the ledger. */
final class NodeBlock {
    private final BlockHeader header;
    private final JsonNode block;
    private final JsonNode receipts;

    /** Takes the results of {@code eth_getBlockByHash}, with whole transactions, and {@code eth_getBlockReceipts}. */
    NodeBlock(JsonNode block, JsonNode receipts) {
        this.header = header(block);
        this.block = block;
        this.receipts = onePerTransaction(receipts, "receipts", "transactionHash");
        for (JsonNode receipt : receipts) {
            if (!Fields.hash(receipt, "blockHash").equals(header.hash())) {
                throw new NodeException("the node gave receipts of another block for " + header);
            }
            if (!Fields.array(receipt.path("logs"), "logs").valueStream().allMatch(JsonNode::isObject)) {
                throw new NodeException("the node gave a malformed log for " + header);
            }
        }
    }

    static BlockHeader header(JsonNode block) {
        return new BlockHeader(
                Fields.number(block, "number"),
                Fields.hash(block, "hash"),
                Fields.hash(block, "parentHash"),
                Fields.number(block, "timestamp"),
                Fields.array(block.path("transactions"), "transactions").size());
    }

    BlockHeader header() {
        return header;
    }

    int uncleCount() {
        return block.path("uncles").size();
    }

    /** Receipts from before the Byzantium fork do not say whether the transaction failed. */
    boolean lacksStatuses() {
        return !receipts.valueStream().allMatch(receipt -> receipt.hasNonNull("status"));
    }

    /** Which transactions succeeded, by their receipts. */
    IntPredicate statuses() {
        return index -> Fields.number(receipts.path(index), "status") == 1;
    }

    /** Which transactions succeeded, by the call tracer. */
    IntPredicate statuses(JsonNode callTraces) {
        List<JsonNode> calls = traceResults(callTraces);
        return index -> !calls.get(index).hasNonNull("error");
    }

    /** The accounts that the transactions changed, by the prestate tracer. */
    SortedMap<Address, Account> traced(JsonNode stateDiffs) {
        return StateDiffs.replay(traceResults(stateDiffs));
    }

    /** Who is paid outside any transaction, and so in no trace. The miners of uncles are too. */
    Set<Address> rewarded() {
        Set<Address> rewarded = new TreeSet<>();
        boolean proofOfStake = "0x0".equals(block.path("difficulty").stringValue(null));
        if (!proofOfStake) {
            rewarded.add(Fields.address(block, "miner"));
        }
        block.path("withdrawals").forEach(withdrawal -> rewarded.add(Fields.address(withdrawal, "address")));
        return rewarded;
    }

    Block toBlock(long chainId, IntPredicate succeeded, List<Account> accounts) {
        List<Transaction> transactions = new ArrayList<>();
        for (int i = 0; i < header.transactionCount(); i++) {
            transactions.add(transaction(block.path("transactions").path(i), receipts.path(i), succeeded.test(i)));
        }
        Bytes extras = BlockExtras.of(chainId, block.asObject()).toBytes();
        return new Block(
                header.height(), header.hash(), header.parent(), header.time(), transactions, accounts, extras);
    }

    private static Transaction transaction(JsonNode json, JsonNode receipt, boolean succeeded) {
        return new Transaction(
                Fields.hash(json, "hash"),
                Fields.address(json, "from"),
                json.hasNonNull("to") ? Fields.address(json, "to") : null,
                Amount.of(Fields.quantity(json, "value")),
                fee(receipt),
                Fields.number(json, "nonce"),
                succeeded,
                Bytes.wrap(Fields.parse(json.path("input"), "input", Hex::parse)),
                TransactionExtras.of(json.asObject(), receipt.asObject()).toBytes());
    }

    private static Amount fee(JsonNode receipt) {
        BigInteger fee = Fields.quantity(receipt, "gasUsed").multiply(Fields.quantity(receipt, "effectiveGasPrice"));
        if (receipt.hasNonNull("blobGasUsed") && receipt.hasNonNull("blobGasPrice")) {
            fee = fee.add(Fields.quantity(receipt, "blobGasUsed").multiply(Fields.quantity(receipt, "blobGasPrice")));
        }
        return Fields.parse(fee.toString(), "fee", Amount::new);
    }

    private List<JsonNode> traceResults(JsonNode traces) {
        List<JsonNode> results = new ArrayList<>();
        for (JsonNode trace : onePerTransaction(traces, "traces", "txHash")) {
            if (!trace.path("result").isObject()) {
                throw new NodeException("the node could not trace " + header + ": " + "%.300s".formatted(trace));
            }
            results.add(trace.path("result"));
        }
        return results;
    }

    private JsonNode onePerTransaction(JsonNode list, String what, String hashField) {
        boolean same = Fields.array(list, what + " for " + header).size() == header.transactionCount();
        for (int i = 0; same && i < list.size(); i++) {
            Hash expected = Fields.hash(block.path("transactions").path(i), "hash");
            same = expected.equals(Fields.hash(list.path(i), hashField));
        }
        if (!same) {
            throw new NodeException("the node's " + what + " do not match the transactions of " + header);
        }
        return list;
    }
}
