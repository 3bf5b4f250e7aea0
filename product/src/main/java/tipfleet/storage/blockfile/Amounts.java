package tipfleet.storage.blockfile;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import tipfleet.protocol.ledger.Amount;

/**
 * The binary form of an amount. The first byte says which of two forms follows, so one reader takes both.
 *
 * <p>Below 128, it counts the ASCII digits that follow, as in format 1. Otherwise it is 128 plus the size of the
 * <i>limbs</i> that follow: the amount's digits in base 10^18, highest first, each in eight bytes except the first, which
 * has no leading zero bytes. So 1500 is {@code 82 05 DC}, and 10^18 + 2 is {@code 89 01 00 00 00 00 00 00 00 02}. Every
 * read ends as decimal text, and limbs give it without the long division that plain binary would need.
 */
final class Amounts {
    private static final int LIMBS = 0x80;
    private static final int LIMB_DIGITS = 18;
    private static final long LIMB_LIMIT = 1_000_000_000_000_000_000L;

    private Amounts() {}

    static int size(Amount amount) {
        String digits = amount.digits();
        int lowLimbs = (digits.length() - 1) / LIMB_DIGITS;
        return 1 + byteCount(limb(digits, 0, digits.length() - lowLimbs * LIMB_DIGITS)) + lowLimbs * Long.BYTES;
    }

    static void put(ByteBuffer out, Amount amount) {
        String digits = amount.digits();
        int lowLimbs = (digits.length() - 1) / LIMB_DIGITS;
        int at = digits.length() - lowLimbs * LIMB_DIGITS;
        long first = limb(digits, 0, at);
        int firstBytes = byteCount(first);
        out.put((byte) (LIMBS + firstBytes + lowLimbs * Long.BYTES));
        for (int shift = (firstBytes - 1) * Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
            out.put((byte) (first >>> shift));
        }
        for (; at < digits.length(); at += LIMB_DIGITS) {
            out.putLong(limb(digits, at, at + LIMB_DIGITS));
        }
    }

    static void putAsDigits(ByteBuffer out, Amount amount) {
        out.put((byte) amount.digits().length()).put(amount.digits().getBytes(ISO_8859_1));
    }

    static Amount get(ByteBuffer in, String field) {
        int lead = Byte.toUnsignedInt(in.get());
        try {
            return lead == LIMBS ? Amount.ZERO : new Amount(lead < LIMBS ? digits(in, lead) : limbs(in, lead - LIMBS));
        } catch (IllegalArgumentException e) {
            throw new InvalidBlockException(field, String.valueOf(e.getMessage()));
        }
    }

    static void skip(ByteBuffer in) {
        int length = in.get() & (LIMBS - 1);
        in.position(in.position() + length);
    }

    private static String digits(ByteBuffer in, int count) {
        byte[] digits = new byte[count];
        in.get(digits);
        return new String(digits, ISO_8859_1);
    }

    private static String limbs(ByteBuffer in, int size) {
        int lowLimbs = (size - 1) / Long.BYTES;
        long first = 0;
        for (int i = size - lowLimbs * Long.BYTES; i > 0; i--) {
            first = first << Byte.SIZE | Byte.toUnsignedInt(in.get());
        }
        String digits = text(first);
        for (int i = 0; i < lowLimbs; i++) {
            String low = text(in.getLong());
            digits = digits + "0".repeat(LIMB_DIGITS - low.length()) + low;
        }
        return digits;
    }

    private static String text(long limb) {
        if (limb < 0 || limb >= LIMB_LIMIT) {
            throw new IllegalArgumentException("a limb must be below 10^18");
        }
        return Long.toString(limb);
    }

    private static long limb(String digits, int from, int to) {
        long limb = 0;
        for (int i = from; i < to; i++) {
            limb = 10 * limb + digits.charAt(i) - '0';
        }
        return limb;
    }

    private static int byteCount(long limb) {
        return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(limb), Byte.SIZE);
    }
}
