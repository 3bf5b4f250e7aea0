package tipfleet.storage.index;

import tipfleet.protocol.ledger.Hash;

/** Each transaction, under its hash. */
final class TransactionIndex extends Index {
    TransactionIndex() {
        super("TRANSACTIONS", 2, Hash.BYTES, MergeRule.ALL, Sharding.BY_HASH, DiskRank.OWNERS);
    }

    @Override
    public void extract(IndexPass block, EntrySink sink) {
        block.onHash(sink.slots(), sink::addTransaction);
    }

    @Override
    public boolean isHashed() {
        return true;
    }

    @Override
    public long estimateBytes(Totals blocks, boolean whole) {
        return 45 * blocks.transactions() + (whole ? blocks.bytes() : 0);
    }
}
