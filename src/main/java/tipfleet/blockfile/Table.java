package tipfleet.blockfile;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A sorted table in a block file, with keys of one length. Its directory (each page's first key, and a filter) is held
 * on the heap, so an absent key rarely costs a read and a present one costs one.
 */
final class Table {
    private final Frames frames;
    private final int keyBytes;
    /** One more than there are pages: the last is where the last page ends. */
    private final int[] pagePositions;

    private final byte[] firstKeys;
    private final Filter filter;

    Table(Frames frames, int directoryPosition, int keyBytes) throws IOException {
        this.frames = frames;
        this.keyBytes = keyBytes;
        ByteBuffer directory = frames.read(directoryPosition, TableWriter.PAGE_BYTES);
        pagePositions = new int[directory.getInt() + 1];
        Arrays.setAll(pagePositions, i -> directory.getInt());
        firstKeys = new byte[pageCount() * keyBytes];
        directory.get(firstKeys);
        filter = Filter.read(directory);
    }

    boolean mayContain(Key key) {
        return filter.mayContain(key.fingerprint());
    }

    /** The value of that key, as the remaining bytes of a buffer. */
    @Nullable
    ByteBuffer get(Key key) throws IOException {
        if (!mayContain(key)) {
            return null;
        }
        Cursor cursor = new Cursor();
        return cursor.seek(key.bytes()) && cursor.startsWith(key) ? cursor.value() : null;
    }

    Cursor cursor() {
        return new Cursor();
    }

    /** Visits every entry in key order. */
    void scan(BlockIndex.EntryVisitor visitor) throws IOException {
        frames.scan(pagePositions[0], pagePositions[pageCount()], page -> {
            byte[] bytes = page.array();
            for (int at = page.arrayOffset(), end = at + page.limit(); at < end; ) {
                int valueLength = Byte.toUnsignedInt(bytes[at + keyBytes]);
                visitor.visit(bytes, at, at + keyBytes + 1, valueLength);
                at += keyBytes + 1 + valueLength;
            }
            return true;
        });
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
    final class Cursor {
        private static final byte[] NO_PAGE = {};

        private byte[] bytes = NO_PAGE;
        private int page;
        private int at;
        private int end;

        /** Moves to the first entry at or after the key. */
        boolean seek(byte[] key) throws IOException {
            boolean valid = load(pageFor(key));
            while (valid && compare(bytes, at, key) < 0) {
                valid = next();
            }
            return valid;
        }

        boolean next() throws IOException {
            at += keyBytes + 1 + valueLength();
            return at < end || load(page + 1);
        }

        boolean startsWith(Key key) {
            return Arrays.equals(bytes, at, at + key.bytes().length, key.bytes(), 0, key.bytes().length);
        }

        /** The last four bytes of the key. */
        int keySuffix() {
            return ByteBuffer.wrap(bytes).getInt(at + keyBytes - Integer.BYTES);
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
