package tipfleet.ingest.blockcheck;

import static tipfleet.ingest.blockcheck.Encoding.bytes;
import static tipfleet.ingest.blockcheck.Encoding.listOf;
import static tipfleet.ingest.blockcheck.Encoding.struct;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tipfleet.ingest.blockcheck.Encoding.Encoded;
import tipfleet.ingest.blockcheck.Encoding.Member;
import tipfleet.ingest.nodeclient.NodeException;
import tipfleet.ingest.nodeclient.ReplyFields;
import tipfleet.ingest.trie.Rlp;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Hex;
import tipfleet.protocol.ledger.Nonces;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.protocol.ledger.Transfer;
import tipfleet.storage.ethereum.Keccak;
import tipfleet.storage.ethereum.Quantity;
import tipfleet.storage.ethereum.TransactionExtras;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A transaction and its receipt, encoded for {@link CheckedBlock} to hold against the header's roots. What follows from
 * the encoded fields, such as the gas used or a log's index, is computed here and not taken from the node. The sender
 * and the fees' prices are in no root; {@link BalanceReplay} checks those.
 */
public final class CheckedTransaction {
    private static final Encoding LOGS =
            listOf(struct(bytes("address"), new Member("topics", listOf(Encoding.BYTES)), bytes("data")));

    private final TransactionType type;
    private final ObjectNode transaction;
    private final ObjectNode receipt = Encoding.NODES.objectNode();
    private final byte[] envelope;
    private final byte[] receiptEnvelope;
    private final byte[] bloom;
    private final TransactionFee fee;
    private final long nextLogIndex;

    /** @param previous the transaction before it in the block */
    CheckedTransaction(
            JsonNode json,
            JsonNode receiptJson,
            @Nullable CheckedTransaction previous,
            CheckedHeader header,
            ChainRules rules) {
        type = type(json, rules);
        Encoded encoded = type.encoding().read(withDefaults(json), "transaction");
        envelope = type.envelope(encoded.rlp());
        transaction = encoded.json().asObject();
        Encoded logs = LOGS.read(receiptJson.path("logs"), "logs");
        bloom = bloom(logs.json());
        receiptEnvelope = type.envelope(encodeReceipt(receiptJson, logs));

        long logIndex = previous == null ? 0 : previous.nextLogIndex;
        for (JsonNode log : logs.json()) {
            log.asObject().put("logIndex", Quantity.format(logIndex++));
        }
        nextLogIndex = logIndex;
        long gasUsed = cumulativeGas() - (previous == null ? 0 : previous.cumulativeGas());
        fee = TransactionFee.of(type, transaction, gasUsed, receiptJson, header.baseFee(), rules);
        completeTransaction(json);
        completeReceipt(receiptJson, gasUsed, rules);
    }

    public Hash hash() {
        return ReplyFields.hash(transaction, "hash");
    }

    public Address from() {
        return ReplyFields.address(transaction, "from");
    }

    /** The recipient, or the contract that it creates. */
    Address target() {
        return creates() ? ReplyFields.address(receipt, "contractAddress") : ReplyFields.address(transaction, "to");
    }

    boolean creates() {
        return !transaction.hasNonNull("to");
    }

    public boolean isDeposit() {
        return type == TransactionType.DEPOSIT;
    }

    public long nonce() {
        return ReplyFields.nonce(transaction.path("nonce"));
    }

    /** A deposit's nonce is no part of what is hashed, but decides which contract it creates. */
    void setDepositNonce(long nonce) {
        transaction.put("nonce", Quantity.format(nonce));
        receipt.put("contractAddress", createdContract());
    }

    BigInteger value() {
        return ReplyFields.quantity(transaction, "value");
    }

    /** What a deposit gives its sender, even if it fails. */
    BigInteger minted() {
        return ReplyFields.quantityOrZero(transaction, "mint");
    }

    TransactionFee fee() {
        return fee;
    }

    /** Whether it succeeded. Receipts from before the Byzantium fork do not say. */
    Optional<Boolean> status() {
        return receipt.has("status") ? Optional.of(ReplyFields.number(receipt, "status") == 1) : Optional.empty();
    }

    JsonNode logs() {
        return receipt.path("logs");
    }

    public JsonNode authorizations() {
        return transaction.path("authorizationList");
    }

    byte[] envelope() {
        return envelope;
    }

    boolean hasBlobs() {
        return type == TransactionType.BLOB;
    }

    /** Whether that is its network form (EIP-4844): its type, and a long list whose first item is its own fields. */
    boolean isWrappedIn(byte[] sent) {
        int lengthBytes = sent.length < 2 ? 0 : (sent[1] & 0xff) - 0xf7;
        int start = 2 + lengthBytes;
        int end = start + envelope.length - 1;
        return lengthBytes > 0
                && end <= sent.length
                && sent[0] == envelope[0]
                && Arrays.equals(sent, start, end, envelope, 1, envelope.length);
    }

    /** As it stands in a block's list of transactions. */
    byte[] inBody() {
        return type == TransactionType.LEGACY ? envelope : Rlp.bytes(envelope);
    }

    byte[] receiptEnvelope() {
        return receiptEnvelope;
    }

    byte[] bloom() {
        return bloom;
    }

