package tipfleet.blockfile;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A sorted table in a block file. Its directory (each page's first key, and a filter) is held on the heap, so an absent
 * key rarely costs a read and a present one costs one.
 *
 * <p>A key is a name (a hash or an address) and, in the history table, a suffix.
 */
public final class Table {
    private final Frames frames;
    private final int nameBytes;
    private final int keyBytes;

    /** One more than there are pages: the last is where the last page ends. */
    private final int[] pagePositions;

    private final byte[] firstKeys;
    private final Filter filter;

    Table(Frames frames, int directoryPosition, int nameBytes, int keyBytes) throws IOException {
        this.frames = frames;
        this.nameBytes = nameBytes;
        this.keyBytes = keyBytes;
        ByteBuffer directory = frames.read(directoryPosition, TableWriter.PAGE_BYTES);
        pagePositions = new int[directory.getInt() + 1];
        Arrays.setAll(pagePositions, i -> directory.getInt());
        firstKeys = new byte[pageCount() * keyBytes];
        directory.get(firstKeys);
        filter = Filter.read(directory);
    }

    /** The value for that name, as the remaining bytes of a buffer. */
    public @Nullable ByteBuffer get(Key name) throws IOException {
        if (!mayContain(name)) {
            return null;
        }
        Cursor cursor = new Cursor();
        return cursor.seek(name.bytes()) && cursor.hasName(name) ? cursor.value() : null;
    }

    /** A cursor before the first entry. */
    public Cursor cursor() {
        return new Cursor();
    }

    boolean mayContain(Key name) {
        return filter.mayContain(name.fingerprint());
    }

    private int pageCount() {
        return pagePositions.length - 1;
    }

    private int compare(byte[] bytes, int at, byte[] key) {
        return Arrays.compareUnsigned(bytes, at, at + keyBytes, key, 0, keyBytes);
    }

    /** The last page that starts at or before the key, or else the first page. */
    private int pageFor(byte[] key) {
        int low = 0;
        int high = pageCount() - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (compare(firstKeys, middle * keyBytes, key) <= 0) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    /** A place in the table. Its entry may be read after a move that returned true. */
    public final class Cursor {
        private static final byte[] NO_PAGE = {};

        private byte[] bytes = NO_PAGE;
        private int page = -1;
        private int at;
        private int end;

        private Cursor() {}

        public boolean next() throws IOException {
            if (at < end) {
                at += keyBytes + 1 + valueLength();
            }
            return at < end || load(page + 1);
        }

        /** Compares names with the entry of a cursor in the same table of another block. */
        public int compareName(Cursor other) {
            return Arrays.compareUnsigned(bytes, at, at + nameBytes, other.bytes, other.at, other.at + nameBytes);
        }

        public void copyName(ByteBuffer out) {
            out.put(bytes, at, nameBytes);
        }

        public void copyValue(ByteBuffer out) {
            out.put(bytes, at + keyBytes + 1, valueLength());
        }

        public int keySuffix() {
            return ByteBuffer.wrap(bytes).getInt(at + nameBytes);
        }

        /** Moves to the first entry at or after the key. */
        boolean seek(byte[] key) throws IOException {
            boolean valid = load(pageFor(key));
            while (valid && compare(bytes, at, key) < 0) {
                valid = next();
            }
            return valid;
        }

        boolean hasName(Key name) {
            return Arrays.equals(bytes, at, at + nameBytes, name.bytes(), 0, nameBytes);
        }

        ByteBuffer name() {
            return ByteBuffer.wrap(bytes, at, nameBytes);
        }

        ByteBuffer value() {
            return ByteBuffer.wrap(bytes, at + keyBytes + 1, valueLength());
        }

        private int valueLength() {
            return Byte.toUnsignedInt(bytes[at + keyBytes]);
        }

        private boolean load(int number) throws IOException {
            if (number >= pageCount()) {
                return false;
            }
            ByteBuffer payload = frames.read(pagePositions[number], pagePositions[number + 1] - pagePositions[number]);
            bytes = payload.array();
            page = number;
            at = payload.arrayOffset() + payload.position();
            end = at + payload.remaining();
            return true;
        }
    }
}
