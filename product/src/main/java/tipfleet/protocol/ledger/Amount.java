package tipfleet.protocol.ledger;

import java.math.BigInteger;

/** A quantity from 0 to 2^256-1. The product does no arithmetic on amounts, so it keeps their decimal digits. */
public record Amount(String digits) {
    private static final String MAX =
            BigInteger.ONE.shiftLeft(256).subtract(BigInteger.ONE).toString();
    public static final Amount ZERO = new Amount("0");

    /** Drops leading zeros, so that equal amounts have equal digits. */
    public Amount {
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
        digits = digits.substring(start);
        if (digits.length() > MAX.length() || (digits.length() == MAX.length() && digits.compareTo(MAX) > 0)) {
            throw new IllegalArgumentException("the amount is over 2^256-1");
        }
    }

    public static Amount of(long value) {
        return new Amount(Long.toString(value));
    }

    public static Amount of(BigInteger value) {
        return new Amount(value.toString());
    }

    public BigInteger toBigInteger() {
        return new BigInteger(digits);
    }

    @Override
    public String toString() {
        return digits;
    }
}
