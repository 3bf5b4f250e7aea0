package tipfleet.protocol.chain;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Hash;

/**
 * A rewind with which a generation began.
 *
 * @param base the entry of the last block that both branches share
 * @param logHash that of the log up to and including that entry, if the chain had one
 * @param abandonedEnd where the blocks that it gave up end in the settled log. The archive had each of them before the cut
 * @param firstGivenUp the base's child on the old branch
 * @param passedFinalized the {@code finalized} that had been served, if that was above the base
 * @param left null below feature level 2
 */
public record Rewound(
        Settled base,
        @Nullable LogHash logHash,
        long abandonedEnd,
        Hash firstGivenUp,
        @Nullable Long passedFinalized,
        @Nullable LeftTip left) {
    /** The old branch's tip, and the marks that it was served with. */
    public record LeftTip(Hash block, Finality marks) {}

    boolean hasLeft(Hash tip) {
        return left != null && left.block().equals(tip);
    }

    public long firstAbandoned() {
        return base.sequence() + 1;
    }
}
