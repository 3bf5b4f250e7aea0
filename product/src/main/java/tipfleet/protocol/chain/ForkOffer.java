package tipfleet.protocol.chain;

import tipfleet.protocol.Terms;
import tipfleet.protocol.ledger.Hash;

/**
 * A block of another branch that was posted as the head, and that the chain has not taken.
 *
 * @param head that of the chain at the time
 * @param headMovedAt likewise
 */
public record ForkOffer(BlockInfo block, Hash head, long headMovedAt) {
    /** For a chain that has a head. */
    public static ForkOffer of(BlockInfo block, Chain seen) {
        return new ForkOffer(block, seen.headBranch().getLast().hash(), seen.headMovedAt());
    }

    /** Whether the head has stayed where it was. A new generation counts as a move, though the ledger has made none. */
    public boolean standsIn(Chain chain) {
        long movedAt = chain.headMovedAt();
        return chain.isHead(head) && (movedAt == headMovedAt || movedAt == Terms.of(Terms.generation(movedAt), 0));
    }
}
