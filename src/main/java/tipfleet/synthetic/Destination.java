package tipfleet.synthetic;

import java.io.IOException;
import java.util.Optional;
import tipfleet.ledger.Block;
import tipfleet.ledger.BlockHeader;

/**
 * A feed, as the publisher needs it. An {@link IOException} means "try again later". A refusal that no retry can cure
 * is an {@link IllegalStateException}.
 */
public interface Destination {
    /** The newest block that the fleet has registered, and the tip. Both are empty in a new fleet. */
    record Progress(Optional<BlockHeader> head, Optional<BlockHeader> tip) {}

    Progress progress() throws IOException, InterruptedException;

    /** Returns once the feed has accepted the block. */
    void post(Block block) throws IOException, InterruptedException;
}
