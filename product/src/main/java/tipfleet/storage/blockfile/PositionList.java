package tipfleet.storage.blockfile;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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

    Reader reader() {
        return new Reader();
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

    /** Up to so many of the positions above that one. */
    List<Integer> after(int after, int limit) throws IOException {
        List<Integer> found = new ArrayList<>();
        for (int number = lastGroupStartingBelow(after);
                number * GROUP_POSITIONS < count && found.size() < limit;
                number++) {
            ByteBuffer group = group(number);
            IntStream.range(0, Math.min(GROUP_POSITIONS, count - number * GROUP_POSITIONS))
                    .map(i -> get(group, i))
                    .filter(position -> position > after)
                    .limit(limit - found.size())
                    .forEach(found::add);
        }
        return found;
    }

    /** How many reads it takes to go through the whole list. */
    int groups() {
        return Math.ceilDiv(count, GROUP_POSITIONS);
    }

    /** Where in the list those positions are. They must rise, and all be in it. */
    BitSet placesOf(int[] positions) throws IOException {
        BitSet places = new BitSet(count);
        int next = 0;
        for (int number = 0; number < groups() && next < positions.length; number++) {
            ByteBuffer group = group(number);
            for (int i = 0; i < GROUP_POSITIONS && next < positions.length; i++) {
                if (get(group, i) == positions[next]) {
                    places.set(number * GROUP_POSITIONS + i);
                    next++;
                }
            }
        }
        if (next < positions.length) {
            throw new DamagedFileException("the index names byte " + positions[next] + ", where no transaction begins");
        }
        return places;
    }

    private ByteBuffer group(int number) throws IOException {
        return frames.read(start + number * GROUP_BYTES, GROUP_BYTES);
    }

    private static int get(ByteBuffer group, int slot) {
        return group.getInt(group.position() + slot * Integer.BYTES);
    }

    /** Looks positions up for one thread, and keeps the last frame. */
    final class Reader {
        private @Nullable ByteBuffer last;
        private int lastNumber;

        int get(int index) throws IOException {
            int number = index / GROUP_POSITIONS;
            if (last == null || number != lastNumber) {
                last = group(number);
                lastNumber = number;
            }
            return PositionList.get(last, index % GROUP_POSITIONS);
        }
    }
}
