package tipfleet.storage.run;

import java.nio.ByteBuffer;
import java.util.BitSet;

/**
 * The heights at which a key may have entries beyond its head. A <i>cell</i> is 2^cellBits heights, and bit n stands for the nth cell
 * below that of {@link #top}. A base stores it as the key's last entry: at the height {@code top}, with the index {@link RunEntry#MORE},
 * and with a value of cellBits (1 byte) and the bits, lowest first.
 */
public final class HeightBitmap {
    static final HeightBitmap EMPTY = new HeightBitmap(-1, 0);

    private final long top;
    private final int cellBits;
    private final BitSet cells;

    /** One with no heights yet, to which that one will be added first. */
    HeightBitmap(long top, int cellBits) {
        this(top, cellBits, new BitSet());
    }

    private HeightBitmap(long top, int cellBits, BitSet cells) {
        this.top = top;
        this.cellBits = cellBits;
        this.cells = cells;
    }

    static HeightBitmap of(RunCursor entry) {
        return of(entry.height, ByteBuffer.wrap(entry.bytes, entry.valueAt, entry.valueLength));
    }

    /** The one with that {@link #top} and {@link #toValue value}. */
    public static HeightBitmap of(long top, ByteBuffer value) {
        return new HeightBitmap(top, value.get(), BitSet.valueOf(value));
    }

    /** The height of the newest entry that it stands for, or -1. */
    public long top() {
        return top;
    }

    /** The first height that it has from that one on, in that direction. If there is none, the result is below 0 or above the top. */
    public long nearest(long height, boolean ascending) {
        if (height < 0 || (ascending && height > top)) {
            return height;
        } else if (height > top) {
            return top;
        }
        int bit = ascending ? cells.previousSetBit(bitOf(height)) : cells.nextSetBit(bitOf(height));
        return bit < 0 ? -1 : Math.clamp(height, lowest(bit), highest(bit));
    }

    void add(long lowest, long highest) {
        cells.set(bitOf(highest), bitOf(lowest) + 1);
    }

    /** Adds a bitmap whose top is no higher. */
    void add(HeightBitmap older) {
        for (int from = older.cells.nextSetBit(0); from >= 0; ) {
            int end = older.cells.nextClearBit(from);
            add(older.lowest(end - 1), older.highest(from));
            from = older.cells.nextSetBit(end);
        }
    }

    /** Its cells up to a lower top, and that top's cell in any case. */
    HeightBitmap upTo(long lowerTop) {
        int from = bitOf(lowerTop);
        HeightBitmap lower = new HeightBitmap(lowerTop, cellBits, cells.get(from, Math.max(from, cells.length())));
        lower.add(lowerTop, lowerTop);
        return lower;
    }

    public byte[] toValue() {
        byte[] bits = cells.toByteArray();
        return ByteBuffer.allocate(1 + bits.length)
                .put((byte) cellBits)
                .put(bits)
                .array();
    }

    private int bitOf(long height) {
        return Math.toIntExact((top >> cellBits) - (height >> cellBits));
    }

    private long lowest(int bit) {
        return ((top >> cellBits) - bit) << cellBits;
    }

    private long highest(int bit) {
        return bit == 0 ? top : lowest(bit - 1) - 1;
    }
}
