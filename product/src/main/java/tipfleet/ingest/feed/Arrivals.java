package tipfleet.ingest.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Timing;
import tipfleet.protocol.ledger.Hash;

/** The posts that are under way at this feed, from their first byte until they are answered. Safe for any thread. */
final class Arrivals {
    /** A post that begins this long after the pause has ended holds no branch, or a stream of repeats could hold one for ever. */
    private static final long LATEST_START = 5 * Timing.SECOND;

    /** One post. */
    final class Arrival implements AutoCloseable {
        private final long beganNanos = clock.getAsLong();
        private boolean judged;

        /** Whether an earlier post has yet to be judged, and so may be bringing this one's parent. */
        boolean followsAnother() {
            synchronized (Arrivals.this) {
                return open.subList(0, open.indexOf(this)).stream().anyMatch(earlier -> !earlier.judged);
            }
        }

        void judged() {
            synchronized (Arrivals.this) {
                judged = true;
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
    private @Nullable Hash timed;
    private boolean accepted;
    private long pauseEndNanos;

    Arrivals(LongSupplier clock) {
        this.clock = clock;
    }

    synchronized Arrival begin() {
        open.add(new Arrival());
        return open.getLast();
    }

    /** The post of the newest provisional block is being answered. Each answer up to its first 202 starts the pause again. */
    synchronized void answered(Hash provisional, boolean with202) {
        time(provisional);
        if (!accepted) {
            accepted = with202;
            pauseEndNanos = clock.getAsLong() + Timing.BRANCH_PAUSE;
        }
    }

    /** No post got through while the feed had no leader, so the pause starts again. */
    synchronized void leaderFound() {
        timed = null;
    }

    /** Whether more of the branch of that provisional block may be on its way. */
    synchronized boolean holdBranch(@Nullable Hash provisional) {
        if (provisional == null) {
            return false;
        }
        time(provisional);
        return clock.getAsLong() - pauseEndNanos < 0
                || open.stream().anyMatch(post -> post.beganNanos - pauseEndNanos < LATEST_START);
    }

    private void time(Hash provisional) {
        if (!provisional.equals(timed)) {
            timed = provisional;
            accepted = false;
            pauseEndNanos = clock.getAsLong() + Timing.BRANCH_PAUSE;
        }
    }
}
