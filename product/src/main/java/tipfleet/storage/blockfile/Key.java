package tipfleet.storage.blockfile;

import java.nio.ByteBuffer;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;

/** What to look for in an index. Made once for a query, then tried against each block of a chain. */
public final class Key {
    private final byte[] bytes;
    private final long fingerprint;

    private Key(byte[] bytes, long fingerprint) {
        this.bytes = bytes;
        this.fingerprint = fingerprint;
    }

    public static Key of(Hash transaction) {
        return new Key(transaction.toBytes(), fingerprint(transaction));
    }

    public static Key of(Address address) {
        return new Key(address.toBytes(), fingerprint(address));
    }

    /** Every byte counts: publishers' hashes and addresses need not be random. */
    static long fingerprint(Hash hash) {
        return Murmur.fold(Murmur.fold(Murmur.fold(Murmur.fold(0, hash.w0()), hash.w1()), hash.w2()), hash.w3());
    }

    static long fingerprint(Address address) {
        return Murmur.fold(Murmur.fold(Murmur.fold(0, address.w0()), address.w1()), address.w2());
    }

    long fingerprint() {
        return fingerprint;
    }

    boolean is(Hash hash) {
        return hash.equals(Hash.of(bytes));
    }

    /** Callers must not change the array. */
    byte[] bytes() {
        return bytes;
    }

    public ByteBuffer write(ByteBuffer out) {
        return out.put(bytes);
    }
}
