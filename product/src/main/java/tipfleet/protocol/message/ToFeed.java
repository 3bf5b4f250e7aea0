package tipfleet.protocol.message;

import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.ChainUpdate;
import tipfleet.protocol.chain.Placement;
import tipfleet.protocol.chain.Sources;
import tipfleet.protocol.chain.Verdict;

/** From the leader to the feed, in order on one link. The feed heeds the highest term. */
public sealed interface ToFeed {
    long term();

    /** Sent on election, and on each new link. */
    record Leading(long term) implements ToFeed {}

    /** Replicas may answer from the tip before this chain's for another {@code tipStartsInNanos} on the leader's clock. */
    record ChainChanged(long term, ChainUpdate update, long tipStartsInNanos) implements ToFeed {}

    /** The committed outcome of a registration. It follows the update that it caused. */
    record Judged(long term, BlockInfo block, Placement placement, Verdict verdict) implements ToFeed {}

    record AskPeers(long term, Sources sources) implements ToFeed {}
}
