package tipfleet.storage.index;

import tipfleet.protocol.ledger.Address;

/** Each transaction, under every address that it names. */
final class HistoryIndex extends Index {
    HistoryIndex() {
        super("HISTORY", 3, Address.BYTES, MergeRule.THINNED, Sharding.BY_ADDRESS, DiskRank.OWNERS);
    }

    @Override
    public void extract(IndexPass block, EntrySink sink) {
        block.onParty(sink.slots(), sink::addTransaction);
    }

    @Override
    public long estimateBytes(Totals blocks, boolean whole) {
        // Bytes beyond those of usual transactions may all be transfers, whose entries take under half as much.
        long transfers = Math.max(0, blocks.bytes() - 1_500 * blocks.transactions()) / 2;
        return 45 * blocks.transactions() + (whole ? blocks.bytes() : transfers);
    }
}
