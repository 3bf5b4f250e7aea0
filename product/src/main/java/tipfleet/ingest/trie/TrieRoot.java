package tipfleet.ingest.trie;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.ethereum.Keccak;

/**
 * The root hash of a Merkle Patricia trie (Yellow Paper, appendix D). No trie is built: sorted, the keys under any node
 * are a run of the list.
 */
public final class TrieRoot {
    private static final byte[] NO_NODE = Rlp.bytes(new byte[0]);

    private final List<Item> items = new ArrayList<>();

    /** The root that a header gives for its transactions, receipts or withdrawals, whose keys are their places. */
    public static Hash ofList(List<byte[]> items) {
        TrieRoot trie = new TrieRoot();
        for (int i = 0; i < items.size(); i++) {
            trie.put(Rlp.number(i), items.get(i));
        }
        return trie.hash();
    }

    /** No key may begin with another, which holds for hashes and for encoded numbers. */
    void put(byte[] key, byte[] value) {
        items.add(new Item(key, 2 * key.length, value, true));
    }

    /** Takes in a trie whose keys all begin with some nibbles that no other key does. */
    void putAll(TrieRoot subtree) {
        items.addAll(subtree.items);
    }

    /** The same trie with its keys forgotten. It is good only for {@link #putAll} and {@link #hash}. */
    TrieRoot folded() {
        if (items.size() < 2) {
            return this;
        }
        sort();
        int shared = shared(items, 0);
        TrieRoot folded = new TrieRoot();
        folded.items.add(new Item(items.getFirst().path, shared, node(items, shared), false));
        return folded;
    }

    Hash hash() {
        sort();
        return Hash.of(Keccak.hash(node(items, 0)));
    }

    private void sort() {
        items.sort((a, b) -> Arrays.compareUnsigned(a.path, b.path));
    }

    /** How many nibbles all of a sorted run have in common. */
    private static int shared(List<Item> run, int atLeast) {
        Item first = run.getFirst();
        int shared = atLeast;
        while (shared < first.nibbles && first.nibble(shared) == run.getLast().nibble(shared)) {
            shared++;
        }
        return shared;
    }

    /** The encoded node over items that share their first {@code depth} nibbles. */
    private static byte[] node(List<Item> run, int depth) {
        if (run.isEmpty()) {
            return NO_NODE;
        }
        Item first = run.getFirst();
        int shared = shared(run, depth);
        if (shared == first.nibbles && run.size() > 1) {
            throw new IllegalArgumentException("an account or storage slot is listed twice");
        }
        if (shared == first.nibbles && first.isLeaf) {
            return Rlp.list(first.packedPath(depth, shared, true), Rlp.bytes(first.value));
        }
        if (shared > depth) {
            return Rlp.list(first.packedPath(depth, shared, false), reference(node(run, shared)));
        }
        if (run.size() == 1) {
            return first.value;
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

    /** A leaf and its value, or a folded subtree: the first {@code nibbles} of its keys, and the branch there. */
    private static final class Item {
        final byte[] path;
        final int nibbles;
        final byte[] value;
        final boolean isLeaf;

        Item(byte[] path, int nibbles, byte[] value, boolean isLeaf) {
            this.path = path;
            this.nibbles = nibbles;
            this.value = value;
            this.isLeaf = isLeaf;
        }

        int nibble(int index) {
            return (path[index / 2] >> (index % 2 == 0 ? 4 : 0)) & 0xf;
        }

        /** The hex-prefix form: a nibble that says whether the path is a leaf's and is odd, then the nibbles. */
        byte[] packedPath(int from, int to, boolean toLeaf) {
            int odd = (to - from) % 2;
            byte[] packed = new byte[(to - from) / 2 + 1];
            packed[0] = (byte) ((((toLeaf ? 2 : 0) + odd) << 4) | (odd == 1 ? nibble(from) : 0));
            for (int i = 1, next = from + odd; i < packed.length; i++, next += 2) {
                packed[i] = (byte) ((nibble(next) << 4) | nibble(next + 1));
            }
            return Rlp.bytes(packed);
        }
    }
}
