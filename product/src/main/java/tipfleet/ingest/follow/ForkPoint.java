package tipfleet.ingest.follow;

import java.util.Optional;
import tipfleet.ingest.nodeclient.NodeException;
import tipfleet.ingest.publish.LedgerView;
import tipfleet.ingest.reader.EthereumNode;
import tipfleet.protocol.chain.RewindPermit;
import tipfleet.protocol.chain.RewindRules;
import tipfleet.protocol.ledger.BlockHeader;

/** Finds where a node's chain has left the fleet's, when that is below the recent blocks. */
final class ForkPoint {
    private ForkPoint() {}

    /** The last block that both have. Empty if the first differs. It searches downwards, since a node may have dropped its old blocks. */
    static Optional<BlockHeader> find(FleetChain fleet, EthereumNode node, long highest) throws InterruptedException {
        long lowest = fleet.firstBlock().height();
        Optional<BlockHeader> shared = Optional.empty();
        for (long top = highest; top >= lowest; ) {
            long height = shared.isPresent() ? (lowest + top) >>> 1 : Math.max(lowest, top - (highest - top));
            Optional<BlockHeader> theirs = Optional.of(node.header(height));
            if (fleet.blockAt(height).equals(theirs)) {
                shared = theirs;
                lowest = height + 1;
            } else {
                top = height - 1;
            }
        }
        return shared;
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
