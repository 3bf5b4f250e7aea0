package tipfleet.storage.index;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.shard.Shards;

/** How a large fleet shares out an index. Keys that begin alike have the same owners, to whom gateways send that hash or address. */
public enum Sharding {
    NONE(0),
    /** Keys begin with a transaction's hash. */
    BY_HASH(Hash.BYTES),
    /** Keys begin with an address. */
    BY_ADDRESS(Address.BYTES);

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final long BELOW_SLOT = -1L >>> Shards.SLOT_BITS;

    private final int prefixBytes;

    Sharding(int prefixBytes) {
        this.prefixBytes = prefixBytes;
    }

    int prefixBytes() {
        return prefixBytes;
    }

    int shard(int slot) {
        return this == BY_HASH ? Shards.ofTransactions(slot) : Shards.ofAccounts(slot);
    }

    /** The slot of the hash at that place, and of every key that begins with it. */
    static int slotOfHash(Shards shards, byte[] bytes, int at) {
        return Shards.slot(
                shards.point(word(bytes, at, 0), word(bytes, at, 1), word(bytes, at, 2), word(bytes, at, 3)));
    }

    /** The same for an address. */
    static int slotOfAddress(Shards shards, byte[] bytes, int at) {
        return Shards.slot(addressPoint(shards, bytes, at));
    }

    private static long addressPoint(Shards shards, byte[] bytes, int at) {
        return shards.point(word(bytes, at, 0), word(bytes, at, 1), (int) INTS.get(bytes, at + 2 * Long.BYTES));
    }

    private static long word(byte[] bytes, int keyAt, int word) {
        return (long) LONGS.get(bytes, keyAt + word * Long.BYTES);
    }

    /** The prefix gives the slot, and the whole key the other bits, so that each key's entries stay together. */
    long point(Shards shards, byte[] bytes, int at, int keyBytes) {
        long whole = keyBytes == Address.BYTES ? addressPoint(shards, bytes, at) : hash(shards, bytes, at, keyBytes);
        return this == NONE || keyBytes == prefixBytes
                ? whole
                : (hash(shards, bytes, at, prefixBytes) & ~BELOW_SLOT) | (whole & BELOW_SLOT);
    }

    /** For a hash or an address, this equals {@link Shards#point}. */
    private static long hash(Shards shards, byte[] bytes, int from, int length) {
        long hash = shards.salt();
        int at = from;
        for (; at + Long.BYTES <= from + length; at += Long.BYTES) {
            hash = Shards.mix(hash, (long) LONGS.get(bytes, at));
        }
        return at == from + length ? hash : Shards.mix(hash, (int) INTS.get(bytes, at));
    }
}
