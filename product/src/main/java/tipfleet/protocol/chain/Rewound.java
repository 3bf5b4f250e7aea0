package tipfleet.protocol.chain;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.BlockHeader;

/**
 * A rewind with which a generation began.
 *
 * @param base the last block that both branches share
 * @param firstAbandoned where the blocks that it gave up begin in the settled log. The archive had each of them before the cut
 * @param abandonedEnd where they end
 * @param passedFinalized the {@code finalized} that had been served, if that was above the base
 */
public record Rewound(
        BlockHeader base,
        long firstAbandoned,
        long abandonedEnd,
        @Nullable Long passedFinalized) {}
