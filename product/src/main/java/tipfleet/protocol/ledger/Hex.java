package tipfleet.protocol.ledger;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.HexFormat;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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

        byte[] ascii = text.toString().getBytes(ISO_8859_1);
        // A surrogate pair becomes one byte.
        byte[] bytes = ascii.length == text.length() ? tryParse(ascii, 0, ascii.length) : null;
        if (bytes == null) {
            throw new IllegalArgumentException("character " + (firstFault(text) + 1) + " is not a hex digit");
        }
        return bytes;
    }

    /** The same for a range of Latin-1 text, with null in place of an error. */
    public static byte @Nullable [] tryParse(byte[] text, int from, int to) {
        if (to - from < 2 || (to - from) % 2 != 0 || text[from] != '0' || (text[from + 1] | 0x20) != 'x') {
            return null;
        }
        // A block is 35 MB of hex. One pass with no calls is quick even before the optimising compiler has seen it.
        byte[] bytes = new byte[(to - from) / 2 - 1];
        int faults = 0;
        for (int i = 0; i < bytes.length; i++) {
            int value = DIGITS[text[from + 2 * i + 2] & 0xFF] << 4 | DIGITS[text[from + 2 * i + 3] & 0xFF];
            faults |= value;
            bytes[i] = (byte) value;
        }
        return faults < 0 ? null : bytes;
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
