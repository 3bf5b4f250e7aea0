package tipfleet.protocol.shard;

import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;

/**
 * Spreads keys evenly over shards. A key's <i>point</i> is a salted 64-bit hash of it, and the point's first bits are
 * its <i>slot</i>. Transaction hashes and addresses each have their own shard for every slot.
 *
 * <p>Runs are sorted by point, so this is part of their stored format.
 *
 * @param salt the same for a whole fleet, for ever. Nobody outside knows it, so nobody can aim payments at one shard
 */
public record Shards(long salt) {
    public static final int SLOT_BITS = 9;
    public static final int SLOTS = 1 << SLOT_BITS;
    public static final int COUNT = 2 * SLOTS;

    /** The shards of the fleet whose id has this text form. */
    public static Shards ofFleet(String fleetId) {
        return new Shards(seed(fleetId));
    }

    /** The shard that has the transaction with this hash. */
    public int of(Hash transaction) {
        return ofTransactions(slot(point(transaction)));
    }

    /** The shard that has this account's history. */
    public int of(Address account) {
        return ofAccounts(slot(point(account)));
    }

    public long point(Hash hash) {
        return point(hash.w0(), hash.w1(), hash.w2(), hash.w3());
    }

    public long point(Address address) {
        return point(address.w0(), address.w1(), address.w2());
    }

    /** The point of a hash, from its big-endian words. */
    public long point(long w0, long w1, long w2, long w3) {
        return mix(mix(mix(mix(salt, w0), w1), w2), w3);
    }

    /** The point of an address, from its big-endian words. */
    public long point(long w0, long w1, int w2) {
        return mix(mix(mix(salt, w0), w1), w2);
    }

    public static int slot(long point) {
        return (int) (point >>> (Long.SIZE - SLOT_BITS));
    }

    public static int ofTransactions(int slot) {
        return slot;
    }

    public static int ofAccounts(int slot) {
        return SLOTS + slot;
    }

    /** Folds a word into a running value, with the finalizer of SplitMix64. */
    public static long mix(long state, long word) {
        long mixed = (state ^ word) + 0x9E3779B97F4A7C15L;
        mixed = (mixed ^ (mixed >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }

    /** A 64-bit hash of a name. */
    public static long seed(String name) {
        long seed = 0;
        for (int i = 0; i < name.length(); i++) {
            seed = mix(seed, name.charAt(i));
        }
        return seed;
    }
}
