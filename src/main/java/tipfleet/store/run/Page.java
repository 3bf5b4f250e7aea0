package tipfleet.store.run;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A page that is being filled, and how to read one: {@link Entries}, at least one zero byte, and room for a checksum.
 * All pages have one size and are aligned, so none lies across two blocks of the disk.
 */
final class Page {
    static final int BYTES = 1024;

    private static final int ROOM = BYTES - 1 - RunFile.CHECKSUM_BYTES;

    private final byte[] bytes = new byte[BYTES];
    private int last;
    private int end;

    static int keyLength(byte[] page, int entry) {
        return Byte.toUnsignedInt(page[entry]);
    }

    static int keyEnd(byte[] page, int entry) {
        return entry + 1 + keyLength(page, entry);
    }

    /** Where the entry ends. A zero there ends the page. */
    static int after(byte[] page, int entry) {
        int keyEnd = keyEnd(page, entry);
        return keyEnd + 1 + Byte.toUnsignedInt(page[keyEnd]);
    }

    static byte[] key(byte[] page, int entry) {
        return Arrays.copyOfRange(page, entry + 1, keyEnd(page, entry));
    }

    static ByteBuffer value(byte[] page, int entry) {
        int keyEnd = keyEnd(page, entry);
        return ByteBuffer.wrap(page, keyEnd + 1, Byte.toUnsignedInt(page[keyEnd]));
    }

    static int compareKey(byte[] page, int entry, byte[] key) {
        return Arrays.compareUnsigned(page, entry + 1, keyEnd(page, entry), key, 0, key.length);
    }

    /** In an index or root page, the position of the page in which the key belongs. */
    static long child(byte[] page, byte[] key) {
        int entry = 0;
        for (int next = after(page, 0); page[next] != 0 && compareKey(page, next, key) <= 0; next = after(page, next)) {
            entry = next;
        }
        return value(page, entry).getLong();
    }

    boolean fits(int entryBytes) {
        return end + entryBytes <= ROOM;
    }

    boolean fits(byte[] key, int valueBytes) {
        return fits(2 + key.length + valueBytes);
    }

    void add(byte[] source, int entry, int entryBytes) {
        System.arraycopy(source, entry, bytes, end, entryBytes);
        last = end;
        end += entryBytes;
    }

    /** Adds an entry whose value is those numbers. */
    void add(byte[] key, long... numbers) {
        ByteBuffer out = ByteBuffer.wrap(bytes).position(end);
        out.put((byte) key.length).put(key).put((byte) (numbers.length * Long.BYTES));
        for (long number : numbers) {
            out.putLong(number);
        }
        last = end;
        end = out.position();
    }

    /** The shortest start of that entry's key which is above every key here. It keeps index pages dense. */
    byte[] separatorBefore(byte[] source, int entry) {
        int shared = Arrays.mismatch(bytes, last + 1, keyEnd(bytes, last), source, entry + 1, keyEnd(source, entry));
        return Arrays.copyOfRange(source, entry + 1, entry + 1 + shared + 1);
    }

    /** Writes the page and empties it. Returns its position. */
    long moveTo(RunFileWriter file) throws IOException {
        Arrays.fill(bytes, end, BYTES, (byte) 0);
        end = 0;
        return file.append(bytes, 0, BYTES);
    }
}
