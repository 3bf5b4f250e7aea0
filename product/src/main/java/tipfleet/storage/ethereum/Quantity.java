package tipfleet.storage.ethereum;

import java.math.BigInteger;
import java.util.regex.Pattern;

/** Ethereum's text form of a number: {@code 0x}, then hex digits with no leading zero. */
public final class Quantity {
    private static final Pattern FORM = Pattern.compile("0[xX](0|[1-9a-fA-F][0-9a-fA-F]{0,63})");

    private Quantity() {}

    public static String format(long value) {
        return "0x" + Long.toHexString(value);
    }

    public static String format(BigInteger value) {
        return "0x" + value.toString(16);
    }

    /** Parses up to 256 bits. The error never repeats the text, which may be a stranger's. */
    public static BigInteger parse(String text) {
        if (!FORM.matcher(text).matches()) {
            throw new IllegalArgumentException("expected 0x and 1 to 64 hex digits with no leading zero");
        }
        return new BigInteger(text.substring(2), 16);
    }

    public static long parseLong(String text) {
        BigInteger value = parse(text);
        if (value.bitLength() >= Long.SIZE) {
            throw new IllegalArgumentException("the number is over 2^63-1");
        }
        return value.longValue();
    }
}
