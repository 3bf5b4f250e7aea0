package tipfleet.storage.blockfile;

import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A rising list of file positions, in frames of one size, so that any part of it can be read and checked alone. One lists
 * a block's transactions, and one those of each busy account.
 *
 * @param start the position of its first frame
 */
record PositionList(FrameReader frames, int start, int count) {
    private static final int GROUP_POSITIONS = 64;
    private static final int GROUP_BYTES = FrameReader.OVERHEAD + GROUP_POSITIONS * Integer.BYTES;

    static int size(int count) {
        return Math.ceilDiv(count, GROUP_POSITIONS) * GROUP_BYTES;
    }

    /** Writes {@code positions[from]} to {@code positions[to - 1]}, padded with zeros, and returns the list's start. */
    static int write(FrameWriter frames, int[] positions, int from, int to) {
        int start = frames.position();
        for (int first = from; first < to; first += GROUP_POSITIONS) {
            ByteBuffer out = frames.begin();
            for (int i = first; i < first + GROUP_POSITIONS; i++) {
                out.putInt(i < to ? positions[i] : 0);
            }
            frames.end();
        }
        return start;
    }

    int get(int index) throws IOException {
        return get(group(index / GROUP_POSITIONS), index % GROUP_POSITIONS);
    }

    /** Visits the positions below that one, highest first, and returns whether the visitor wants more. */
    boolean visitBefore(int before, BlockIndex.HistoryVisitor visitor) throws IOException {
        for (int number = lastGroupStartingBelow(before); number >= 0; number--) {
            ByteBuffer group = group(number);
            for (int i = Math.min(GROUP_POSITIONS, count - number * GROUP_POSITIONS) - 1; i >= 0; i--) {
                int position = get(group, i);
                if (position < before && !visitor.visit(position)) {
                    return false;
                }
            }
        }
        return true;
    }

    private int lastGroupStartingBelow(int before) throws IOException {
        int low = 0;
        int high = (count - 1) / GROUP_POSITIONS;
        if (before == BlockIndex.END) {
            return high;
        }
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (get(group(middle), 0) < before) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    private ByteBuffer group(int number) throws IOException {
        return frames.read(start + number * GROUP_BYTES, GROUP_BYTES);
    }

    private static int get(ByteBuffer group, int slot) {
        return group.getInt(group.position() + slot * Integer.BYTES);
    }
}
