package tipfleet.ingest.feed;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ForkOffer;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.message.PostNews;

/**
 * The posts that are under way at this feed, from their first byte until they are answered. Safe for any thread.
 *
 * <p>A post holds a provisional branch while its publisher may be waiting for it. If it then ends in any way that will be retried, that
 * is this feed's trouble. Nobody waits for a post whose client has left, or that has been overtaken: a post of the branch's newest block that began later
 * has got its 202, and this one brings nothing more.
 *
 * <pre>
 *   feed A   B2 . . . . . hangs . . . . .      overtaken, so B2 is the head 1.5 s after the 202
 *   feed B          B2 . . 202
 *
 *   feed A   B2 . . . . . . . . 202
 *   feed B          B2 . . hangs . . . . .     began later, so it holds the branch
 * </pre>
 */
final class Arrivals {
    /** A post that has not moved for this long is stuck, as on a hung disk. */
    private static final long STUCK = 5 * Timing.SECOND;

    /** Longer than a body may pause, or the archive may take over a block. */
    private static final long GIVEN_UP = 30 * Timing.SECOND;

    /** One post. */
    final class Arrival implements AutoCloseable {
        private final long beganNanos = clock.getAsLong();
        private final BooleanSupplier clientHasLeft;
        private volatile long movedNanos = beganNanos;
        private volatile boolean awaited = true;
        private volatile @Nullable ForkOffer offer;
        private volatile List<BlockHeader> line = List.of();
        private volatile @Nullable Function<Chain, @Nullable ForkOffer> lateOffer;
        private volatile boolean judged;

        /** A post that began later has got its 202, and this one has not moved since. */
        private volatile boolean passed;

        private Arrival(BooleanSupplier clientHasLeft) {
            this.clientHasLeft = clientHasLeft;
        }

        /** The post's body, whose every piece shows that the post is moving. */
        InputStream watch(InputStream body) {
            return new FilterInputStream(body) {
                @Override
                public int read(byte[] buffer, int offset, int length) throws IOException {
                    int count = super.read(buffer, offset, length);
                    moved();
                    return count;
                }
            };
        }

        void brings(List<BlockHeader> blocks) {
            line = blocks;
        }

        /** The leader hears of that fork if this post fails or hangs. */
        void offers(@Nullable ForkOffer fork) {
            offer = fork;
        }

        /** For a post that is no fork as far as the feed knows. */
        void mayOffer(Function<Chain, @Nullable ForkOffer> fork) {
            lateOffer = fork;
        }

        /** Whether an earlier post has yet to be judged, and so may be bringing this one's parent. */
        boolean followsAnother() {
            synchronized (Arrivals.this) {
                return open.subList(0, open.indexOf(this)).stream()
                        .anyMatch(earlier -> !earlier.judged && clock.getAsLong() - earlier.movedNanos < GIVEN_UP);
            }
        }

        void judged() {
            judged = true;
            moved();
        }

        /** It is about to get its 202. */
        void accepted(BlockInfo block, Chain chain) {
            synchronized (Arrivals.this) {
                if (clientHasLeft.getAsBoolean()) {
                    failed();
                } else if (chain.isOnProvisionalBranch(block)) {
                    pauseEndNanos = clock.getAsLong() + Timing.BRANCH_PAUSE;
                    // Whoever repeats an earlier block does not say that the branch has no more.
                    if (block.equals(chain.newestProvisional())) {
                        acceptedAgeNanos = clock.getAsLong() - beganNanos;
                    }
                }
            }
        }

        /** Its publisher will try again, so the silence meanwhile does not end a branch. */
        void failed() {
            synchronized (Arrivals.this) {
                if (awaited && !line.isEmpty()) {
                    line.forEach(block -> refusals.add(block, clock.getAsLong()));
                } else if (awaited && !clientHasLeft.getAsBoolean()) {
                    refusals.addUnread(clock.getAsLong());
                }
                refused |= awaited;
                awaited = false;
                rejected();
            }
        }

        /** It has failed while the feed did not know the head, so the next true head decides whether it offered a fork. */
        void judgeLater() {
            synchronized (Arrivals.this) {
                undecided = lateOffer != null && offer == null ? this : undecided;
            }
        }

        /** Whatever the reason, a fork that it offered has not been followed. */
        void rejected() {
            ForkOffer fork = offer;
            synchronized (Arrivals.this) {
                if (fork != null) {
                    forkWaits(fork, beganNanos);
                }
            }
        }

        @Override
        public void close() {
            synchronized (Arrivals.this) {
                open.remove(this);
            }
        }

        private void moved() {
            movedNanos = clock.getAsLong();
            passed = false;
            if (!clientHasLeft.getAsBoolean()) {
                awaited = true;
            }
        }

