package tipfleet.ingest.blockcheck;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tipfleet.ingest.nodeclient.ReplyFields;
import tipfleet.ingest.trie.Rlp;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.ethereum.Keccak;

/** Before one block of mainnet, the balances of 116 contracts went to a refund contract (EIP-779). No transaction or trace shows it. */
public final class DaoFork {
    public static final Address REFUND = Address.parse("0xbf4ed7b27f1d666546e30d74d50d173d20bca754");

    private static final long HEIGHT = 1_920_000;
    private static final byte[] EXTRA_DATA = "dao-hard-fork".getBytes(StandardCharsets.US_ASCII);
    private static final Address THE_DAO = Address.parse("0xbb9bc244d798123fde783fcc1c72d3bb8c189413");
    private static final Address CREATOR_OF_CHILDREN = Address.parse("0x4a574510c7014e4ae985403536074abe582adfc8");
    private static final int CHILDREN = 57;

    private DaoFork() {}

    /** The DAO, its children and the extra balance of each, if that is the fork's block. Otherwise none. */
    static List<Address> drainedBefore(CheckedHeader header) {
        if (header.height() != HEIGHT || !Arrays.equals(ReplyFields.bytes(header.json(), "extraData"), EXTRA_DATA)) {
            return List.of();
        }
        Stream<Address> children =
                IntStream.rangeClosed(1, CHILDREN).mapToObj(nonce -> created(CREATOR_OF_CHILDREN, nonce));
        return Stream.concat(children, Stream.of(THE_DAO))
                .flatMap(dao -> Stream.of(dao, created(dao, 0)))
                .toList();
    }

    private static Address created(Address creator, int nonce) {
        byte[] hash = Keccak.hash(Rlp.list(Rlp.bytes(creator.toBytes()), Rlp.number(nonce)));
        return Address.read(ByteBuffer.wrap(hash).position(Hash.BYTES - Address.BYTES));
    }
}
