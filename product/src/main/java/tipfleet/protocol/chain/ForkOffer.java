package tipfleet.protocol.chain;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Terms;
import tipfleet.protocol.ledger.Hash;

/**
 * A block of another branch that was posted as the head, and that the chain has not taken.
 *
 * @param head that of the chain at the time
 * @param headMovedAt likewise
 * @param newest that of the branch, if its publisher has said that the ledger is on it and has not ended it
 */
public record ForkOffer(
        BlockInfo block,
        Hash head,
        long headMovedAt,
        @Nullable BlockInfo newest) {
    /** For a chain that has a head. */
    public static ForkOffer of(BlockInfo block, Chain seen) {
        return new ForkOffer(block, seen.headBranch().getLast().hash(), seen.headMovedAt(), null);
    }

    public ForkOffer reaching(@Nullable BlockInfo last) {
        return new ForkOffer(block, head, headMovedAt, last);
    }

    /** Whether the head has stayed where it was. A new generation counts as a move, though the ledger has made none. */
    public boolean standsIn(Chain chain) {
        long movedAt = chain.headMovedAt();
        return chain.isHead(head) && (movedAt == headMovedAt || movedAt == Terms.of(Terms.generation(movedAt), 0));
    }
}