        private boolean isStuck() {
            return !judged && clock.getAsLong() - movedNanos >= STUCK;
        }

        /** Whether it may have been sent ahead, with more of the provisional branch. */
        private boolean mayBringMore(Chain chain) {
            List<BlockHeader> blocks = line;
            BlockInfo newest = chain.newestProvisional();
            if (blocks.isEmpty() || newest == null) {
                return !isStuck();
            }
            return blocks.stream().anyMatch(block -> RefusedBlocks.mayFollow(block, newest, chain));
        }
    }

    private record WaitingFork(ForkOffer offer, long sinceNanos) {}

    private final LongSupplier clock;
    private final List<Arrival> open = new ArrayList<>();

    private final RefusedBlocks refusals = new RefusedBlocks();
    private long pauseEndNanos;
    private boolean stopping;
    private int waitingProbes;

    // What the leader has yet to hear.
    private boolean refused;
    private @Nullable Long acceptedAgeNanos;
    private @Nullable WaitingFork waiting;

    private @Nullable Arrival undecided;
    private @Nullable WaitingFork told;
    private long toldNanos;

    Arrivals(LongSupplier clock) {
        this.clock = clock;
        pauseEndNanos = clock.getAsLong();
    }

    synchronized Arrival begin(BooleanSupplier clientHasLeft) {
        open.add(new Arrival(clientHasLeft));
        return open.getLast();
    }

    /** The feed is about to stop listening. */
    synchronized void stop() {
        stopping = true;
    }

    /** Returns a task for the threads that read requests. While one is overdue, a post may be waiting unread. */
    synchronized Runnable probe() {
        waitingProbes++;
        return () -> {
            synchronized (this) {
                waitingProbes--;
            }
        };
    }

    /** A post of the newest provisional block that began so long ago has got its 202, at any feed. */
    synchronized void overtake(long ageNanos, Chain chain) {
        for (Arrival post : open) {
            boolean isEarlier = clock.getAsLong() - post.beganNanos > ageNanos;
            post.passed |= isEarlier;
            if (post.clientHasLeft.getAsBoolean() || (isEarlier && !post.judged && !post.mayBringMore(chain))) {
                post.awaited = false;
            }
        }
    }

    /** A publisher has just asked for that fork, and the chain has not taken it. */
    synchronized void forkWaits(ForkOffer fork) {
        forkWaits(fork, clock.getAsLong());
    }

    /** The leader, last heard at that time, has gone. It may not have logged what it was told just before. */
    synchronized void leaderLost(long heardNanos) {
        if (told != null && heardNanos - toldNanos < Timing.SILENCE) {
            forkWaits(told.offer(), told.sinceNanos());
        }
        told = null;
    }

    /**
     * What has happened since the last call.
     *
     * @param reachesLeader false to keep a waiting fork for the next call too
     */
    synchronized PostNews news(
            Chain chain,
            long unheardNanos,
            @Nullable Long sentAt,
            boolean reachesLeader,
            List<Hash> unconfirmed,
            List<Hash> archived) {
        for (Arrival post : open) {
            ForkOffer fork = post.offer;
            if (post.passed && post.line.isEmpty() && post.isStuck()) {
                post.awaited = false;
            }
            if (post.clientHasLeft.getAsBoolean()) {
                post.failed();
            } else if (fork != null && post.isStuck()) {
                forkWaits(fork, post.beganNanos);
            }
        }
        if (undecided != null && reachesLeader && chain.rewind() == null) {
            undecided.offers(Objects.requireNonNull(undecided.lateOffer).apply(chain));
            undecided.rejected();
            undecided = null;
        }
        PostNews.Fork fork =
                waiting == null ? null : new PostNews.Fork(waiting.offer(), clock.getAsLong() - waiting.sinceNanos());
        PostNews news = new PostNews(
                acceptedAgeNanos,
                refused,
                unheardNanos,
                sentAt,
                fork,
                unconfirmed,
                refusals.aheadOf(chain, clock.getAsLong()),
                archived);
        acceptedAgeNanos = null;
        refused = false;
        if (reachesLeader && waiting != null) {
            told = waiting;
            toldNanos = clock.getAsLong();
            waiting = null;
        }
        return news;
    }

    /** Whether more of a provisional branch may be on its way, even of one that this feed has not heard of, or would not notice. */
    synchronized boolean holdBranch() {
        return stopping
                || waitingProbes > 0
                || clock.getAsLong() - pauseEndNanos < 0
                || open.stream().anyMatch(post -> post.awaited);
    }

    /** The newest counts, since the leader drops an offer from before the last word on the head. */
    private void forkWaits(ForkOffer fork, long sinceNanos) {
        if (waiting == null || sinceNanos - waiting.sinceNanos() >= 0) {
            waiting = new WaitingFork(fork, sinceNanos);
        }
    }
}
