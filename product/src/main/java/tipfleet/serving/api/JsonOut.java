package tipfleet.serving.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * A reusable buffer that appends the ledger's values as JSON. Answers are mostly hex, which a general JSON writer
 * turns into a string and then scans for escapes; this writes it eight digits at a time.
 */
final class JsonOut {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final int LARGEST_KEPT_BYTES = 256 << 10;

    private byte[] bytes = new byte[0];
    private int length;

    /** Starts again. What {@link #finish} returned before is no longer valid. */
    JsonOut begin() {
        length = 0;
        return this;
    }

    ByteBuffer finish() {
        ByteBuffer written = ByteBuffer.wrap(bytes, 0, length);
        if (bytes.length > LARGEST_KEPT_BYTES) {
            bytes = new byte[0];
        }
        return written;
    }

    /** ASCII that is JSON already: punctuation, names or digits. */
    @SuppressWarnings("deprecation") // The one bulk copy out of a string; it is exact for ASCII.
    JsonOut raw(String ascii) {
        int at = claim(ascii.length());
        ascii.getBytes(0, ascii.length(), bytes, at);
        return this;
    }

    /** Any text, quoted and escaped. */
    JsonOut text(String text) {
        StringBuilder quoted = new StringBuilder("\"");
        JsonStringEncoder.getInstance().quoteAsString(text, quoted);
        byte[] encoded = quoted.append('"').toString().getBytes(UTF_8);
        int at = claim(encoded.length);
        System.arraycopy(encoded, 0, bytes, at, encoded.length);
        return this;
    }

    JsonOut number(long value) {
        return raw(Long.toString(value));
    }

    JsonOut hex(Hash hash) {
        int at = claimHex(Hash.BYTES);
        put(at, hash.w0());
        put(at + 16, hash.w1());
        put(at + 32, hash.w2());
        put(at + 48, hash.w3());
        return this;
    }

    JsonOut hex(Address address) {
        int at = claimHex(Address.BYTES);
        put(at, address.w0());
        put(at + 16, address.w1());
        LONGS.set(bytes, at + 32, digits(address.w2()));
        return this;
    }

    JsonOut hex(Bytes data) {
        byte[] source = data.array();
        int at = claimHex(source.length);
        int i = 0;
        for (; i <= source.length - Integer.BYTES; i += Integer.BYTES) {
            LONGS.set(bytes, at + 2 * i, digits((int) INTS.get(source, i)));
        }
        for (; i < source.length; i++) {
            long digits = digits(source[i]);
            bytes[at + 2 * i] = (byte) (digits >> 8);
            bytes[at + 2 * i + 1] = (byte) digits;
        }
        return this;
    }

    private void put(int at, long word) {
        LONGS.set(bytes, at, digits((int) (word >>> 32)));
        LONGS.set(bytes, at + 8, digits((int) word));
    }

    /** The eight lower-case hex digits of an int, one in each byte. */
    private static long digits(int value) {
        long nibbles = Long.expand(Integer.toUnsignedLong(value), 0x0F0F_0F0F_0F0F_0F0FL);
        // Adding 6 carries into a byte's upper half exactly when its nibble is 10 or more.
        long letters = ((nibbles + 0x0606_0606_0606_0606L) >>> 4) & 0x0101_0101_0101_0101L;
        return nibbles + 0x3030_3030_3030_3030L + letters * ('a' - '0' - 10);
    }

    /** Writes {@code "0x...."} around room for that many bytes, and returns where the digits go. */
    private int claimHex(int count) {
        int at = claim(Math.addExact(Math.multiplyExact(2, count), 4));
        bytes[at] = '"';
        bytes[at + 1] = '0';
        bytes[at + 2] = 'x';
        bytes[length - 1] = '"';
        return at + 3;
    }

    /** May replace {@link #bytes}, so call it before reading that field. */
    private int claim(int count) {
        int at = length;
        length = Math.addExact(at, count);
        if (length > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.addExact(length, Math.max(length / 2, 256)));
        }
        return at;
    }
}
