package tipfleet.protocol.chain;

import tipfleet.protocol.ledger.Hash;

/** A block that replicas may import, but that has not been the head, and has no descendant that has. */
public record Staged(BlockInfo block, Finality finality) {
    public Hash hash() {
        return block.hash();
    }
}
