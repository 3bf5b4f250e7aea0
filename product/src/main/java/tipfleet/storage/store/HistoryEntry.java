package tipfleet.storage.store;

import java.nio.ByteBuffer;

/**
 * One entry of the base's history index, while it is being filled: the places of up to {@link #MOST_PLACES} of an
 * account's transactions, from any blocks of one batch. RocksDB's costs go by entries, not by bytes.
 *
 * <p>The key ends with the complement of the oldest place, so newer entries sort first and a seek lands on the one that
 * holds any given place. The value lists the other places, newest first: height above the oldest (1), position (4).
 */
final class HistoryEntry {
    private static final int MOST_PLACES = 32;

    static final int LONGEST_VALUE_BYTES = (MOST_PLACES - 1) * (1 + Integer.BYTES);

    private final long[] heights = new long[MOST_PLACES];
    private final int[] positions = new int[MOST_PLACES];
    private int count;

    /** Receives the places of transactions, newest first. */
    @FunctionalInterface
    interface Visitor {
        /** Returns whether it wants more. */
        boolean visit(long height, int position);
    }

    /** Visits a stored entry's places, given the rest of its key after the address. Returns whether more are wanted. */
    static boolean visit(ByteBuffer keyEnd, ByteBuffer value, Visitor visitor) {
        long oldestHeight = ~keyEnd.getLong();
        while (value.hasRemaining()) {
            if (!visitor.visit(oldestHeight + Byte.toUnsignedInt(value.get()), value.getInt())) {
                return false;
            }
        }
        return visitor.visit(oldestHeight, ~keyEnd.getInt());
    }

    /** Places come newest first. One must lie under 256 heights from the first, which {@link Batch} ensures. */
    void add(long height, int position) {
        heights[count] = height;
        positions[count++] = position;
    }

    boolean isFull() {
        return count == MOST_PLACES;
    }

    /** Writes the end of the key and the value, and starts afresh. */
    void moveTo(ByteBuffer key, ByteBuffer value) {
        int oldest = count - 1;
        key.putLong(~heights[oldest]).putInt(~positions[oldest]);
        for (int i = 0; i < oldest; i++) {
            value.put((byte) (heights[i] - heights[oldest])).putInt(positions[i]);
        }
        count = 0;
    }
}
