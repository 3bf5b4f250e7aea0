package tipfleet.protocol.chain;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Hash;

/**
 * What a feed has found out about the branch that ends at a posted block.
 *
 * @param base the last block that it shares with the tip's branch
 * @param returns whether any of its blocks has been abandoned before
 * @param secured null unless the archive has both branches
 */
public record RewindRequest(
        BlockInfo base, boolean returns, @Nullable Secured secured) {
    /**
     * The archive has the plan, and has given back every block in it.
     *
     * @param tip the chosen tip for which the plan was made. An epoch would not do, since a later generation may reuse it
     */
    public record Secured(Hash tip, Hash plan, int abandoned, LogCut cut) {}
}
