package tipfleet.storage.blockfile;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Sorts hashes or addresses. Comparing the objects misses the cache at every step, so it sorts numbers made of each key's
 * first bits and its index, and compares whole keys only where those bits are equal.
 */
final class KeyOrder {
    private static final long INDEX_MASK = 0xFFFF_FFFFL;

    private KeyOrder() {}

    /** The keys' indexes, in rising key order. Equal keys keep their order. */
    static <K extends Comparable<K>> int[] of(List<K> keys, ToLongFunction<K> firstWord) {
        long[] packed = new long[keys.size()];
        // Flipping the sign bit makes the signed order the unsigned one.
        Arrays.setAll(packed, i -> ((firstWord.applyAsLong(keys.get(i)) ^ Long.MIN_VALUE) & ~INDEX_MASK) | i);
        Arrays.sort(packed);
        int[] order = new int[packed.length];
        Arrays.setAll(order, i -> (int) packed[i]);
        for (int from = 0, to = 1; from < packed.length; from = to++) {
            while (to < packed.length && (packed[to] ^ packed[from]) >>> Integer.SIZE == 0) {
                to++;
            }
            if (!allEqual(keys, order, from, to)) {
                sortByWholeKey(keys, order, from, to);
            }
        }
        return order;
    }

    /** Nearly every tie is one busy account, named many times. */
    private static boolean allEqual(List<?> keys, int[] order, int from, int to) {
        for (int i = from + 1; i < to; i++) {
            if (!keys.get(order[i]).equals(keys.get(order[from]))) {
                return false;
            }
        }
        return true;
    }

    private static <K extends Comparable<K>> void sortByWholeKey(List<K> keys, int[] order, int from, int to) {
        Integer[] tied = new Integer[to - from];
        Arrays.setAll(tied, i -> order[from + i]);
        Arrays.sort(tied, Comparator.comparing(keys::get));
        for (int i = 0; i < tied.length; i++) {
            order[from + i] = tied[i];
        }
    }
}
