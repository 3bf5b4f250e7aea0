package tipfleet.ingest.follow;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Hash;

/**
 * Decides whether one node's branch may replace the fleet's head, which another follower may have published.
 *
 * <pre>
 *   4 - 5a           Node A is still at 5a, which nobody published. Node B has moved on to 6b, the fleet's head.
 *    \
 *     5b - 6b
 * </pre>
 *
 * To A's follower, 5a looks like a fork, and posting it would undo the real one. But A never had 6b, so its follower
 * waits. Had A been at 6b and left it, 5a would be the news. A follower that has just started cannot know, and B may be
 * dead, so a head that stands still for several block intervals may be replaced too.
 */
final class ForkGuard {
    private static final int STILL_INTERVALS = 3;
    private static final int REMEMBERED = 256;

    private final SequencedSet<Hash> nodeHad = new LinkedHashSet<>();
    private @Nullable Hash head;
    private long headSinceNanos;

    void fleetHeadIs(Hash hash, long nowNanos) {
        if (!hash.equals(head)) {
            head = hash;
            headSinceNanos = nowNanos;
        }
    }

    /** The block is on the node's chain now. */
    void nodeHas(Hash block) {
        nodeHad.addLast(block);
        if (nodeHad.size() > REMEMBERED) {
            nodeHad.removeFirst();
        }
    }

    boolean mayReplaceHead(long blockIntervalSeconds, long nowNanos) {
        return nodeHad.contains(head)
                || nowNanos - headSinceNanos >= SECONDS.toNanos(STILL_INTERVALS * blockIntervalSeconds);
    }
}
