package tipfleet.ingest.blockcheck;

import static tipfleet.ingest.blockcheck.Encoding.bytes;
import static tipfleet.ingest.blockcheck.Encoding.number;

import java.math.BigInteger;
import java.util.List;
import java.util.stream.Stream;
import tipfleet.ingest.blockcheck.Encoding.Encoded;
import tipfleet.ingest.blockcheck.Encoding.Member;
import tipfleet.ingest.nodeclient.NodeException;
import tipfleet.ingest.nodeclient.ReplyFields;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.ethereum.Keccak;
import tools.jackson.databind.JsonNode;

/** A header whose fields give its hash. Everything else that a node says about the block is held against these. */
public record CheckedHeader(Hash hash, Encoded encoded) {
    private static final List<Member> ORIGINAL = List.of(
            bytes("parentHash"),
            bytes("sha3Uncles"),
            bytes("miner"),
            bytes("stateRoot"),
            bytes("transactionsRoot"),
            bytes("receiptsRoot"),
            bytes("logsBloom"),
            number("difficulty"),
            number("number"),
            number("gasLimit"),
            number("gasUsed"),
            number("timestamp"),
            bytes("extraData"),
            bytes("mixHash"),
            bytes("nonce"));

    /** The forks from London to Amsterdam added these. A later fork's fields come with rules that we lack. */
    private static final List<Member> ADDED = List.of(
            number("baseFeePerGas"),
            bytes("withdrawalsRoot"),
            number("blobGasUsed"),
            number("excessBlobGas"),
            bytes("parentBeaconBlockRoot"),
            bytes("requestsHash"),
            bytes("blockAccessListHash"),
            number("slotNumber"));

    public static CheckedHeader of(JsonNode block) {
        Hash hash = ReplyFields.hash(block, "hash");
        Encoded encoded = encode(block);
        if (!Hash.of(Keccak.hash(encoded.rlp())).equals(hash)) {
            throw new NodeException("the header of " + hash + " does not give that hash: the reply is damaged, or the"
                    + " chain has header fields, and so rules, that this release does not know");
        }
        return new CheckedHeader(hash, encoded);
    }

    public static Encoded encode(JsonNode block) {
        Stream<Member> added = ADDED.stream().filter(member -> block.hasNonNull(member.name()));
        return Encoding.struct(Stream.concat(ORIGINAL.stream(), added).toList()).read(block, "header");
    }

    public JsonNode json() {
        return encoded.json();
    }

    public long height() {
        return ReplyFields.number(json(), "number");
    }

    Address miner() {
        return ReplyFields.address(json(), "miner");
    }

    BigInteger baseFee() {
        return ReplyFields.quantityOrZero(json(), "baseFeePerGas");
    }

    boolean isProofOfWork() {
        return ReplyFields.quantity(json(), "difficulty").signum() != 0;
    }

    /** Since Cancun, SELFDESTRUCT deletes only a contract that the same transaction created (EIP-6780). */
    boolean keepsOldContracts() {
        return json().has("excessBlobGas");
    }

    /** Since Amsterdam, a contract that SELFDESTRUCT deletes keeps its balance (EIP-8246). */
    boolean burnsDeletedBalances() {
        return !json().has("slotNumber");
    }
}
