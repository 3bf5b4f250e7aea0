package tipfleet.storage.index;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tipfleet.protocol.ledger.Bytes;

/**
 * A block's transactions by {@link EventKeys}, in eight bytes for each key of each. It keeps only the start of a key, so rarely it names a
 * transaction too many. Any thread may read it.
 */
final class FiledTransactions {
    /** A block file has under 2 GiB, and a transaction takes over 32 bytes. */
    private static final long INDEX_MASK = (1 << 26) - 1;

    /** Sorted. */
    private final long[] entries;

    FiledTransactions(LongStream all) {
        long[] sorted = all.sorted().toArray();
        entries = IntStream.range(0, sorted.length)
                .filter(i -> i == 0 || sorted[i] != sorted[i - 1])
                .mapToLong(i -> sorted[i])
                .toArray();
    }

    static long entry(Bytes key, int index) {
        return (ByteBuffer.wrap(key.array()).getLong() & ~INDEX_MASK) | index;
    }

    int sizeBytes() {
        return entries.length * Long.BYTES;
    }

    /** The indexes, rising. */
    int[] under(Bytes key) {
        int from = firstAtLeast(entry(key, 0));
        int[] indexes = new int[firstAtLeast(entry(key, 0) | INDEX_MASK) - from];
        for (int i = 0; i < indexes.length; i++) {
            indexes[i] = (int) (entries[from + i] & INDEX_MASK);
        }
        return indexes;
    }

    private int firstAtLeast(long entry) {
        int place = Arrays.binarySearch(entries, entry);
        return place < 0 ? ~place : place;
    }
}
