package tipfleet.ingest.publish;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.RewindPermit;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;

/**
 * The body of {@code GET /v1/ledger}: what a publisher needs to carry on where the fleet is.
 *
 * @param tip the newest that the feed knows to be served
 * @param finalHeight only a rewind replaces a block at or below it
 * @param stateFrom the first height at which every account is known, if the ledger has given one; or 0
 * @param safe the head's mark, as is {@code finalized}; null if there is none
 * @param blocks the newest final block, if there is one, and then every spent block that is not settled, parents first
 * @param staged the blocks that have not been the head and have no descendant that has, parents first
 * @param missing the served blocks that have no copy left; and then those that the tip still needs, or that are staged, whose
 *     bytes no live feed has, parents first
 * @param turn for the next {@link HeadReport}
 * @param headOrder rises each time that the head moves; null while the fleet has a node of release 0.6.0
 * @param rewinding whether the fleet is on its way to the head by a rewind, and takes no new block
 * @param rewindPermit an operator's, until it is used or lapses
 */
public record LedgerView(
        @Nullable BlockHeader head,
        @Nullable BlockHeader tip,
        long finalHeight,
        long stateFrom,
        @Nullable Long safe,
        @Nullable Long finalized,
        List<BlockHeader> blocks,
        List<BlockHeader> staged,
        List<Hash> missing,
        @Nullable String turn,
        @Nullable Long headOrder,
        Boolean rewinding,
        @Nullable RewindPermit rewindPermit) {
    /** A feed of release 0.6.0 says nothing of rewinds. */
    public LedgerView {
        rewinding = Boolean.TRUE.equals(rewinding);
    }

    /** That block and its ancestors, as far as they are among {@code blocks}. */
    public Set<Hash> branchOf(@Nullable BlockHeader last) {
        Set<Hash> branch = new HashSet<>();
        Hash wanted = last == null ? null : last.hash();
        for (BlockHeader block : blocks.reversed()) {
            if (block.hash().equals(wanted)) {
                branch.add(wanted);
                wanted = block.parent();
            }
        }
        return branch;
    }
}
