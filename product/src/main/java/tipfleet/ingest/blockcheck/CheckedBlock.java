package tipfleet.ingest.blockcheck;

import static tipfleet.ingest.blockcheck.Encoding.bytes;
import static tipfleet.ingest.blockcheck.Encoding.number;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import tipfleet.ingest.blockcheck.Encoding.Encoded;
import tipfleet.ingest.nodeclient.NodeException;
import tipfleet.ingest.nodeclient.ReplyFields;
import tipfleet.ingest.trie.Rlp;
import tipfleet.ingest.trie.TrieRoot;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.storage.blockfile.BlockRules;
import tipfleet.storage.blockfile.InvalidBlockException;
import tipfleet.storage.ethereum.BlockExtras;
import tipfleet.storage.ethereum.Keccak;
import tipfleet.storage.ethereum.Quantity;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A block whose transactions, receipts, logs, uncles and withdrawals are those that its hash commits to. */
public final class CheckedBlock {
    private static final Encoding WITHDRAWAL =
            Encoding.struct(number("index"), number("validatorIndex"), bytes("address"), number("amount"));

    /** Gives a transaction in the form in which it was sent, if the node can. */
    public interface RawTransactions {
        Optional<byte[]> find(Hash hash) throws InterruptedException;
    }

    /** Where the members come from with which an OP Stack receipt explains its fee. */
    public enum FeeMembers {
        /** By {@link L1Attributes}. */
        FROM_BLOCK,
        /** As releases up to 0.5.0 posted them. */
        FROM_NODE
    }

    private final BlockHeader summary;
    private final CheckedHeader header;
    private final List<CheckedTransaction> transactions = new ArrayList<>();
    private final List<CheckedHeader> uncles;
    private final List<Encoded> withdrawals;

    /**
     * @param block the result of {@code eth_getBlockByHash}, with whole transactions
     * @throws NodeException if any part is not what the header commits to
     */
    public CheckedBlock(
            JsonNode block,
            JsonNode receipts,
            List<JsonNode> uncleHeaders,
            ChainRules rules,
            FeeMembers fees,
            RawTransactions raw)
            throws InterruptedException {
        summary = summary(block);
        header = CheckedHeader.of(block);
        List<Hash> hashes = block.path("transactions")
                .valueStream()
                .map(json -> ReplyFields.hash(json, "hash"))
                .toList();
        requireOneEach(hashes, receipts, "receipts", "transactionHash");
        Optional<L1Attributes> prices =
                L1Attributes.of(block.path("transactions").path(0)).filter(_ -> fees == FeeMembers.FROM_BLOCK);
        for (int i = 0; i < hashes.size(); i++) {
            JsonNode transaction = block.path("transactions").path(i);
            JsonNode receipt = receipts.path(i);
            transactions.add(new CheckedTransaction(
                    transaction,
                    prices.map(known -> known.corrected(transaction, receipt)).orElse(receipt),
                    i == 0 ? null : transactions.getLast(),
                    header,
                    rules));
        }
        uncles = uncleHeaders.stream().map(CheckedHeader::of).toList();
        withdrawals = block.path("withdrawals")
                .valueStream()
                .map(json -> WITHDRAWAL.read(json, "withdrawal"))
                .toList();

        if (!TrieRoot.ofList(each(CheckedTransaction::envelope))
                .equals(ReplyFields.hash(header.json(), "transactionsRoot"))) {
            require("transactionsRoot", TrieRoot.ofList(withBlobs(raw)), "transactions");
        }
        require("receiptsRoot", TrieRoot.ofList(each(CheckedTransaction::receiptEnvelope)), "receipts or logs");
        require("sha3Uncles", Hash.of(Keccak.hash(encodedUncles())), "uncles");
        // The OP Stack has no withdrawals of this kind, and uses their root for something else.
        if (!withdrawals.isEmpty() || (rules == ChainRules.ETHEREUM && hasWithdrawals())) {
            require("withdrawalsRoot", TrieRoot.ofList(encodedWithdrawals()), "withdrawals");
        }
        if (!Arrays.equals(bloom(), ReplyFields.bytes(header.json(), "logsBloom"))) {
            throw new NodeException("the logs of " + summary + " do not give its logsBloom");
        }
    }

    /** What the ledger keeps of any block's header, unchecked. */
    public static BlockHeader summary(JsonNode block) {
        return new BlockHeader(
                ReplyFields.number(block, "number"),
                ReplyFields.hash(block, "hash"),
                ReplyFields.hash(block, "parentHash"),
                ReplyFields.number(block, "timestamp"),
                ReplyFields.array(block.path("transactions"), "transactions").size());
    }

    public BlockHeader summary() {
        return summary;
    }

