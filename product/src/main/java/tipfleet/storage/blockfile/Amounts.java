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

    private Amounts() {}

    static int size(Amount amount) {
        int lowLimbs = amount.limbCount() - 1;
        return 1 + byteCount(amount.limb(lowLimbs)) + lowLimbs * Long.BYTES;
    }

    static void put(ByteBuffer out, Amount amount) {
        int lowLimbs = amount.limbCount() - 1;
        long first = amount.limb(lowLimbs);
        int firstBytes = byteCount(first);
        out.put((byte) (LIMBS + firstBytes + lowLimbs * Long.BYTES));
        for (int shift = (firstBytes - 1) * Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
            out.put((byte) (first >>> shift));
        }
        for (int place = lowLimbs - 1; place >= 0; place--) {
            out.putLong(amount.limb(place));
        }
    }

    static void putAsDigits(ByteBuffer out, Amount amount) {
        out.put((byte) amount.digits().length()).put(amount.digits().getBytes(ISO_8859_1));
    }

    static Amount get(ByteBuffer in, String field) {
        int lead = Byte.toUnsignedInt(in.get());
        try {
            return lead == LIMBS ? Amount.ZERO : lead < LIMBS ? new Amount(digits(in, lead)) : limbs(in, lead - LIMBS);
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

    private static Amount limbs(ByteBuffer in, int size) {
        int lowLimbs = (size - 1) / Long.BYTES;
        long first = 0;
        for (int i = size - lowLimbs * Long.BYTES; i > 0; i--) {
            first = first << Byte.SIZE | Byte.toUnsignedInt(in.get());
        }
        if (lowLimbs <= 1) {
            return lowLimbs == 0 ? Amount.ofLimbs(0, first) : Amount.ofLimbs(first, in.getLong());
        }
        StringBuilder digits = new StringBuilder(Amount.limbDigits(first));
        for (int i = 0; i < lowLimbs; i++) {
            digits.append(Amount.limbDigits(in.getLong()));
        }
        return new Amount(digits.toString());
    }

    private static int byteCount(long limb) {
        return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(limb), Byte.SIZE);
    }
}
