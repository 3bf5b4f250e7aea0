package tipfleet.lab.synthetic;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.ingest.publish.PostsAhead;
import tipfleet.ingest.publish.RefusedException;
import tipfleet.protocol.chain.PostTerms;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.SetupException;

/**
 * Posts a synthetic ledger to a feed in real time, on a thread of its own. It carries on after the newest block that
 * the fleet knows, and outlasts any outage. It posts each fork as a whole branch. It posts again any block that the fleet
 * loses.
 */
public final class Publisher implements AutoCloseable {
    public static final long ENDLESS = Long.MAX_VALUE;

    private static final Logger LOG = LoggerFactory.getLogger(Publisher.class);
    private static final Duration POLL = Duration.ofMillis(250);

    /** Called on the publisher's thread, for each new block. One that cannot be staged is offered again as the head. */
    public interface Listener {
        default void offering(SyntheticBlock block) {}

        /**
         * The feed has answered 202.
         *
         * @param posting how long that took, retries included
         * @param stored how long ago the block got its first durable copy
         */
        default void accepted(SyntheticBlock block, Duration posting, Duration stored) {}

        /** A deep fork is about to be posted. Returns what to run once the fleet serves it. */
        default Runnable rewinding() {
            return () -> {};
        }
    }

    private final LedgerSettings settings;
    private final Destination feed;

    /** How many blocks to publish, given how many the fleet has. */
    private final LongUnaryOperator blockLimit;

    private final Listener listener;
    private final KeptBlocks kept;
    private final CompletableFuture<Void> finished = new CompletableFuture<>();
    private final Thread thread = Thread.ofPlatform().name("publisher").daemon().unstarted(this::run);
    private volatile boolean paused;
    private long polledNanos = System.nanoTime();
    private long blocksLeft;
    private boolean feedAway;

    private Publisher(LedgerSettings settings, Destination feed, LongUnaryOperator blockLimit, Listener listener) {
        this.settings = settings;
        this.feed = feed;
        this.blockLimit = blockLimit;
        this.listener = listener;
        kept = new KeptBlocks();
    }

    /** Starts publishing up to {@code blockLimit} new blocks. */
    public static Publisher start(LedgerSettings settings, Destination feed, long blockLimit, Listener listener) {
        return new Publisher(settings, feed, _ -> blockLimit, listener).started();
    }

    /** Starts publishing until the ledger has that many blocks, counting those that the fleet has already. */
    public static Publisher startUpTo(LedgerSettings settings, Destination feed, long totalBlocks, Listener listener) {
        return new Publisher(settings, feed, published -> totalBlocks - published, listener).started();
    }

    /**
     * Completes when the last block is the tip, or on closing. Fails with a {@link SetupException} if the fleet
     * holds another ledger or refuses a block for good.
     */
    public CompletableFuture<Void> finished() {
        return finished;
    }