    public CheckedHeader header() {
        return header;
    }

    public List<CheckedTransaction> transactions() {
        return transactions;
    }

    List<CheckedHeader> uncles() {
        return uncles;
    }

    List<JsonNode> withdrawals() {
        return withdrawals.stream().map(Encoded::json).toList();
    }

    /** Checks that a reply to {@code debug_traceBlockByHash} has an entry for each transaction, and returns it. */
    public JsonNode oneForEach(JsonNode traces) {
        requireOneEach(each(CheckedTransaction::hash), traces, "traces", "txHash");
        return traces;
    }

    /** Some nodes show every deposit's nonce as 0. The true one is what its sender's was just before it. */
    public void takeDepositNonces(List<StateDiff> diffs) {
        for (int i = 0; i < transactions.size(); i++) {
            CheckedTransaction transaction = transactions.get(i);
            StateDiff.Change sender = diffs.get(i).changes().get(transaction.from());
            if (transaction.isDeposit() && sender != null) {
                transaction.setDepositNonce(sender.nonceBefore());
            }
        }
    }

    /** Takes one call trace for each transaction. */
    public Block toBlock(long chainId, List<CallTrace> calls, List<Account> accounts) {
        List<Transaction> published = new ArrayList<>();
        for (int i = 0; i < transactions.size(); i++) {
            CheckedTransaction transaction = transactions.get(i);
            published.add(transaction.toTransaction(calls.get(i).succeeded(), Transfers.of(transaction, calls.get(i))));
        }
        ObjectNode json = header.json().asObject().deepCopy().put("size", Quantity.format(size()));
        ArrayNode uncleHashes = json.putArray("uncles");
        uncles.forEach(uncle -> uncleHashes.add(uncle.hash().toString()));
        if (hasWithdrawals()) {
            json.putArray("withdrawals").addAll(withdrawals());
        }
        return storable(new Block(
                summary.height(),
                summary.hash(),
                summary.parent(),
                summary.time(),
                published,
                accounts,
                BlockExtras.of(chainId, json).toBytes()));
    }

    /** A feed would refuse it too, but could not say which block of a branch it was. */
    private static Block storable(Block block) {
        try {
            BlockRules.check(block);
            return block;
        } catch (InvalidBlockException e) {
            throw new NodeException(
                    "the fleet cannot store block " + block.header()
                            + ", since a transaction's logs, input or transfers are over its limits: " + e.getMessage(),
                    e);
        }
    }

    /** Anvil takes its root over blob transactions as they were sent, with their blobs. */
    private List<byte[]> withBlobs(RawTransactions raw) throws InterruptedException {
        List<byte[]> envelopes = new ArrayList<>();
        for (CheckedTransaction transaction : transactions) {
            Optional<byte[]> sent = transaction.hasBlobs() ? raw.find(transaction.hash()) : Optional.empty();
            envelopes.add(sent.filter(transaction::isWrappedIn).orElseGet(transaction::envelope));
        }
        return envelopes;
    }

    private boolean hasWithdrawals() {
        return header.json().has("withdrawalsRoot");
    }

    private int size() {
        List<byte[]> parts = new ArrayList<>(
                List.of(header.encoded().rlp(), Rlp.list(each(CheckedTransaction::inBody)), encodedUncles()));
        if (hasWithdrawals()) {
            parts.add(Rlp.list(encodedWithdrawals()));
        }
        return Rlp.list(parts).length;
    }

    private byte[] encodedUncles() {
        return Rlp.list(uncles.stream().map(uncle -> uncle.encoded().rlp()).toList());
    }

    private List<byte[]> encodedWithdrawals() {
        return withdrawals.stream().map(Encoded::rlp).toList();
    }

    private byte[] bloom() {
        byte[] bits = new byte[256];
        for (byte[] part : each(CheckedTransaction::bloom)) {
            for (int i = 0; i < bits.length; i++) {
                bits[i] |= part[i];
            }
        }
        return bits;
    }

    private <T> List<T> each(Function<CheckedTransaction, T> part) {
        return transactions.stream().map(part).toList();
    }

    private void require(String field, Hash computed, String what) {
        if (!computed.equals(ReplyFields.hash(header.json(), field))) {
            throw new NodeException("the node's " + what + " for " + summary + " do not give its " + field);
        }
    }

    private void requireOneEach(List<Hash> hashes, JsonNode list, String what, String hashField) {
        List<Hash> named = ReplyFields.array(list, what + " for " + summary)
                .valueStream()
                .map(item -> ReplyFields.hash(item, hashField))
                .toList();
        if (!named.equals(hashes)) {
            throw new NodeException("the node's " + what + " do not match the transactions of " + summary);
        }
    }
}
