package tipfleet.ledger;

import java.util.HexFormat;

/** The ledger's text form of bytes: {@code 0x}, then hex digits. Read in either case, written in lower case. */
public final class Hex {
    private Hex() {}

    public static String format(byte[] bytes) {
        return "0x" + HexFormat.of().formatHex(bytes);
    }

    /** Parses any whole number of bytes. The error never repeats the text, which may be a stranger's. */
    public static byte[] parse(CharSequence text) {
        if (!hasPrefix(text) || text.length() % 2 != 0) {
            throw new IllegalArgumentException("expected 0x and an even number of hex digits");
        }
        requireDigits(text);
        return HexFormat.of().parseHex(text, 2, text.length());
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

    private static void requireDigits(CharSequence text) {
        for (int i = 2; i < text.length(); i++) {
            if (!HexFormat.isHexDigit(text.charAt(i))) {
                throw new IllegalArgumentException("character " + (i + 1) + " is not a hex digit");
            }
        }
    }
}
