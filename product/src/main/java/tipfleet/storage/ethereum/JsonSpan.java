package tipfleet.storage.ethereum;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One value inside a stored {@code ethereum} member, as a range of its bytes. The feed has checked that JSON and removed
 * its white space, so answers can copy parts of it as they are. A tree of 16 MiB of empty logs would take 500 MB; this
 * takes none. Bytes that are not such JSON give spans that mean nothing, but never an exception.
 */
public final class JsonSpan {
    public static final JsonSpan MISSING = new JsonSpan(new byte[0], 0, 0);

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ONES = 0x0101_0101_0101_0101L;

    private final byte[] bytes;
    private final int from;
    private final int to;

    private JsonSpan(byte[] bytes, int from, int to) {
        this.bytes = bytes;
        this.from = from;
        this.to = to;
    }

    /** The value that fills the array from that index on. */
    public static JsonSpan of(byte[] bytes, int from) {
        return new JsonSpan(bytes, from, bytes.length);
    }

    /** The array must not be changed. */
    public byte[] array() {
        return bytes;
    }

    public int offset() {
        return from;
    }

    public int length() {
        return to - from;
    }

    public boolean isMissing() {
        return from == to;
    }

    public boolean isMissingOrNull() {
        return isMissing() || startsWith('n');
    }

    public boolean isObject() {
        return startsWith('{');
    }

    public boolean isText() {
        return startsWith('"') && length() > 1;
    }

    /** A string's characters, with any escapes left in; null for another kind of value. */
    public @Nullable String text() {
        return isText() ? new String(bytes, from + 1, length() - 2, UTF_8) : null;
    }

    /** Walks an object's members. Any other value has none. */
    public Entries members() {
        return new Entries(isObject() ? from + 1 : to, true);
    }

    /** Walks an array's elements. Any other value has none. */
    public Entries elements() {
        return new Entries(startsWith('[') ? from + 1 : to, false);
    }

    /** The same, as a stream. */
    public Stream<JsonSpan> stream() {
        Entries element = elements();
        return Stream.iterate(element, Entries::next, same -> same).map(Entries::value);
    }

    /** The value of the member with that ASCII name, or {@link #MISSING}. */
    public JsonSpan member(String name) {
        for (Entries member = members(); member.next(); ) {
            if (member.isNamed(name)) {
                return member.value();
            }
        }
        return MISSING;
    }

    private boolean startsWith(char first) {
        return from < to && bytes[from] == first;
    }

    /** Where the value that starts there ends: at a comma, a colon or a closing bracket of the level above it. */
    private int endOfValue(int start) {
        if (start < to && bytes[start] == '"') {
            return Math.min(to, closingQuote(start + 1) + 1);
        }
        int depth = 0;
        for (int at = start; at < to; at++) {
            switch (bytes[at]) {
                case '"' -> at = closingQuote(at + 1);
                case '{', '[' -> depth++;
                case '}', ']' -> {
                    if (--depth < 0) {
                        return at;
                    }
                }
                case ',', ':' -> {
                    if (depth == 0) {
                        return at;
                    }
                }
                default -> {}
            }
        }
        return to;
    }

    /** Nearly all bytes are hex digits in strings, so it looks at eight at a time. */
    private int closingQuote(int start) {
        int at = start;
        while (at < to) {
            if (at + Long.BYTES <= to) {
                long word = (long) WORD.get(bytes, at);
                long found = zeroBytes(word ^ ONES * '"') | zeroBytes(word ^ ONES * '\\');
                if (found == 0) {
                    // The step is a constant, so that the next load need not wait for this one.
                    at += Long.BYTES;
                    continue;
                }
                at += Long.numberOfTrailingZeros(found) / Byte.SIZE;
            }
            if (bytes[at] == '"') {
                return at;
            }
            at += bytes[at] == '\\' ? 2 : 1;
        }
        return to;
    }

    /** The lowest bit that is set is in the lowest byte that is zero. */
    private static long zeroBytes(long word) {
        return (word - ONES) & ~word & (ONES << 7);
    }

    /** A place among members or elements. Its entry may be read after a move that returned true. */
    public final class Entries {
        private final boolean named;
        private int next;
        private int start;
        private int valueStart;
        private int end;

        private Entries(int first, boolean named) {
            this.next = first;
            this.named = named;
        }

        public boolean next() {
            if (next >= to - 1) {
                return false;
            }
            start = next;
            valueStart = named ? Math.min(to, endOfValue(start) + 1) : start;
            end = endOfValue(valueStart);
            next = end + 1;
            return true;
        }

        public boolean isNamed(String ascii) {
            if (valueStart - start != ascii.length() + "\"\":".length()) {
                return false;
            }
            for (int i = 0; i < ascii.length(); i++) {
                if (bytes[start + 1 + i] != ascii.charAt(i)) {
                    return false;
                }
            }
            return true;
        }

        public JsonSpan value() {
            return new JsonSpan(bytes, valueStart, end);
        }

        /** A member's name, colon and value. */
        public JsonSpan whole() {
            return new JsonSpan(bytes, start, end);
        }
    }
}
