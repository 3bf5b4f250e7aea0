package tipfleet.ingest.follow;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.ethereum.Keccak;

/**
 * The root hash of a Merkle Patricia trie (Yellow Paper, appendix D). No trie is built: sorted, the keys under any node
 * are a run of the list.
 */
final class TrieRoot {
    private static final byte[] NO_NODE = Rlp.bytes(new byte[0]);

    private final List<Leaf> leaves = new ArrayList<>();

    /** The root that a header gives for its transactions, receipts or withdrawals, whose keys are their places. */
    static Hash ofList(List<byte[]> items) {
        TrieRoot trie = new TrieRoot();
        for (int i = 0; i < items.size(); i++) {
            trie.put(Rlp.number(i), items.get(i));
        }
        return trie.hash();
    }

    /** No key may begin with another, which holds for hashes and for encoded numbers. */
    void put(byte[] key, byte[] value) {
        leaves.add(new Leaf(key, value));
    }

    Hash hash() {
        leaves.sort((a, b) -> Arrays.compareUnsigned(a.path, b.path));
        return Hash.of(Keccak.hash(node(leaves, 0)));
    }

    /** The encoded node over leaves that share their first {@code depth} nibbles. */
    private static byte[] node(List<Leaf> run, int depth) {
        if (run.isEmpty()) {
            return NO_NODE;
        }
        Leaf first = run.getFirst();
        int shared = depth;
        while (shared < first.nibbles() && first.nibble(shared) == run.getLast().nibble(shared)) {
            shared++;
        }
        if (shared == first.nibbles()) {
            if (run.size() > 1) {
                throw new IllegalArgumentException("an account or storage slot is listed twice");
            }
            return Rlp.list(first.packedPath(depth, shared), Rlp.bytes(first.value));
        }
        if (shared > depth) {
            return Rlp.list(first.packedPath(depth, shared), reference(node(run, shared)));
        }
        byte[][] children = new byte[17][];
        int start = 0;
        for (int nibble = 0; nibble < 16; nibble++) {
            int end = start;
            while (end < run.size() && run.get(end).nibble(depth) == nibble) {
                end++;
            }
            children[nibble] = reference(node(run.subList(start, end), depth + 1));
            start = end;
        }
        // The place for a key that ends here, which would be the beginning of another.
        children[16] = NO_NODE;
        return Rlp.list(children);
    }

    private static byte[] reference(byte[] node) {
        return node.length < Hash.BYTES ? node : Rlp.bytes(Keccak.hash(node));
    }

    private static final class Leaf {
        final byte[] path;
        final byte[] value;

        Leaf(byte[] path, byte[] value) {
            this.path = path;
            this.value = value;
        }

        int nibbles() {
            return 2 * path.length;
        }

        int nibble(int index) {
            return (path[index / 2] >> (index % 2 == 0 ? 4 : 0)) & 0xf;
        }

        /** The hex-prefix form: a nibble that says whether the path is a leaf's and is odd, then the nibbles. */
        byte[] packedPath(int from, int to) {
            int odd = (to - from) % 2;
            byte[] packed = new byte[(to - from) / 2 + 1];
            packed[0] = (byte) ((((to == nibbles() ? 2 : 0) + odd) << 4) | (odd == 1 ? nibble(from) : 0));
            for (int i = 1, next = from + odd; i < packed.length; i++, next += 2) {
                packed[i] = (byte) ((nibble(next) << 4) | nibble(next + 1));
            }
            return Rlp.bytes(packed);
        }
    }
}
