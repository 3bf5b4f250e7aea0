package tipfleet.ingest.follow;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import tipfleet.ingest.publish.FeedClient;
import tipfleet.ingest.publish.RefusedException;
import tipfleet.protocol.chain.Placement;
import tipfleet.protocol.ledger.BlockHeader;

/**
 * Tells the fleet that the ledger has left its head for a branch that it cannot follow, so that answers carry {@code
 * Ledger-Lost}. A post of a block of that branch, in place of the head, raises the alarm. Any new block ends it, and so
 * does a post of the head in place of itself. Safe for any thread.
 */
final class DeadHeadAlarm {
    private final FeedClient feed;
    private volatile @Nullable BlockHeader reported;

    DeadHeadAlarm(FeedClient feed) {
        this.feed = feed;
    }

    void raise(BlockHeader head, BlockSource ofOtherBranch) throws IOException, InterruptedException {
        if (head.equals(reported)) {
            return;
        }
        try {
            feed.publish(ofOtherBranch.read(), Placement.HEAD.onlyAfter(head.hash()));
        } catch (RefusedException e) {
            if (!e.code().equals("fork_too_deep")) {
                throw e;
            }
        }
        reported = head;
    }

    /** A node is on the head again. */
    void end(BlockHeader head, BlockSource ofHead) throws IOException, InterruptedException {
        if (head.equals(reported)) {
            feed.publish(ofHead.read(), Placement.HEAD.onlyAfter(head.hash()));
            reported = null;
        }
    }
}
