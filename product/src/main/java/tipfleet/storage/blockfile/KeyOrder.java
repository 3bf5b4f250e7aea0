package tipfleet.storage.blockfile;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;

/**
 * Sorts hashes or addresses. Comparing the objects misses the cache at every step, so it copies their words to one array, sorts numbers made
 * of each key's first bits and its index, and compares whole keys only where those bits are equal.
 */
final class KeyOrder {
    private static final long INDEX_MASK = 0xFFFF_FFFFL;
    private static final int ADDRESS_WORDS = 3;
    private static final int HASH_WORDS = 4;

    private final long[] words;
    private final int width;
    private final int[] indexes;
    private final BitSet repeats = new BitSet();

    private KeyOrder(long[] words, int width) {
        this.words = words;
        this.width = width;
        long[] packed = new long[words.length / width];
        for (int i = 0; i < packed.length; i++) {
            // Flipping the sign bit makes the signed order the unsigned one.
            packed[i] = ((words[i * width] ^ Long.MIN_VALUE) & ~INDEX_MASK) | i;
        }
        Arrays.sort(packed);
        indexes = new int[packed.length];
        for (int from = 0, to = 0; from < packed.length; from = to) {
            while (to < packed.length && (packed[to] ^ packed[from]) >>> Integer.SIZE == 0) {
                indexes[to] = (int) packed[to];
                to++;
            }
            if (to - from > 1) {
                untie(from, to);
            }
        }
    }

    static <T> KeyOrder ofAddresses(List<T> items, Function<T, Address> key) {
        long[] words = new long[ADDRESS_WORDS * items.size()];
        int at = 0;
        for (T item : items) {
            Address address = key.apply(item);
            words[at++] = address.w0();
            words[at++] = address.w1();
            words[at++] = Integer.toUnsignedLong(address.w2());
        }
        return new KeyOrder(words, ADDRESS_WORDS);
    }

    static <T> KeyOrder ofHashes(List<T> items, Function<T, Hash> key) {
        long[] words = new long[HASH_WORDS * items.size()];
        int at = 0;
        for (T item : items) {
            Hash hash = key.apply(item);
            words[at++] = hash.w0();
            words[at++] = hash.w1();
            words[at++] = hash.w2();
            words[at++] = hash.w3();
        }
        return new KeyOrder(words, HASH_WORDS);
    }

    /** The keys' indexes, in rising key order. Equal keys keep their order. A place in this array is a <i>rank</i>. */
    int[] indexes() {
        return indexes;
    }

    /** The ranks whose key equals the one before. */
    BitSet repeats() {
        return repeats;
    }

    Address address(int rank) {
        int at = indexes[rank] * width;
        return new Address(words[at], words[at + 1], (int) words[at + 2]);
    }

    /** Nearly every tie is one busy account, named many times. */
    private void untie(int from, int to) {
        int equal = from + 1;
        while (equal < to && compare(indexes[from], indexes[equal]) == 0) {
            equal++;
        }
        if (equal == to) {
            repeats.set(from + 1, to);
            return;
        }
        Integer[] tied = Arrays.stream(indexes, from, to).boxed().toArray(Integer[]::new);
        Arrays.sort(tied, this::compare);
        for (int i = 0; i < tied.length; i++) {
            indexes[from + i] = tied[i];
            repeats.set(from + i, i > 0 && compare(tied[i - 1], tied[i]) == 0);
        }
    }

    private int compare(int one, int other) {
        for (int word = 0; word < width; word++) {
            if (words[one * width + word] != words[other * width + word]) {
                return Long.compareUnsigned(words[one * width + word], words[other * width + word]);
            }
        }
        return 0;
    }
}
