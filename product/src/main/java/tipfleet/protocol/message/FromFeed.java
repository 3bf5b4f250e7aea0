package tipfleet.protocol.message;

import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.chain.Placement;

/** From the feed to the coordinator node that last said that it leads. Other nodes ignore these. */
public sealed interface FromFeed {
    /**
     * The answer to {@link ToFeed.Leading}. The leader sends a copy of the chain, and then each event.
     *
     * @param replicas how many the coordinator knew when it registered the last block that this feed has seen; or 0
     * @param chainVersion that of the last chain that this feed has seen, before any restart too; or 0
     * @param copied those two are from a copy of its folder, and so may be old
     */
    record Subscribe(Peer feed, int replicas, long chainVersion, boolean copied) implements FromFeed {}

    /** Safe to repeat. It goes unanswered if the leader changes. */
    record Register(BlockInfo block, Placement placement) implements FromFeed {
        public Register(BlockInfo block) {
            this(block, Placement.HEAD);
        }
    }
}
