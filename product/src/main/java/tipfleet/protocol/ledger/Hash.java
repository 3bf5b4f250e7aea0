package tipfleet.protocol.ledger;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;

/** 32 bytes, as four big-endian words: the name of a block or transaction, or a content digest. */
public record Hash(long w0, long w1, long w2, long w3) implements Comparable<Hash> {
    public static final int BYTES = 32;

    public static Hash parse(CharSequence text) {
        return of(Hex.parse(text, BYTES));
    }

    public static Hash of(byte[] bytes) {
        if (bytes.length != BYTES) {
            throw new IllegalArgumentException("a hash has 32 bytes, not " + bytes.length);
        }
        return read(ByteBuffer.wrap(bytes));
    }

    /** The SHA-256 digest of the parts, one after another. */
    public static Hash sha256(List<byte[]> parts) {
        MessageDigest sha = newSha256();
        parts.forEach(sha::update);
        return of(sha.digest());
    }

    public static MessageDigest newSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JVM has SHA-256", e);
        }
    }

    /** Reads from a big-endian buffer. */
    public static Hash read(ByteBuffer in) {
        return new Hash(in.getLong(), in.getLong(), in.getLong(), in.getLong());
    }

    /** Writes to a big-endian buffer, and returns it. */
    public ByteBuffer write(ByteBuffer out) {
        return out.putLong(w0).putLong(w1).putLong(w2).putLong(w3);
    }

    public byte[] toBytes() {
        return write(ByteBuffer.allocate(BYTES)).array();
    }

    /** The first four bytes, for logs and displays. */
    public String abbreviated() {
        return toString().substring(0, 10);
    }

    @Override
    public int compareTo(Hash other) {
        int order = Long.compareUnsigned(w0, other.w0);
        order = order != 0 ? order : Long.compareUnsigned(w1, other.w1);
        order = order != 0 ? order : Long.compareUnsigned(w2, other.w2);
        return order != 0 ? order : Long.compareUnsigned(w3, other.w3);
    }

    // Written out, since every query compares several: see journal/query-layer.md.
    @Override
    public boolean equals(Object other) {
        return other instanceof Hash that && w0 == that.w0 && w1 == that.w1 && w2 == that.w2 && w3 == that.w3;
    }

    @Override
    public int hashCode() {
        return 31 * (31 * (31 * Long.hashCode(w0) + Long.hashCode(w1)) + Long.hashCode(w2)) + Long.hashCode(w3);
    }

    @Override
    public String toString() {
        return Hex.format(toBytes());
    }
}
