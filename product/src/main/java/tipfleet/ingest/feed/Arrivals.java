package tipfleet.ingest.feed;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;

/** The posts that are under way at this feed, from their first byte until they are answered. Safe for any thread. */
final class Arrivals {
    /** A post that has not moved for this long is stuck, as on a hung disk. */
    private static final long STUCK = 5 * Timing.SECOND;

    /** Longer than a body may pause, or the archive may take over a block. */
    private static final long GIVEN_UP = 30 * Timing.SECOND;

    /** One post. */
    final class Arrival implements AutoCloseable {
        private volatile long movedNanos = clock.getAsLong();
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
                if (judged || (!blocks.isEmpty() && chain.known(blocks.getLast().hash()) != null)) {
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

    private @Nullable Hash accepted;
    private long pauseEndNanos;
    private long postedNanos;
    private long repeatedNanos;

    Arrivals(LongSupplier clock) {
        this.clock = clock;
        pauseEndNanos = clock.getAsLong();
        postedNanos = pauseEndNanos;
        repeatedNanos = pauseEndNanos;
    }

    synchronized Arrival begin() {
        open.add(new Arrival());
        return open.getLast();
    }

    /** The log has accepted a post of the provisional branch, from any feed. */
    synchronized void branchPosted(boolean repeat) {
        postedNanos = clock.getAsLong();
        repeatedNanos = repeat ? postedNanos : repeatedNanos;
    }

    /** The newest provisional block is getting a 202. Only its first starts the pause. */
    synchronized void accepted(Hash provisional) {
        if (!provisional.equals(accepted)) {
            accepted = provisional;
            pauseEndNanos = clock.getAsLong() + Timing.BRANCH_PAUSE;
        }
    }

    /** After this feed's trouble, the next 202 counts as a first. */
    synchronized void interrupted() {
        accepted = null;
    }

    synchronized long pauseLeftNanos() {
        return Math.max(0, pauseEndNanos - clock.getAsLong());
    }

    /** Whether more of a provisional branch may be on its way, even of one that this chain is too old to know. */
    synchronized boolean holdBranch(Chain chain) {
        return pauseLeftNanos() > 0 || open.stream().anyMatch(post -> post.holdsBranch(chain));
    }
}
