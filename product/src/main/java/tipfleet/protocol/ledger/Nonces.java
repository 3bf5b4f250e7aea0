package tipfleet.protocol.ledger;

import java.math.BigInteger;

/** A nonce has 64 bits (EIP-2681), so its {@code long} is unsigned. Only a fleet at feature level 2 takes one of 2^63 or more. */
public final class Nonces {
    private Nonces() {}

    /** Throws {@link IllegalArgumentException} if it is out of range. */
    public static long of(BigInteger number) {
        if (number.signum() < 0 || number.bitLength() > Long.SIZE) {
            throw new IllegalArgumentException("expected a nonce from 0 to 2^64-1");
        }
        return number.longValue();
    }

    public static BigInteger toBigInteger(long nonce) {
        return new BigInteger(Long.toUnsignedString(nonce));
    }

    public static boolean needsLevelTwo(long nonce) {
        return nonce < 0;
    }
}
