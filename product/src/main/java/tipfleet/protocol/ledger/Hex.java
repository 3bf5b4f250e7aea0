package tipfleet.protocol.ledger;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.HexFormat;
import java.util.stream.IntStream;

/** The ledger's text form of bytes: {@code 0x}, then hex digits. Read in either case, written in lower case. */
public final class Hex {
    /** The value of each Latin-1 character as a hex digit, or -1. */
    private static final int[] DIGITS = IntStream.range(0, 256)
            .map(character -> HexFormat.isHexDigit(character) ? HexFormat.fromHexDigit(character) : -1)
            .toArray();

    private Hex() {}

    public static String format(byte[] bytes) {
        return "0x" + HexFormat.of().formatHex(bytes);
    }

    /** Parses any whole number of bytes. The error never repeats the text, which may be a stranger's. */
    public static byte[] parse(CharSequence text) {
        if (!hasPrefix(text) || text.length() % 2 != 0) {
            throw new IllegalArgumentException("expected 0x and an even number of hex digits");
        }
        // A block is 35 MB of hex. One pass with no calls is quick even before the optimising compiler has seen it.
        byte[] ascii = text.toString().getBytes(ISO_8859_1);
        byte[] bytes = new byte[ascii.length / 2 - 1];
        int faults = ascii.length == text.length() ? 0 : -1; // A surrogate pair becomes one byte.
        for (int i = 0; i < bytes.length; i++) {
            int value = DIGITS[ascii[2 * i + 2] & 0xFF] << 4 | DIGITS[ascii[2 * i + 3] & 0xFF];
            faults |= value;
            bytes[i] = (byte) value;
        }
        if (faults < 0) {
            throw new IllegalArgumentException("character " + (firstFault(text) + 1) + " is not a hex digit");
        }
        return bytes;
    }

    /** Parses exactly {@code length} bytes. */
    public static byte[] parse(CharSequence text, int length) {
        if (!hasPrefix(text) || text.length() != 2 + 2 * length) {
            throw new IllegalArgumentException("expected 0x and " + 2 * length + " hex digits");
        }
        return parse(text);
    }

    private static boolean hasPrefix(CharSequence text) {
        return text.length() >= 2 && text.charAt(0) == '0' && (text.charAt(1) == 'x' || text.charAt(1) == 'X');
    }

    private static int firstFault(CharSequence text) {
        int at = 2;
        while (HexFormat.isHexDigit(text.charAt(at))) {
            at++;
        }
        return at;
    }
}
