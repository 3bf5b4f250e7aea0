package tipfleet.storage.run;

import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.shard.Shards;

/** What a run holds. Each entry has a key, a height, an index and a value. The names are part of the stored format. */
public enum RunKind {
    /** Each settled block's record, under its hash, and under its height if it is final. */
    BLOCKS(Hash.BYTES),

    /** The newest state of each account that the run's blocks changed. */
    BALANCES(Address.BYTES),

    /** Under each hash, a {@link TransactionValue}. */
    TRANSACTIONS(Hash.BYTES),

    /** Under each address, a {@link TransactionValue} for each transaction that names it. */
    HISTORY(Address.BYTES),

    /** Each account's state after every block that changed it. */
    STATES(Address.BYTES);

    private final int keyBytes;

    RunKind(int keyBytes) {
        this.keyBytes = keyBytes;
    }

    int keyBytes() {
        return keyBytes;
    }

    /** Whether a large fleet shares out such runs among the owners of their shards. */
    public boolean isSharded() {
        return this == TRANSACTIONS || this == HISTORY;
    }

    /** The shard of a slot, for a kind that is sharded. */
    public int shard(int slot) {
        return this == TRANSACTIONS ? Shards.ofTransactions(slot) : Shards.ofAccounts(slot);
    }
}
