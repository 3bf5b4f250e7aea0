package tipfleet.storage.blockfile;

import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * One entry of a history index: up to {@link #LONGEST} of an account's transactions in one block, as file positions.
 *
 * <p>The key ends with the complement of the oldest position, so newer runs sort first and a seek lands on the run that
 * holds any given place. The value lists the other positions, newest first. Most values are therefore empty, and a page
 * deep in the largest account's history costs the same as any other.
 */
public final class HistoryRun {
    static final int LONGEST = 32;

    public static final int LONGEST_VALUE_BYTES = (LONGEST - 1) * Integer.BYTES;

    private HistoryRun() {}

    /** Receives positions, newest first. */
    @FunctionalInterface
    public interface Visitor {
        /** Returns whether it wants more. */
        boolean visit(int position) throws IOException;
    }

    /** The key suffix to seek to, for the transactions before that position. */
    public static int suffixBefore(int position) {
        return ~(position - 1);
    }

    /** Visits a run's positions that lie before the given one, and returns whether the visitor wants more. */
    public static boolean visit(int keySuffix, ByteBuffer value, int before, Visitor visitor) throws IOException {
        while (value.hasRemaining()) {
            int position = value.getInt();
            if (position < before && !visitor.visit(position)) {
                return false;
            }
        }
        return visitor.visit(~keySuffix);
    }

    /** Writes the key suffix and value for {@code positions[from]} to {@code positions[to - 1]}, which rise. */
    static void write(ByteBuffer out, int[] positions, int from, int to) {
        out.putInt(~positions[from]).put((byte) ((to - from - 1) * Integer.BYTES));
        for (int i = to - 1; i > from; i--) {
            out.putInt(positions[i]);
        }
    }
}