    /** Waits for {@link #finished}, and throws what it failed with. */
    public void await() throws InterruptedException {
        try {
            finished.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e.getCause());
        }
    }

    /** While paused it begins no posting, new or repeated: to the fleet, the ledger is unreachable. */
    public void setPaused(boolean paused) {
        this.paused = paused;
    }

    @Override
    public void close() {
        thread.interrupt();
        finished.exceptionally(failure -> null).join();
    }

    private Publisher started() {
        thread.start();
        return this;
    }

    private void run() {
        try {
            publishAll(resume());
            finished.complete(null);
        } catch (InterruptedException e) {
            finished.complete(null);
        } catch (RuntimeException | Error e) {
            finished.completeExceptionally(e);
        }
    }

    private SyntheticLedger resume() throws InterruptedException {
        while (true) {
            try {
                return resumeAfter(feed.progress());
            } catch (IOException e) {
                awaitFeed(e);
            }
        }
    }

    private SyntheticLedger resumeAfter(Destination.Progress progress) throws InterruptedException {
        int published = progress.head().map(this::sequenceOf).orElse(-1) + 1;
        blocksLeft = blockLimit.applyAsLong(published);
        if (published > 0) {
            LOG.info("Regenerating the {} blocks that the fleet already has", published);
        }
        kept.noteTip(progress.tip());
        var ledger = new SyntheticLedger(
                progress.head().map(head -> nameOf(head).settings()).orElse(settings));
        for (int i = 0; i < published; i++) {
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
            SyntheticBlock block = ledger.next();
            kept.add(i == published - 1 ? block.asHead() : block);
        }
        return ledger;
    }

    private int sequenceOf(BlockHeader head) {
        return nameOf(head).sequence();
    }

    /** The fleet decides how long the ledger's past is, since only an archive can give it one. */
    private SyntheticName nameOf(BlockHeader head) {
        SyntheticName name = SyntheticName.of(head.hash())
                .orElseThrow(() -> new SetupException(
                        "the fleet's newest block, " + head + ", is not synthetic; publish to a new fleet"));
        if (!name.settings().withPastBlocks(settings.pastBlocks()).equals(settings)) {
            throw new SetupException("the fleet holds another synthetic ledger (%s) than this one (%s); %s"
                    .formatted(name.settings(), settings, "give its settings, or publish to a new fleet"));
        }
        return name;
    }

    private void publishAll(SyntheticLedger ledger) throws InterruptedException {
        long dueNanos = System.nanoTime();
        while (blocksLeft > 0) {
            // A ledger has a fork's blocks all at once, so making them must not count as the fleet's lag.
            List<SyntheticBlock> branch = nextBranch(ledger);
            Queue<Block> spelledOut =
                    branch.stream().map(SyntheticBlock::toBlock).collect(Collectors.toCollection(ArrayDeque::new));
            // Time lost to an outage is not made up, or the fleet would get a flood just as it recovers.
            long earliestNanos = System.nanoTime() - settings.interval().toNanos();
            dueNanos = Math.max(dueNanos + branch.getFirst().delay().toNanos(), earliestNanos);
            if (branch.size() > Branches.MAX_DIG) {
                postDeep(branch, List.copyOf(spelledOut));
            } else {
                postBranch(branch, spelledOut, dueNanos);
            }
        }
        while (!kept.headIsTip()) {
            tendUntil(System.nanoTime() + POLL.toNanos());
        }
    }

    private record Offer(SyntheticBlock block, Block spelledOut, long startNanos) {}

    private void postBranch(List<SyntheticBlock> branch, Queue<Block> spelledOut, long dueNanos)
            throws InterruptedException {
        Queue<Offer> offered = new ArrayDeque<>();
        for (Iterator<SyntheticBlock> rest = branch.iterator(); rest.hasNext() || !offered.isEmpty(); ) {
            tendUntil(dueNanos);
            while (rest.hasNext() && offered.size() < PostsAhead.MOST_IN_FLIGHT) {
                SyntheticBlock block = rest.next();
                listener.offering(block);
                Offer offer = new Offer(block, spelledOut.remove(), System.nanoTime());
                offered.add(offer);
                if (branch.size() > 1 && kept.head() != null) {
                    feed.expect(offer.spelledOut(), termsOf(block));
                }
            }
            Offer next = offered.remove();
            kept.add(post(next.block(), next.spelledOut(), next.startNanos()));
        }
    }

    /** Until the branch is served, a coordinator on old disks may forget the rewind. */
    private void postDeep(List<SyntheticBlock> branch, List<Block> spelledOut) throws InterruptedException {
        do {
            tendUntil(System.nanoTime() + POLL.toNanos());
        } while (!kept.headIsTip());
        long startNanos = System.nanoTime();
        Runnable rewound = listener.rewinding();
        branch.forEach(listener::offering);
        while (!crossTo(spelledOut)) {
            Thread.sleep(POLL);
        }
        Duration took = Duration.ofNanos(System.nanoTime() - startNanos);
        LOG.info("The fleet has followed a fork of {} blocks in {} ms", branch.size() - 1, took.toMillis());
        for (SyntheticBlock block : branch) {
            listener.accepted(block, took, took);
            kept.add(block);
        }
        rewound.run();
    }

    private boolean crossTo(List<Block> branch) throws InterruptedException {
        Optional<BlockHeader> end = Optional.of(branch.getLast().header());
        try {
            Destination.Progress progress = feed.progress();
            if (!progress.head().equals(end)) {
                feed.postDeep(branch);
            }
            return progress.tip().equals(end);
        } catch (IOException e) {
            awaitFeed(e);
            return false;
        }
    }

    private PostTerms termsOf(SyntheticBlock block) {
        return block.staged() ? PostTerms.STAGED : PostTerms.HEAD.onlyAfter(kept.head());
    }

    /** The blocks up to the next head. The last that is to be published is one in any case. */
    private List<SyntheticBlock> nextBranch(SyntheticLedger ledger) {
        List<SyntheticBlock> branch = new ArrayList<>();
        do {
            branch.add(--blocksLeft == 0 ? ledger.next().asHead() : ledger.next());
        } while (branch.getLast().staged());
        return branch;
    }

    /** Watches the feed until the given time, and for as long as publishing is paused. */
    private void tendUntil(long deadlineNanos) throws InterruptedException {
        do {
            if (!paused && System.nanoTime() - polledNanos >= POLL.toNanos()) {
                repostMissing();
                polledNanos = System.nanoTime();
            }
            long leftNanos = paused ? POLL.toNanos() : deadlineNanos - System.nanoTime();
            TimeUnit.NANOSECONDS.sleep(Math.min(leftNanos, POLL.toNanos()));
        } while (paused || System.nanoTime() < deadlineNanos);
    }

    private void repostMissing() throws InterruptedException {
        try {
            Destination.Progress progress = feed.progress();
            kept.noteTip(progress.tip());
            for (SyntheticBlock block : kept.findOrRemake(progress.missing())) {
                if (!paused) {
                    LOG.info("The fleet has lost block {}; posting it again", block.header());
                    feed.post(block.toBlock(), PostTerms.STAGED);
                }
            }
            repostForgotten(progress);
        } catch (IOException e) {
            awaitFeed(e);
        }
    }

    /** Coordinators that came back on old disks know only the blocks up to their last tip. */
    private void repostForgotten(Destination.Progress progress) throws IOException, InterruptedException {
        Hash head = progress.head().map(BlockHeader::hash).orElse(null);
        if (!Objects.equals(head, kept.head())) {
            for (SyntheticBlock block :
                    kept.from(progress.head().map(this::sequenceOf).orElse(-1) + 1)) {
                if (!paused) {
                    feed.post(block.toBlock(), block.staged() ? PostTerms.STAGED : PostTerms.HEAD);
                }
            }
        }
    }

    /** Returns the block as it was placed. */
    private SyntheticBlock post(SyntheticBlock block, Block spelledOut, long startNanos) throws InterruptedException {
        while (true) {
            try {
                Duration stored = feed.post(spelledOut, termsOf(block));
                feedAway = false;
                Duration posting = Duration.ofNanos(System.nanoTime() - startNanos);
                // The feed may have had the file from an earlier publisher.
                listener.accepted(block, posting, stored.compareTo(posting) < 0 ? stored : posting);
                return block;
            } catch (IOException e) {
                if (e instanceof RefusedException refusal && refusal.code().equals("too_many_staged")) {
                    listener.offering(block.asHead());
                    return post(block.asHead(), spelledOut, System.nanoTime());
                }
                awaitFeed(e);
                tendUntil(System.nanoTime());
            }
        }
    }

    private void awaitFeed(IOException cause) throws InterruptedException {
        if (!feedAway && !Thread.currentThread().isInterrupted()) {
            LOG.warn("The feed takes no blocks now; will keep trying: {}", cause.getMessage());
        }
        feedAway = true;
        Thread.sleep(POLL);
    }
}
