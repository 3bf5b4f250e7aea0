package tipfleet.protocol.chain;

import tipfleet.protocol.ledger.Hash;

/**
 * A block in the tree of unsettled blocks.
 *
 * @param order the chain's version just after the block was registered. "Newer" always means a higher order, never a
 *     greater height, and a block is newer than all its ancestors
 * @param served whether it has been a tip or an ancestor of one, and so must be kept for ever
 */
public record Registered(BlockInfo block, long order, boolean served) {
    public Hash hash() {
        return block.hash();
    }

    public long height() {
        return block.height();
    }
}
