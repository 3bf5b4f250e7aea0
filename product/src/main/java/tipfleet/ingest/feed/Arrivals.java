package tipfleet.ingest.feed;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ForkOffer;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;

/** The posts that are under way at this feed, from their first byte until they are answered. Safe for any thread. */
final class Arrivals {
    /** A post that has not moved for this long is stuck, as on a hung disk. */
    private static final long STUCK = 5 * Timing.SECOND;

    /** Longer than a body may pause, or the archive may take over a block. */
    private static final long GIVEN_UP = 30 * Timing.SECOND;

    /** A block may be posted again once because its answer was lost. More often, it is being polled. */
    private static final int POSTS_OF_A_BLOCK = 2;

    /** While a block is polled, a repeat that begins this long after the pause holds no branch, or overlapping ones would for ever. */
    private static final long LATEST_START = 5 * Timing.SECOND;

    /** One post. */
    final class Arrival implements AutoCloseable {
        private final long beganNanos = clock.getAsLong();
        private volatile long movedNanos = beganNanos;
        private volatile @Nullable ForkOffer offer;
        private boolean overtaken;
        private volatile List<BlockHeader> line = List.of();
        private boolean judged;

        /** The post's body, whose every piece shows that the post is moving. */
        InputStream watch(InputStream body) {
            return new FilterInputStream(body) {
                @Override
                public int read(byte[] buffer, int offset, int length) throws IOException {
                    int count = super.read(buffer, offset, length);
                    movedNanos = clock.getAsLong();
                    return count;
                }
            };
        }

        void brings(List<BlockHeader> blocks) {
            line = blocks;
        }

        void offers(ForkOffer fork) {
            offer = fork;
        }

        /** Whether an earlier post has yet to be judged, and so may be bringing this one's parent. */
        boolean followsAnother() {
            synchronized (Arrivals.this) {
                return open.subList(0, open.indexOf(this)).stream()
                        .anyMatch(earlier -> !earlier.judged && clock.getAsLong() - earlier.movedNanos < GIVEN_UP);
            }
        }

        void judged() {
            synchronized (Arrivals.this) {
                judged = true;
            }
        }

        /** Whether its publisher may be waiting for it, with more of the provisional branch to post. */
        boolean holdsBranch(Chain chain) {
            synchronized (Arrivals.this) {
                List<BlockHeader> blocks = line;
                boolean mayBeRepeat =
                        blocks.isEmpty() || chain.known(blocks.getLast().hash()) != null;
                if (mayBeRepeat
                        && polled
                        && Math.min(beganNanos - pauseEndNanos, beganNanos - grownNanos) >= LATEST_START) {
                    return false;
                } else if (judged || overtaken) {
                    return judged;
                }
                // A post that was stuck when the branch went on elsewhere has been given up, unless it was sent ahead.
                boolean isNext =
                        blocks.stream().anyMatch(block -> block.parent().equals(chain.provisional()));
                return clock.getAsLong() - movedNanos < STUCK
                        || movedNanos - (isNext ? repeatedNanos : postedNanos) >= 0;
            }
        }

        /** Whether the branch has not gone on without it. */
        boolean isAwaited(Chain chain) {
            synchronized (Arrivals.this) {
                return movedNanos - postedNanos >= 0 || holdsBranch(chain);
            }
        }

        @Override
        public void close() {
            synchronized (Arrivals.this) {
                open.remove(this);
            }
        }
    }

    private final LongSupplier clock;
    private final List<Arrival> open = new ArrayList<>();

    private final Map<Hash, Integer> answers = new HashMap<>();

    private boolean polled;
    private long pauseEndNanos;
    private long postedNanos;
    private long repeatedNanos;

    /** When the branch last got a new block, through any feed. */
    private long grownNanos;

    Arrivals(LongSupplier clock) {
        this.clock = clock;
        pauseEndNanos = clock.getAsLong();
        postedNanos = pauseEndNanos;
        repeatedNanos = pauseEndNanos;
        grownNanos = pauseEndNanos;
    }

    synchronized Arrival begin() {
        open.add(new Arrival());
        return open.getLast();
    }

    /** The log has accepted a post of the provisional branch, from any feed. */
    synchronized void branchPosted(boolean repeat) {
        postedNanos = clock.getAsLong();
        if (repeat) {
            repeatedNanos = postedNanos;
        } else {
            grownNanos = postedNanos;
            interrupted();
        }
    }

    /** Another feed has taken that block, so nobody waits for its posts here. */
    synchronized void takenElsewhere(BlockHeader block) {
        open.forEach(post -> post.overtaken |= post.line.equals(List.of(block)));
    }

    /** A post is getting its 202 while a branch is provisional. It starts the pause again, unless it only polls. */
    synchronized void accepted(Hash block, boolean onBranch) {
        if (answers.size() > Chain.MAX_DEAD_BLOCKS) {
            answers.clear();
        }
        if (answers.merge(block, 1, Integer::sum) > POSTS_OF_A_BLOCK) {
            polled = true;
        } else if (onBranch) {
            pauseEndNanos = clock.getAsLong() + Timing.BRANCH_PAUSE;
        }
    }

    /** After a new block or this feed's trouble, each 202 counts as a first. */
    synchronized void interrupted() {
        answers.clear();
        polled = false;
    }

    /** A fork whose post hangs here. */
    synchronized @Nullable ForkOffer stuckFork() {
        return open.stream()
                .filter(post -> !post.judged && clock.getAsLong() - post.movedNanos >= STUCK)
                .flatMap(post -> Stream.ofNullable(post.offer))
                .reduce((_, later) -> later)
                .orElse(null);
    }

    synchronized long pauseLeftNanos() {
        return Math.max(0, pauseEndNanos - clock.getAsLong());
    }

    /** Whether more of a provisional branch may be on its way, even of one that this chain is too old to know. */
    synchronized boolean holdBranch(Chain chain) {
        return pauseLeftNanos() > 0 || open.stream().anyMatch(post -> post.holdsBranch(chain));
    }
}