    Transaction toTransaction(boolean succeeded, List<Transfer> transfers) {
        return new Transaction(
                hash(),
                from(),
                creates() ? null : target(),
                Amount.of(value()),
                ReplyFields.parse(fee.total().toString(), "fee", Amount::new),
                nonce(),
                succeeded,
                Bytes.wrap(ReplyFields.bytes(transaction, "input")),
                TransactionExtras.of(transaction, receipt).toBytes(),
                transfers);
    }

    private long cumulativeGas() {
        return ReplyFields.number(receipt, "cumulativeGasUsed");
    }

    private static TransactionType type(JsonNode json, ChainRules rules) {
        long code = json.hasNonNull("type") ? ReplyFields.number(json, "type") : 0;
        return TransactionType.of(code)
                .filter(rules::allows)
                .orElseThrow(() -> new NodeException("transaction " + ReplyFields.hash(json, "hash") + " has type "
                        + Quantity.format(code) + ", which the " + rules + " rules do not have"));
    }

    private static JsonNode withDefaults(JsonNode json) {
        ObjectNode whole = Encoding.NODES.objectNode().put("mint", "0x0").set("yParity", json.path("v"));
        json.forEachEntry((name, value) -> whole.set(name, value.isNull() ? whole.path(name) : value));
        return whole;
    }

    private byte[] encodeReceipt(JsonNode json, Encoded logs) {
        List<byte[]> items = new ArrayList<>();
        items.add(
                json.hasNonNull("status") ? keep(json, "status", Encoding.NUMBER) : keep(json, "root", Encoding.BYTES));
        items.add(keep(json, "cumulativeGasUsed", Encoding.NUMBER));
        items.add(Rlp.bytes(bloom));
        items.add(logs.rlp());
        receipt.put("logsBloom", Hex.format(bloom)).set("logs", logs.json());
        // The Canyon upgrade began to commit to both.
        if (type == TransactionType.DEPOSIT && json.hasNonNull("depositReceiptVersion")) {
            items.add(keep(json, "depositNonce", Encoding.NUMBER));
            items.add(keep(json, "depositReceiptVersion", Encoding.NUMBER));
        }
        return Rlp.list(items);
    }

    private byte[] keep(JsonNode json, String name, Encoding encoding) {
        Encoded encoded = encoding.read(json.path(name), name);
        receipt.set(name, encoded.json());
        return encoded.rlp();
    }

    private void completeTransaction(JsonNode json) {
        Hash hash = ReplyFields.hash(json, "hash");
        // A development node that impersonates a sender signs nothing, and names the transaction as it likes.
        boolean impersonated =
                transaction.has("r") && ReplyFields.quantity(transaction, "r").signum() == 0;
        if (!impersonated && !hash.equals(Hash.of(Keccak.hash(envelope)))) {
            throw new NodeException("the fields of transaction " + hash + " do not give that hash");
        }
        transaction
                .put("hash", hash.toString())
                .put("type", Quantity.format(type.code()))
                .put("from", ReplyFields.address(json, "from").toString())
                .put("gasPrice", Quantity.format(fee.gasPrice()));
        switch (type) {
            case LEGACY -> {
                // EIP-155 folds the chain id into v, as twice the id plus 35 or 36.
                BigInteger folded = ReplyFields.quantity(transaction, "v").subtract(BigInteger.valueOf(35));
                if (folded.signum() >= 0) {
                    transaction.put("chainId", Quantity.format(folded.shiftRight(1)));
                }
            }
            case DEPOSIT ->
                transaction
                        .put("nonce", Quantity.format(ReplyFields.quantityOrZero(json, "nonce")))
                        .put("v", "0x0")
                        .put("r", "0x0")
                        .put("s", "0x0");
            case ACCESS_LIST, DYNAMIC_FEE, BLOB, SET_CODE -> transaction.set("v", transaction.path("yParity"));
        }
    }

    private void completeReceipt(JsonNode json, long gasUsed, ChainRules rules) {
        receipt.put("type", Quantity.format(type.code()))
                .put("gasUsed", Quantity.format(gasUsed))
                .put("effectiveGasPrice", Quantity.format(fee.gasPrice()))
                .put("contractAddress", createdContract());
        if (hasBlobs()) {
            receipt.put("blobGasUsed", Quantity.format(TransactionFee.blobGas(transaction)));
        }
        for (String name : TransactionFee.receiptFields(type, rules)) {
            if (json.hasNonNull(name)) {
                receipt.set(name, json.path(name));
            }
        }
    }

    private @Nullable String createdContract() {
        return creates()
                ? Keccak.address(Rlp.list(Rlp.bytes(from().toBytes()), Rlp.number(Nonces.toBigInteger(nonce()))))
                        .toString()
                : null;
    }

    /** Each address and topic sets three of 2,048 bits (Yellow Paper, section 4.4.1). */
    private static byte[] bloom(JsonNode logs) {
        byte[] bits = new byte[256];
        for (JsonNode log : logs) {
            List<JsonNode> values = new ArrayList<>(log.path("topics").values());
            values.add(log.path("address"));
            for (JsonNode value : values) {
                byte[] hash = Keccak.hash(Hex.parse(value.stringValue()));
                for (int i = 0; i < 6; i += 2) {
                    int bit = ((hash[i] & 0x07) << 8) | (hash[i + 1] & 0xff);
                    bits[bits.length - 1 - bit / 8] |= (byte) (1 << (bit % 8));
                }
            }
        }
        return bits;
    }
}
