package tipfleet.protocol.ledger;

import java.math.BigInteger;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A quantity from 0 to 2^256-1. The product does no arithmetic on amounts, and shows them as decimal text, so it keeps them in <i>limbs</i>
 * of 18 decimal digits, as they are stored. One that needs more than two limbs is rare, and keeps its digits instead.
 */
public final class Amount {
    public static final Amount ZERO = new Amount(0, 0);

    private static final int LIMB_DIGITS = 18;
    private static final long LIMB_LIMIT = 1_000_000_000_000_000_000L;
    private static final String MAX =
            BigInteger.ONE.shiftLeft(256).subtract(BigInteger.ONE).toString();

    private final long high;
    private final long low;
    private final @Nullable String manyDigits;

    /** Leading zeros make no difference. */
    public Amount(String digits) {
        if (digits.isEmpty()) {
            throw new IllegalArgumentException("expected decimal digits");
        }
        for (int i = 0; i < digits.length(); i++) {
            if (digits.charAt(i) < '0' || digits.charAt(i) > '9') {
                throw new IllegalArgumentException("character " + (i + 1) + " is not a decimal digit");
            }
        }
        int start = 0;
        while (start < digits.length() - 1 && digits.charAt(start) == '0') {
            start++;
        }
        String kept = digits.substring(start);
        if (kept.length() > MAX.length() || (kept.length() == MAX.length() && kept.compareTo(MAX) > 0)) {
            throw new IllegalArgumentException("the amount is over 2^256-1");
        }
        low = limb(kept, 0);
        high = limb(kept, 1);
        manyDigits = kept.length() > 2 * LIMB_DIGITS ? kept : null;
    }

    private Amount(long high, long low) {
        this.high = high;
        this.low = low;
        manyDigits = null;
    }

    /** {@code high} times 10^18, plus {@code low}. */
    public static Amount ofLimbs(long high, long low) {
        return new Amount(checked(high), checked(low));
    }

    public static Amount of(long value) {
        return new Amount(Long.toString(value));
    }

    public static Amount of(BigInteger value) {
        return new Amount(value.toString());
    }

    /** The limb's 18 digits, with leading zeros. */
    public static String limbDigits(long limb) {
        return Long.toString(LIMB_LIMIT + checked(limb)).substring(1);
    }

    /** Zero has one limb. */
    public int limbCount() {
        return manyDigits != null ? Math.ceilDiv(manyDigits.length(), LIMB_DIGITS) : high == 0 ? 1 : 2;
    }

    /** Limb 0 is the lowest. */
    public long limb(int place) {
        return place == 0 ? low : place == 1 ? high : limb(digits(), place);
    }

    /** With no leading zeros. */
    public String digits() {
        return manyDigits != null ? manyDigits : high == 0 ? Long.toString(low) : high + limbDigits(low);
    }

    public BigInteger toBigInteger() {
        return new BigInteger(digits());
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Amount that
                && low == that.low
                && high == that.high
                && Objects.equals(manyDigits, that.manyDigits);
    }

    @Override
    public int hashCode() {
        return 31 * (31 * Long.hashCode(low) + Long.hashCode(high)) + Objects.hashCode(manyDigits);
    }

    @Override
    public String toString() {
        return digits();
    }

    private static long checked(long limb) {
        if (limb < 0 || limb >= LIMB_LIMIT) {
            throw new IllegalArgumentException("a limb must be below 10^18");
        }
        return limb;
    }

    private static long limb(String digits, int place) {
        int end = digits.length() - place * LIMB_DIGITS;
        long limb = 0;
        for (int i = Math.max(0, end - LIMB_DIGITS); i < end; i++) {
            limb = 10 * limb + digits.charAt(i) - '0';
        }
        return limb;
    }
}
