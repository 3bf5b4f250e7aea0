package tipfleet.lab.synthetic;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import tipfleet.protocol.chain.PostTerms;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.SetupException;

/**
 * A feed, as the publisher needs it. An {@link IOException} means "try again later". A refusal that no retry can cure
 * is a {@link SetupException}.
 */
public interface Destination {
    /**
     * How far the fleet is.
     *
     * @param head the newest block that it has registered, other than staged ones
     * @param missing registered blocks whose bytes no live feed has, oldest first
     */
    record Progress(Optional<BlockHeader> head, Optional<BlockHeader> tip, List<Hash> missing) {}

    Progress progress() throws IOException, InterruptedException;

    /** Says which post will follow those that were announced before, so that it can be sent ahead. */
    default void expect(Block block, PostTerms placement) {}

    /** Returns once the fleet has begun to rewind to that branch. */
    void postDeep(List<Block> branch) throws IOException, InterruptedException;

    /** Returns once the feed has accepted the block, with how long ago it stored the first copy. */
    Duration post(Block block, PostTerms placement) throws IOException, InterruptedException;
}
