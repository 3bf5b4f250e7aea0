package tipfleet.protocol.message;

import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.chain.Placement;

/** From the feed to the coordinator node that last said that it leads. Other nodes ignore these. */
public sealed interface FromFeed {
    /**
     * The answer to {@link ToFeed.Leading}. The leader sends a copy of the chain, and then each event.
     */
    record Subscribe(Peer feed) implements FromFeed {}

    /** Safe to repeat. It goes unanswered if the leader changes. */
    record Register(BlockInfo block, Placement placement) implements FromFeed {
        public Register(BlockInfo block) {
            this(block, Placement.HEAD);
        }
    }
}
