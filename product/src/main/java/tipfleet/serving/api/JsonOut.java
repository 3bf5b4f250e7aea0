package tipfleet.serving.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.ReadMeter;
import tipfleet.storage.ethereum.JsonSpan;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * A reusable buffer that appends the ledger's values as JSON. Answers are mostly hex, which a general JSON writer
 * turns into a string and then scans for escapes; this writes it eight digits at a time.
 */
public final class JsonOut {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final long LONG_DIGITS_LIMIT = 1_000_000_000_000_000_000L;
    private static final int LARGEST_SPARE_BYTES = 8 << 20;
    private static final int LARGEST_KEPT_BYTES = 256 << 10;

    private byte[] bytes = new byte[0];
    private int length;

    /** Starts again. What {@link #finish} returned before is no longer valid. */
    public JsonOut begin() {
        length = 0;
        return this;
    }

    public ByteBuffer finish() {
        ByteBuffer written = ByteBuffer.wrap(bytes, 0, length);
        if (bytes.length > LARGEST_KEPT_BYTES) {
            bytes = new byte[0];
        }
        return written;
    }

    /** A copy of what has been written. */
    public byte[] toBytes() {
        return Arrays.copyOf(bytes, length);
    }

    /** ASCII that is JSON already: punctuation, names or digits. */
    @SuppressWarnings("deprecation") // The one bulk copy out of a string; it is exact for ASCII.
    public JsonOut raw(String ascii) {
        int at = claim(ascii.length());
        ascii.getBytes(0, ascii.length(), bytes, at);
        return this;
    }

    /** UTF-8 that is JSON already. */
    public JsonOut raw(byte[] json) {
        return raw(json, 0, json.length);
    }

    JsonOut raw(ByteBuffer json) {
        int at = claim(json.remaining());
        json.get(json.position(), bytes, at, json.remaining());
        return this;
    }

    public JsonOut raw(JsonSpan json) {
        return raw(json.array(), json.offset(), json.length());
    }

    /** What another has written, from that index on. */
    public JsonOut rawFrom(JsonOut other, int from) {
        return raw(other.bytes, from, other.length - from);
    }

    private JsonOut raw(byte[] json, int offset, int count) {
        int at = claim(count);
        System.arraycopy(json, offset, bytes, at, count);
        return this;
    }

    /** A comma, unless an array has just been opened. */
    public JsonOut separate() {
        return length > 0 && bytes[length - 1] == '[' ? this : raw(",");
    }

    public int length() {
        return length;
    }

    /** Takes back all that was written since it had that length. */
    public void truncate(int earlierLength) {
        length = earlierLength;
    }

    /** Any text, quoted and escaped. */
    public JsonOut text(String text) {
        StringBuilder quoted = new StringBuilder("\"");
        JsonStringEncoder.getInstance().quoteAsString(text, quoted);
        return raw(quoted.append('"').toString().getBytes(UTF_8));
    }

    public JsonOut number(long value) {
        return raw(Long.toString(value));
    }

    /** Ethereum's form of a number that is not negative: hex digits with no leading zero. */
    public JsonOut quantity(long value) {
        return quantity(0, value);
    }

    public JsonOut quantity(Amount amount) {
        if (amount.limbCount() > 2) {
            return raw("\"0x").raw(amount.toBigInteger().toString(16)).raw("\"");
        }
        // Nearly every amount fits 128 bits, where BigInteger would take most of a transaction's time.
        long upper = amount.limb(1);
        long product = upper * LONG_DIGITS_LIMIT;
        long low = product + amount.limb(0);
        long carry = Long.compareUnsigned(low, product) < 0 ? 1 : 0;
        return quantity(Math.multiplyHigh(upper, LONG_DIGITS_LIMIT) + carry, low);
    }

    private JsonOut quantity(long high, long low) {
        int bits = high != 0
                ? 2 * Long.SIZE - Long.numberOfLeadingZeros(high)
                : Long.SIZE - Long.numberOfLeadingZeros(low | 1);
        int count = Math.ceilDiv(bits, 4);
        int at = claimHex(2 * Long.BYTES);
        put(at, high);
        put(at + 16, low);
        // The digits that count, and the closing quote.
        System.arraycopy(bytes, length - 1 - count, bytes, at, count + 1);
        length = at + count + 1;
        return this;
    }

    public JsonOut hexOrNull(@Nullable Address address) {
        return address == null ? raw("null") : hex(address);
    }

    public JsonOut hex(Hash hash) {
        int at = claimHex(Hash.BYTES);
        put(at, hash.w0());
        put(at + 16, hash.w1());
        put(at + 32, hash.w2());
        put(at + 48, hash.w3());
        return this;
    }

    public JsonOut hex(Address address) {
        int at = claimHex(Address.BYTES);
        put(at, address.w0());
        put(at + 16, address.w1());
        LONGS.set(bytes, at + 32, digits(address.w2()));
        return this;
    }

    public JsonOut hex(Bytes data) {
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
            int capacity = Math.addExact(length, Math.clamp(length / 2, 512, LARGEST_SPARE_BYTES));
            ReadMeter.charge(capacity - bytes.length);
            bytes = Arrays.copyOf(bytes, capacity);
        }
        return at;
    }
}
