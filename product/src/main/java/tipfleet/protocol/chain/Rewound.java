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
 */
public record Rewound(
        Settled base,
        @Nullable LogHash logHash,
        long abandonedEnd,
        Hash firstGivenUp,
        @Nullable Long passedFinalized) {
    public long firstAbandoned() {
        return base.sequence() + 1;
    }
}
