package tipfleet.storage.run;

import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.shard.Shards;

/** A hash, an address or a height as a key of runs: its point, and its big-endian words with zeros after them. */
public record RunKey(long point, long w0, long w1, long w2, long w3) {
    public static RunKey of(Shards shards, Hash hash) {
        return new RunKey(shards.point(hash), hash.w0(), hash.w1(), hash.w2(), hash.w3());
    }

    public static RunKey of(Shards shards, Address address) {
        return new RunKey(shards.point(address), address.w0(), address.w1(), address.w2(), 0);
    }

    /** It contains the salt, so no block's hash equals it. */
    public static RunKey ofHeight(Shards shards, long height) {
        return of(shards, asHash(shards, height));
    }

    static Hash asHash(Shards shards, long height) {
        return new Hash(shards.salt(), ~shards.salt(), -1, height);
    }
}
