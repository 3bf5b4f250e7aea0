package tipfleet.ingest.follow;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.ingest.publish.FeedClient;
import tipfleet.ingest.publish.RefusedException;
import tipfleet.protocol.chain.Placement;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;

/**
 * Tells the fleet that the ledger has left its head for a branch that it cannot follow, so that answers carry {@code
 * Ledger-Lost}. A post of a block of that branch, or of an ancestor, in place of the head, raises the alarm. Any new block ends it, and so
 * does a post of the head in place of itself. Safe for any thread.
 */
final class DeadHeadAlarm {
    private static final Logger LOG = LoggerFactory.getLogger(Follower.class);

    /** The coordinators forget the alarm if they lose their disks, so it is raised again this often. */
    private static final long REPEAT_NANOS = SECONDS.toNanos(3);

    /** The second is the answer while the fleet is so young that no block is final. */
    private static final Set<String> EXPECTED_REFUSALS = Set.of("fork_too_deep", "unknown_parent");

    private record Report(BlockHeader head, Block ofOtherBranch, long atNanos) {}

    private final FeedClient feed;
    private final AtomicBoolean mayBeInherited = new AtomicBoolean(true);
    private volatile long inheritedDueNanos = System.nanoTime();
    private volatile @Nullable Report last;

    DeadHeadAlarm(FeedClient feed) {
        this.feed = feed;
    }

    void raise(BlockHeader head, BlockHeader ofOtherBranch, BlockSource content)
            throws IOException, InterruptedException {
        Report earlier = reportOn(head);
        if (earlier != null && System.nanoTime() - earlier.atNanos() < REPEAT_NANOS) {
            return;
        }
        Block block = earlier != null && earlier.ofOtherBranch().hash().equals(ofOtherBranch.hash())
                ? earlier.ofOtherBranch()
                : content.read();
        // Before the post, which may work though it seems to fail.
        last = new Report(head, block, System.nanoTime());
        try {
            feed.publish(block, Placement.inPlaceOf(head.hash()));
        } catch (RefusedException e) {
            if (!EXPECTED_REFUSALS.contains(e.code())) {
                throw e;
            }
        }
    }

    /** A node is on the head again. */
    void end(BlockHeader head, BlockSource ofHead) throws IOException, InterruptedException {
        if (reportOn(head) != null) {
            feed.publish(ofHead.read(), Placement.inPlaceOf(head.hash()));
            last = null;
        }
    }

    /**
     * Ends an alarm that an earlier process may have left. Nothing says whether there is one, so this is tried until a feed has
     * answered once. It is refused at the first block, whose content no node can give again.
     */
    void endInherited(BlockHeader head, BlockSource ofHead) throws InterruptedException {
        if (System.nanoTime() - inheritedDueNanos >= 0 && mayBeInherited.getAndSet(false)) {
            try {
                feed.publish(ofHead.read(), Placement.inPlaceOf(head.hash()));
            } catch (NodeException | IOException e) {
                LOG.debug("Cannot confirm the head {}", head, e);
                inheritedDueNanos = System.nanoTime() + REPEAT_NANOS;
                mayBeInherited.set(!(e instanceof RefusedException));
            }
        }
    }

    private @Nullable Report reportOn(BlockHeader head) {
        Report report = last;
        return report != null && report.head().equals(head) ? report : null;
    }
}
