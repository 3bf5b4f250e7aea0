package tipfleet.ingest.blockcheck;

import static tipfleet.ingest.blockcheck.Encoding.BYTES;
import static tipfleet.ingest.blockcheck.Encoding.bytes;
import static tipfleet.ingest.blockcheck.Encoding.listOf;
import static tipfleet.ingest.blockcheck.Encoding.number;
import static tipfleet.ingest.blockcheck.Encoding.struct;

import java.util.Arrays;
import java.util.Optional;
import tipfleet.ingest.blockcheck.Encoding.Member;

/** The kinds of transaction whose rules are known (EIP-2718), each with its fields in the order that is hashed. */
public enum TransactionType {
    LEGACY(0, "nonce gasPrice gas to value input v r s"),
    ACCESS_LIST(1, "chainId nonce gasPrice gas to value input accessList yParity r s"),
    DYNAMIC_FEE(2, "chainId nonce maxPriorityFeePerGas maxFeePerGas gas to value input accessList yParity r s"),
    BLOB(
            3,
            "chainId nonce maxPriorityFeePerGas maxFeePerGas gas to value input accessList maxFeePerBlobGas"
                    + " blobVersionedHashes yParity r s"),
    SET_CODE(
            4,
            "chainId nonce maxPriorityFeePerGas maxFeePerGas gas to value input accessList authorizationList"
                    + " yParity r s"),
    /** On the OP Stack: sent from the parent chain, unsigned, and able to mint. */
    DEPOSIT(0x7e, "sourceHash from to mint value gas isSystemTx input");

    private final int code;
    private final String fields;

    TransactionType(int code, String fields) {
        this.code = code;
        this.fields = fields;
    }

    static Optional<TransactionType> of(long code) {
        return Arrays.stream(values()).filter(type -> type.code == code).findFirst();
    }

    int code() {
        return code;
    }

    public Encoding encoding() {
        return struct(
                Arrays.stream(fields.split(" ")).map(TransactionType::member).toList());
    }

    /** A transaction's or a receipt's bytes as they stand in their trie. */
    public byte[] envelope(byte[] rlp) {
        return this == LEGACY ? rlp : org.bouncycastle.util.Arrays.prepend(rlp, (byte) code);
    }

    private static Member member(String name) {
        return new Member(
                name,
                switch (name) {
                    case "to" -> Encoding.RECIPIENT;
                    case "isSystemTx" -> Encoding.FLAG;
                    case "input", "from", "sourceHash" -> BYTES;
                    case "blobVersionedHashes" -> listOf(BYTES);
                    case "accessList" -> listOf(struct(bytes("address"), new Member("storageKeys", listOf(BYTES))));
                    case "authorizationList" ->
                        listOf(struct(
                                number("chainId"),
                                bytes("address"),
                                number("nonce"),
                                number("yParity"),
                                number("r"),
                                number("s")));
                    default -> Encoding.NUMBER;
                });
    }
}
