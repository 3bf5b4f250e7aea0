package tipfleet.storage.blockfile;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;

/** Sorts hashes or addresses. It sorts numbers made of each key's first bits and its index, and compares whole keys only where those bits are equal. */
final class KeyOrder {
    private static final long INDEX_MASK = 0xFFFF_FFFFL;
    private static final int DIGIT_BITS = 11;

    private final KeyList keys;
    private final int[] indexes;
    private final BitSet repeats = new BitSet();

    KeyOrder(KeyList keys) {
        this.keys = keys;
        long[] packed = new long[keys.size()];
        for (int i = 0; i < packed.length; i++) {
            packed[i] = (keys.firstWord(i) & ~INDEX_MASK) | i;
        }
        long[] spare = new long[packed.length];
        sortByDigit(packed, Integer.SIZE, spare);
        sortByDigit(spare, Integer.SIZE + DIGIT_BITS, packed);
        sortByDigit(packed, Integer.SIZE + 2 * DIGIT_BITS, spare);
        indexes = new int[spare.length];
        for (int from = 0; from < spare.length; ) {
            from = takeTied(spare, from);
        }
    }

    static <T> KeyOrder ofAddresses(List<T> items, Function<T, Address> key) {
        KeyList keys = KeyList.ofAddresses(items.size());
        items.forEach(item -> keys.add(key.apply(item)));
        return new KeyOrder(keys);
    }

    static <T> KeyOrder ofHashes(List<T> items, Function<T, Hash> key) {
        KeyList keys = KeyList.ofHashes(items.size());
        items.forEach(item -> keys.add(key.apply(item)));
        return new KeyOrder(keys);
    }

    /** The keys' indexes, in rising key order. Equal keys keep their order. A place in this array is a <i>rank</i>. */
    int[] indexes() {
        return indexes;
    }

    /** The ranks whose key equals the one before. */
    BitSet repeats() {
        return repeats;
    }

    /** One stable pass of a radix sort. */
    private static void sortByDigit(long[] from, int shift, long[] into) {
        int mask = (1 << DIGIT_BITS) - 1;
        int[] next = new int[mask + 2];
        for (long number : from) {
            next[((int) (number >>> shift) & mask) + 1]++;
        }
        for (int digit = 0; digit < mask; digit++) {
            next[digit + 1] += next[digit];
        }
        for (long number : from) {
            into[next[(int) (number >>> shift) & mask]++] = number;
        }
    }

    /** Ranks the keys that begin as the one at that rank does, and returns the next rank. */
    private int takeTied(long[] sorted, int from) {
        int to = from;
        while (to < sorted.length && (sorted[to] ^ sorted[from]) >>> Integer.SIZE == 0) {
            indexes[to] = (int) sorted[to];
            to++;
        }
        if (to - from > 1) {
            untie(from, to);
        }
        return to;
    }

    /** Nearly every tie is one busy account, named many times. */
    private void untie(int from, int to) {
        int equal = from + 1;
        while (equal < to && keys.compare(indexes[from], indexes[equal]) == 0) {
            equal++;
        }
        if (equal == to) {
            repeats.set(from + 1, to);
            return;
        }
        Integer[] tied = Arrays.stream(indexes, from, to).boxed().toArray(Integer[]::new);
        Arrays.sort(tied, keys::compare);
        for (int i = 0; i < tied.length; i++) {
            indexes[from + i] = tied[i];
            repeats.set(from + i, i > 0 && keys.compare(tied[i - 1], tied[i]) == 0);
        }
    }
}
