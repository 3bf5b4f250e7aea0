package tipfleet.lab.model;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;

/** A reusable buffer for the ASCII text of one expected body. Most of that text is hex, so hex is made fast. */
final class JsonText {
    /** Holds the largest page: 100 transactions with the most data. */
    private static final int CAPACITY = 300_000;

    private static final int MOST_DIGITS = 19;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    private final byte[] bytes = new byte[CAPACITY];
    private int length;

    byte[] bytes() {
        return bytes;
    }

    int length() {
        return length;
    }

    void clear() {
        length = 0;
    }

    @SuppressWarnings("deprecation") // It keeps the low byte of each character, which is right for ASCII.
    JsonText raw(String ascii) {
        ascii.getBytes(0, ascii.length(), bytes, length);
        length += ascii.length();
        return this;
    }

    /** Takes back the brace that ended the last object. */
    JsonText reopen() {
        length--;
        return this;
    }

    JsonText number(long value) {
        if (value < 0) {
            return raw(Long.toString(value));
        }
        int digits = 1;
        for (long power = 10; digits < MOST_DIGITS && value >= power; power *= 10) {
            digits++;
        }
        length += digits;
        for (int at = length - 1; at >= length - digits; at--, value /= 10) {
            bytes[at] = (byte) ('0' + value % 10);
        }
        return this;
    }

    JsonText hash(Hash hash) {
        return raw("\"0x")
                .word(hash.w0())
                .word(hash.w1())
                .word(hash.w2())
                .word(hash.w3())
                .raw("\"");
    }

    JsonText address(Address address) {
        return raw("\"0x")
                .word(address.w0())
                .word(address.w1())
                .halfWord(address.w2())
                .raw("\"");
    }

    /** The array must extend to a multiple of four bytes. */
    JsonText data(byte[] data, int count) {
        int end = raw("\"0x").length + 2 * count;
        for (int at = 0; at < count; at += Integer.BYTES) {
            halfWord((int) INTS.get(data, at));
        }
        length = end;
        return raw("\"");
    }

    private JsonText word(long word) {
        return halfWord((int) (word >>> Integer.SIZE)).halfWord((int) word);
    }

    /** Spreads eight digits over a long, and turns them into characters at once. */
    private JsonText halfWord(int half) {
        long digits = Long.expand(half, 0x0f0f0f0f0f0f0f0fL);
        long letters = ((digits + 0x0606060606060606L) >>> 4) & 0x0101010101010101L;
        LONGS.set(bytes, length, digits + 0x3030303030303030L + letters * ('a' - '0' - 10));
        length += Long.BYTES;
        return this;
    }
}
