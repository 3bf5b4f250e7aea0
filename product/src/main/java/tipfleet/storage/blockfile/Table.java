package tipfleet.storage.blockfile;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A sorted table in a block file. Its directory (each page's first key, and a filter) is held in memory, so an absent
 * key rarely costs a read and a present one costs one.
 *
 * <p>A key is a name (a hash or an address) and, in format 1's history table, a suffix.
 */
final class Table implements KeyIndex {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    /** In pages, for a full-size block of random addresses. */
    private static final int USUAL_GUESS_ERROR = 6;

    private final FrameReader frames;
    private final int nameBytes;
    private final int keyBytes;

    private final int pageCount;

    /** The page count, each page's position and the end of the last, each page's first key, and the filter. */
    private final ByteBuffer directory;

    private final MemorySegment directoryMemory;
    private final BloomFilter filter;

    Table(FrameReader frames, int directoryPosition, int nameBytes, int keyBytes, IntFunction<ByteBuffer> memory)
            throws IOException {
        this.frames = frames;
        this.nameBytes = nameBytes;
        this.keyBytes = keyBytes;
        ByteBuffer checked = frames.read(directoryPosition, TableWriter.PAGE_BYTES);
        directory = memory.apply(checked.remaining()).put(checked);
        directoryMemory = MemorySegment.ofBuffer(directory.clear());
        pageCount = directory.getInt(0);
        filter = new BloomFilter(directory.position(firstKeyAt(pageCount)));
    }

    /** Visits the pages of the table with that directory, as {@link FrameReader#scanInPlace} does. */
    static void scanPages(FrameReader frames, int directoryPosition, ByteBuffer buffer, FrameReader.Visitor visitor)
            throws IOException {
        ByteBuffer directory =
                frames.read(directoryPosition, FrameReader.OVERHEAD).slice();
        int end = directory.getInt((1 + directory.getInt(0)) * Integer.BYTES);
        frames.scanInPlace(directory.getInt(Integer.BYTES), end, buffer, visitor);
    }

    /** The value for that name, as the remaining bytes of a buffer. */
    @Nullable
    ByteBuffer get(Key name) throws IOException {
        if (!mayContain(name)) {
            return null;
        }
        Cursor cursor = new Cursor();
        return cursor.seek(name.bytes()) && cursor.hasName(name) ? cursor.value() : null;
    }

    /** A cursor before the first entry. */
    Cursor cursor() {
        return new Cursor();
    }

    @Override
    public BloomFilter filter() {
        return filter;
    }

    @Override
    public void prefetch(Key name, Prefetcher ahead) {
        int guess = guessPage(name.bytes());
        int near = Math.max(0, guess - USUAL_GUESS_ERROR);
        ahead.touch(directoryMemory, firstKeyAt(near), 2 * USUAL_GUESS_ERROR * keyBytes);
        ahead.touch(directoryMemory, (1L + near) * Integer.BYTES, 2 * USUAL_GUESS_ERROR * Integer.BYTES);
    }

    boolean mayContain(Key name) {
        return filter.mayContain(name.fingerprint());
    }

    private int pagePosition(int page) {
        return directory.getInt((1 + page) * Integer.BYTES);
    }

    private int firstKeyAt(int page) {
        return (2 + pageCount) * Integer.BYTES + page * keyBytes;
    }

    /** Keys are whole numbers of ints. */
    private boolean startsAtOrBefore(int page, ByteBuffer key) {
        int start = firstKeyAt(page);
        for (int at = 0; at < key.capacity(); at += Integer.BYTES) {
            int order = Integer.compareUnsigned(directory.getInt(start + at), key.getInt(at));
            if (order != 0) {
                return order < 0;
            }
        }
        return true;
    }

    private int compare(byte[] bytes, int at, byte[] key) {
        return Arrays.compareUnsigned(bytes, at, at + keyBytes, key, 0, keyBytes);
    }

    /** The last page that starts at or before the key, or else the first page. */
    private int pageFor(byte[] key) throws IOException {
        ByteBuffer words = ByteBuffer.wrap(key);
        return EvenSearch.lastPassing(pageCount, guessPage(key), page -> startsAtOrBefore(page, words));
    }

    private int guessPage(byte[] key) {
        return (int) Math.unsignedMultiplyHigh((long) WORD.get(key, 0), pageCount);
    }

    /** A place in the table. Its entry may be read after a move that returned true. */
    final class Cursor {
        private static final byte[] NO_PAGE = {};

        private byte[] bytes = NO_PAGE;
        private int page = -1;
        private int at;
        private int end;

        private Cursor() {}

        boolean next() throws IOException {
            if (at < end) {
                at += keyBytes + 1 + valueLength();
            }
            return at < end || load(page + 1);
        }

        int keySuffix() {
            return ByteBuffer.wrap(bytes).getInt(at + nameBytes);
        }

        /** Moves to the first entry at or after the key. */
        boolean seek(byte[] key) throws IOException {
            boolean valid = load(pageFor(key));
            // The first word decides nearly every comparison.
            long head = (long) WORD.get(key, 0);
            while (valid && Long.compareUnsigned((long) WORD.get(bytes, at), head) < 0) {
                valid = next();
            }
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
            if (number >= pageCount) {
                return false;
            }
            ByteBuffer payload = frames.read(pagePosition(number), pagePosition(number + 1) - pagePosition(number));
            bytes = payload.array();
            page = number;
            at = payload.arrayOffset() + payload.position();
            end = at + payload.remaining();
            return true;
        }
    }
}
