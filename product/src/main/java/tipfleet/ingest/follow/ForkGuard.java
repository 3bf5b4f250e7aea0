package tipfleet.ingest.follow;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;

/**
 * Decides whether a node's branch may replace the fleet's head, which may have come from another node or follower.
 * Safe for any thread.
 *
 * <pre>
 *   4 - 5a           Node A is still at 5a, which nobody published. Node B has moved on to 6b, the fleet's head.
 *    \
 *     5b - 6b
 * </pre>
 *
 * From A, 5a looks like a fork, and posting it would undo the real one. Had A been at 6b and left it, 5a would be the
 * news. But A never had 6b, so it must show that B is the stuck one: 6b stands still while A's branch outgrows it. Only
 * if nobody is known to have had 6b, as after a restart, is it enough that 6b stands still.
 */
final class ForkGuard {
    private static final int STILL_INTERVALS = 3;
    private static final int REMEMBERED = 256;

    /** How long a node's word counts. A node that is well repeats it at every poll. */
    private static final long LATELY_NANOS = SECONDS.toNanos(2);

    private final List<Witness> witnesses = new ArrayList<>();

    synchronized Witness add() {
        witnesses.add(new Witness());
        return witnesses.getLast();
    }

    /** What one node has said. */
    final class Witness {
        private final SequencedSet<Hash> had = new LinkedHashSet<>();
        private @Nullable BlockHeader nodeHead;
        private @Nullable BlockHeader fleetHead;
        private long fleetHeadSinceNanos;
        private boolean sawFleetHeadArrive;
        private boolean movedSinceFleetHead;
        private boolean onFleetHead;
        private long heardNanos;

        private Witness() {}

        /** @param hasFleetHead whether the node's chain has the fleet's head now */
        void saw(BlockHeader fleet, BlockHeader node, boolean hasFleetHead, long nowNanos) {
            synchronized (ForkGuard.this) {
                if (!fleet.equals(fleetHead)) {
                    sawFleetHeadArrive = fleetHead != null;
                    movedSinceFleetHead = false;
                    fleetHeadSinceNanos = nowNanos;
                }
                movedSinceFleetHead |= nodeHead != null && !node.equals(nodeHead);
                fleetHead = fleet;
                nodeHead = node;
                onFleetHead = hasFleetHead;
                heardNanos = nowNanos;
                has(node.hash());
                if (hasFleetHead) {
                    has(fleet.hash());
                }
            }
        }

        /** The block is on the node's chain now. */
        void has(Hash block) {
            synchronized (ForkGuard.this) {
                had.addLast(block);
                if (had.size() > REMEMBERED) {
                    had.removeFirst();
                }
            }
        }

        /** As of the last {@link #saw}. */
        boolean mayReplaceHead(long blockIntervalSeconds) {
            synchronized (ForkGuard.this) {
                if (fleetHead == null || nodeHead == null) {
                    return false;
                }
                Hash head = fleetHead.hash();
                boolean higher = nodeHead.height() > fleetHead.height();
                if (had.contains(head)) {
                    return higher || !anotherStandsOnHead();
                } else if (heardNanos - fleetHeadSinceNanos < SECONDS.toNanos(STILL_INTERVALS * blockIntervalSeconds)) {
                    return false;
                } else if (sawFleetHeadArrive || others().anyMatch(other -> other.had.contains(head))) {
                    return higher && movedSinceFleetHead;
                }
                return higher || others().allMatch(other -> other.nodeHead != null);
            }
        }

        /** Whether the ledger has left the fleet's head, with no node to say otherwise. */
        boolean headIsDead(long blockIntervalSeconds) {
            synchronized (ForkGuard.this) {
                return mayReplaceHead(blockIntervalSeconds) && !anotherStandsOnHead();
            }
        }

        private boolean anotherStandsOnHead() {
            return others().anyMatch(
                            other -> other.standsOn(fleetHead) && heardNanos - other.heardNanos < LATELY_NANOS);
        }

        /** Its own loop may have just published that block, and not yet have seen it as the fleet's head. */
        private boolean standsOn(@Nullable BlockHeader block) {
            return block != null && (block.equals(nodeHead) || (onFleetHead && block.equals(fleetHead)));
        }

        private Stream<Witness> others() {
            return witnesses.stream().filter(other -> other != this);
        }
    }
}
