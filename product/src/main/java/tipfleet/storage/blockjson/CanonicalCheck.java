package tipfleet.storage.blockjson;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Tells in one pass that {@link CanonicalJson} would leave a member as it is, which is usual for a binary post. It says no to whatever
 * would take thought: numbers, escapes and all but ASCII.
 */
final class CanonicalCheck {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ONES = 0x0101_0101_0101_0101L;
    private static final byte[][] LITERALS = {{'n', 'u', 'l', 'l'}, {'t', 'r', 'u', 'e'}, {'f', 'a', 'l', 's', 'e'}};

    /** In place of the end of a value that is not known to be canonical. No byte is at this place. */
    private static final int FAILED = Integer.MAX_VALUE;

    private final byte[] text;

    private CanonicalCheck(byte[] text) {
        this.text = text;
    }

    static boolean passes(byte[] member) {
        CanonicalCheck check = new CanonicalCheck(member);
        return member.length <= BlockJson.MAX_MEMBER_BYTES
                && check.has(0, '{')
                && check.endOfValue(0, 1) == member.length;
    }

    private int endOfValue(int start, int depth) {
        if (has(start, '"')) {
            return endOfString(start);
        } else if (has(start, '{') || has(start, '[')) {
            return depth > BlockJson.MAX_DEPTH
                    ? FAILED
                    : has(start, '{') ? endOfObject(start, depth) : endOfArray(start, depth);
        }
        for (byte[] literal : LITERALS) {
            if (literal.length <= text.length - start
                    && Arrays.equals(text, start, start + literal.length, literal, 0, literal.length)) {
                return start + literal.length;
            }
        }
        return FAILED;
    }

    private int endOfArray(int start, int depth) {
        int end = has(start + 1, ']') ? start + 1 : endOfValue(start + 1, depth + 1);
        while (has(end, ',')) {
            end = endOfValue(end + 1, depth + 1);
        }
        return has(end, ']') ? end + 1 : FAILED;
    }

    private int endOfObject(int start, int depth) {
        if (has(start + 1, '}')) {
            return start + 2;
        }
        int end = start;
        int lastName = 0;
        int lastNameEnd = 0;
        int count = 0;
        do {
            int name = end + 2;
            int colon = has(end + 1, '"') ? endOfString(end + 1) : FAILED;
            if (!has(colon, ':')
                    || ++count > BlockJson.MAX_MEMBERS
                    || colon - name > BlockJson.MAX_NAME_LENGTH
                    || Arrays.compare(text, lastName, lastNameEnd, text, name, colon - 1) >= 0) {
                return FAILED;
            }
            lastName = name;
            lastNameEnd = colon - 1;
            end = endOfValue(colon + 1, depth + 1);
        } while (has(end, ','));
        return has(end, '}') ? end + 1 : FAILED;
    }

    /** Nearly all bytes are hex digits in strings, so it looks at eight at a time. */
    private int endOfString(int start) {
        int at = start + 1;
        for (; at + Long.BYTES <= text.length; at += Long.BYTES) {
            long word = (long) WORD.get(text, at);
            long special = ((word ^ ONES * '"') - ONES) | ((word ^ ONES * '\\') - ONES) | (word - ONES * ' ') | word;
            if ((special & (ONES << 7)) != 0) {
                break;
            }
        }
        while (at < text.length && CanonicalJson.isPlain(text[at])) {
            at++;
        }
        return has(at, '"') ? at + 1 : FAILED;
    }

    private boolean has(int at, char wanted) {
        return at < text.length && text[at] == wanted;
    }
}
