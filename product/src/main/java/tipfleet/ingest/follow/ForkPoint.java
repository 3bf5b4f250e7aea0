package tipfleet.ingest.follow;

import java.util.Optional;
import tipfleet.ingest.publish.LedgerView;
import tipfleet.protocol.chain.RewindPermit;
import tipfleet.protocol.chain.RewindRules;
import tipfleet.protocol.ledger.BlockHeader;

/** Finds where a node's chain has left the fleet's, when that is below the recent blocks. */
final class ForkPoint {
    private ForkPoint() {}

    /** The last block that both have, by bisection. Empty if the node lacks the fleet's first. */
    static Optional<BlockHeader> find(FleetChain fleet, EthereumNode node, long highest) throws InterruptedException {
        BlockHeader shared = fleet.firstBlock();
        if (highest < shared.height() || !node.header(shared.height()).equals(shared)) {
            return Optional.empty();
        }
        for (long differs = highest + 1; differs - shared.height() > 1; ) {
            BlockHeader theirs = node.header((shared.height() + differs) >>> 1);
            if (fleet.blockAt(theirs.height()).equals(Optional.of(theirs))) {
                shared = theirs;
            } else {
                differs = theirs.height();
            }
        }
        return Optional.of(shared);
    }

    /** Throws unless the fleet would rewind to that block. Asking it would take the whole branch. */
    static void requireAllowed(BlockHeader base, BlockHeader head, LedgerView ledger) {
        boolean pastFinalized = ledger.finalized() != null && ledger.finalized() > base.height();
        RewindPermit permit = ledger.rewindPermit();
        boolean permitted =
                permit != null && permit.to().equals(base.hash()) && (permit.pastFinalized() || !pastFinalized);
        if (!permitted && (pastFinalized || head.height() - base.height() > RewindRules.MAX_UNATTENDED_DEPTH)) {
            throw new NodeException("the node has forked " + (head.height() - base.height())
                    + " blocks deep; to follow it, run `tipfleet rewind --to " + base.hash()
                    + (pastFinalized ? " --past-finalized`" : "`"));
        }
    }
}
