package tipfleet.ingest.trie;

import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.util.Arrays;
import org.bouncycastle.util.BigIntegers;

/** Ethereum's recursive length prefix encoding (Yellow Paper, appendix B). */
public final class Rlp {
    private static final int STRING = 0x80;
    private static final int LIST = 0xc0;
    private static final int LONGEST_SHORT_FORM = 55;

    private Rlp() {}

    public static byte[] bytes(byte[] value) {
        return value.length == 1 && value[0] >= 0 ? value : prefixed(STRING, value);
    }

    public static byte[] number(BigInteger value) {
        return bytes(value.signum() == 0 ? new byte[0] : BigIntegers.asUnsignedByteArray(value));
    }

    public static byte[] number(long value) {
        return number(BigInteger.valueOf(value));
    }

    /** A list of items that are already encoded. */
    public static byte[] list(byte[]... items) {
        return prefixed(LIST, Arrays.concatenate(items));
    }

    public static byte[] list(List<byte[]> items) {
        return list(items.toArray(byte[][]::new));
    }

    /** The byte strings in a list, which must be well formed. */
    static List<byte[]> items(byte[] list) {
        ByteBuffer rest = ByteBuffer.wrap(payload(ByteBuffer.wrap(list)));
        List<byte[]> items = new ArrayList<>();
        while (rest.hasRemaining()) {
            items.add(payload(rest));
        }
        return items;
    }

    private static byte[] payload(ByteBuffer in) {
        int first = Byte.toUnsignedInt(in.get());
        if (first < STRING) {
            return new byte[] {(byte) first};
        }
        int length = first - (first < LIST ? STRING : LIST);
        return take(
                in,
                length <= LONGEST_SHORT_FORM
                        ? length
                        : new BigInteger(1, take(in, length - LONGEST_SHORT_FORM)).intValueExact());
    }

    private static byte[] take(ByteBuffer in, int count) {
        byte[] taken = new byte[count];
        in.get(taken);
        return taken;
    }

    private static byte[] prefixed(int kind, byte[] payload) {
        ByteArrayOutputStream out = new ByteArrayOutputStream(payload.length + 5);
        if (payload.length <= LONGEST_SHORT_FORM) {
            out.write(kind + payload.length);
        } else {
            byte[] length = BigIntegers.asUnsignedByteArray(BigInteger.valueOf(payload.length));
            out.write(kind + LONGEST_SHORT_FORM + length.length);
            out.writeBytes(length);
        }
        out.writeBytes(payload);
        return out.toByteArray();
    }
}
