package tipfleet.storage.ethereum;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;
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
        return new Entries(isObject() ? from : to, true);
    }

    /** Walks an array's elements. Any other value has none. */
    public Entries elements() {
        return new Entries(startsWith('[') ? from : to, false);
    }

    /** The same, as a stream. */
    public Stream<JsonSpan> stream() {
        Entries element = elements();
        return Stream.iterate(element, Entries::next, same -> same).map(Entries::value);
    }

    /** The value of the member with that ASCII name, or {@link #MISSING}. */
    public JsonSpan member(String name) {
        Entries member = members();
        return member.find(name) ? member.value() : MISSING;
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

    /** A quote is escaped if an odd number of backslashes comes before it. */
    private int closingQuote(int start) {
        for (int at = nextQuote(start); at < to; at = nextQuote(at + 1)) {
            int plain = at;
            while (bytes[plain - 1] == '\\') {
                plain--;
            }
            if ((at - plain) % 2 == 0) {
                return at;
            }
        }
        return to;
    }

    /** Nearly all bytes are hex digits in strings, so it looks at eight at a time. */
    private int nextQuote(int start) {
        int at = start;
        // The step is a constant, so that the next load need not wait for this one.
        for (; at <= to - Long.BYTES; at += Long.BYTES) {
            long found = zeroBytes((long) WORD.get(bytes, at) ^ ONES * '"');
            if (found != 0) {
                return at + Long.numberOfTrailingZeros(found) / Byte.SIZE;
            }
        }
        while (at < to && bytes[at] != '"') {
            at++;
        }
        return at;
    }

    /** The lowest bit that is set is in the lowest byte that is zero. */
    private static long zeroBytes(long word) {
        return (word - ONES) & ~word & (ONES << 7);
    }

    /**
     * A place among members or elements. Its entry may be read after a move that returned true. A value's end is sought only when it is
     * needed, so a walk that goes into values by {@link #members} and {@link #elements} passes each byte once.
     */
    public final class Entries {
        private static final int UNKNOWN = -1;

        private final boolean named;
        private int start;
        private int valueStart;

        /** Where the comma or the bracket after the entry is. Before the first move, where the opening bracket is. */
        private int end;

        private @Nullable Entries inner;

        private Entries(int opening, boolean named) {
            this.end = opening;
            this.named = named;
        }

        public boolean next() {
            int after = end();
            if (after >= to - 1 || isClosing(after)) {
                return false;
            }
            if (isClosing(after + 1)) {
                end++;
                return false;
            }
            start = after + 1;
            valueStart = named ? Math.min(to, endOfValue(start) + 1) : start;
            end = UNKNOWN;
            inner = null;
            return true;
        }

        /** Moves on to the member with that ASCII name, if there is one. */
        public boolean find(String ascii) {
            while (next()) {
                if (isNamed(ascii)) {
                    return true;
                }
            }
            return false;
        }

        /** Walks the value's members. That walk ends when this one moves, or is asked for its value. */
        public Entries members() {
            return enter('{', true);
        }

        /** The same for its elements. */
        public Entries elements() {
            return enter('[', false);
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

        /** Which of those ASCII names the member has, or -1. */
        public int indexIn(List<String> names) {
            for (int i = 0; i < names.size(); i++) {
                if (isNamed(names.get(i))) {
                    return i;
                }
            }
            return -1;
        }

        public JsonSpan value() {
            return new JsonSpan(bytes, valueStart, end());
        }

        /** A member's name, colon and value. */
        public JsonSpan whole() {
            return new JsonSpan(bytes, start, end());
        }

        private Entries enter(char bracket, boolean hasNames) {
            if (valueStart >= to || bytes[valueStart] != bracket) {
                return new Entries(to, hasNames);
            }
            inner = new Entries(valueStart, hasNames);
            return inner;
        }

        private int end() {
            if (end == UNKNOWN) {
                end = inner == null ? endOfValue(valueStart) : inner.finish();
            }
            return end;
        }

        /** Passes the remaining entries and the closing bracket, and says where that leaves it. */
        private int finish() {
            boolean more = true;
            while (more) {
                more = next();
            }
            return Math.min(to, end + 1);
        }

        private boolean isClosing(int at) {
            return bytes[at] == '}' || bytes[at] == ']';
        }
    }
}
