package tipfleet.ingest.feed;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.ingest.publish.PostQuery;
import tipfleet.ingest.publish.Receipt;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.PostTerms;
import tipfleet.protocol.chain.RewindPermit;
import tipfleet.protocol.chain.Verdict;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.ApiException;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.blockfile.EncodedBlock;

/**
 * Takes the posts of branches that only a rewind can reach: those with {@code rewind=true}, and under an operator's permit any that
 * the chain could not attach. It keeps the last branch that was whole, so that a permit which comes later needs no further post. One
 * thread calls {@link #round}, and any may call the rest.
 */
final class Rewinds implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Rewinds.class);

    /** Less than the silence after which our own publishers ask another feed, which would do all the reading again. */
    private static final Duration SHORT_HOLD = Duration.ofMillis(400);

    private static final Duration LONG_HOLD = Duration.ofSeconds(5);
    private static final Duration REST = Duration.ofMillis(200);
    private static final Duration REST_AFTER_FAILURE = Duration.ofSeconds(1);

    /** A whole branch's end, and the permit under which it is tried. */
    private record Offer(
            BlockInfo end, PostTerms terms, @Nullable RewindPermit permit) {}

    private record Attempt(Offer offer, Future<?> outcome) {}

    private final Registrar registrar;
    private final ObjectStore archive;
    private final OldBlocks oldBlocks;
    private final Spool spool;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicReference<@Nullable Offer> offer = new AtomicReference<>();
    private volatile @Nullable Hash lastStaged;
    private @Nullable DeepBlocks blocks;
    private @Nullable Attempt attempt;

    Rewinds(Registrar registrar, ObjectStore archive, OldBlocks oldBlocks, Spool spool) {
        this.registrar = registrar;
        this.archive = archive;
        this.oldBlocks = oldBlocks;
        this.spool = spool;
    }

    /** Whether a block that has never been served may be of the branch that an operator expects. */
    boolean isExpected(BlockInfo block, Chain chain) {
        RewindPermit permit = chain.rewindPermit();
        try {
            return permit != null
                    && !chain.canAttach(block)
                    && (permit.to().equals(block.parent()) || blocksFor(chain).isArchived(block.parent()));
        } catch (IOException e) {
            throw archiveAway(e);
        }
    }

    /**
     * Stores a line of blocks that have never been served, and starts the rewind if it ends their branch. Returns the last one's status,
     * or throws the {@link ApiException} to answer with.
     */
    Receipt.Status accept(List<EncodedBlock> line, PostQuery query, Chain chain) throws InterruptedException {
        BlockInfo last = line.getLast().info();
        DeepBlocks deep = blocksFor(chain);
        PostTerms given = query.placement();
        if (given.after() != null && !given.after().equals(deep.head())) {
            throw PostRefusals.of(Verdict.HEAD_MOVED, last, chain);
        }
        offer.set(null);
        try {
            Parallel.forEach(
                    line,
                    line.size(),
                    file -> deep.store(file, (file.info().equals(last) ? given : given.forAncestors()).finality()));
        } catch (IOException e) {
            throw archiveAway(e);
        }
        if (!endsBranch(last, query, chain)) {
            lastStaged = given.staged() ? last.hash() : null;
            return Receipt.Status.STAGED;
        }
        long order = Objects.requireNonNullElse(given.afterOrder(), chain.headVersion());
        Offer whole = new Offer(last, given.onlyAfter(deep.head()).onlyAfterOrder(order), chain.rewindPermit());
        offer.set(whole);
        await(begin(deep, whole), query.rewind() ? SHORT_HOLD : LONG_HOLD);
        return Receipt.Status.ACCEPTED;
    }

    /** Returns how long to rest. */
    Duration round() throws InterruptedException {
        Offer last = offer.get();
        Chain chain = registrar.current();
        if (last == null || chain == null) {
            return REST;
        } else if (!chain.isHead(Objects.requireNonNull(last.terms().after()))) {
            offer.compareAndSet(last, null);
        } else if (chain.rewindPermit() != null && !chain.rewindPermit().equals(last.permit())) {
            Offer permitted =
                    new Offer(last.end(), last.terms().onlyAfterOrder(chain.headVersion()), chain.rewindPermit());
            try {
                await(begin(blocksFor(chain), permitted), LONG_HOLD);
            } catch (ApiException e) {
                LOG.warn("the rewind to block {} has not begun: {}", last.end(), e.getMessage());
                if (e.retryable() || e.code().equals("head_moved")) {
                    return REST_AFTER_FAILURE;
                }
            }
            offer.compareAndSet(last, permitted);
        }
        return REST;
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    /** No timer ends a burst of plain posts, since a publisher of so many blocks may well pause. */
    private boolean endsBranch(BlockInfo block, PostQuery query, Chain chain) {
        PostTerms terms = query.placement();
        if (terms.staged() || query.rewind() || terms.current()) {
            return !terms.staged();
        }
        return !chain.wasSpent(block.hash())
                && (!terms.mayWait()
                        || block.parent().equals(lastStaged)
                        || block.height() > chain.headBranch().getLast().height());
    }

    private synchronized DeepBlocks blocksFor(Chain chain) {
        if (blocks == null || !chain.isHead(blocks.head())) {
            blocks = new DeepBlocks(chain.headBranch().getLast().hash(), new ArchivedBlocks(archive), oldBlocks, spool);
        }
        return blocks;
    }

    /** A retry joins the attempt that its first post began. Any other post ends that attempt. */
    private synchronized Attempt begin(DeepBlocks deep, Offer whole) {
        if (attempt != null && attempt.offer().equals(whole)) {
            return attempt;
        } else if (attempt != null) {
            attempt.outcome().cancel(true);
        }
        attempt = new Attempt(whole, threads.submit(() -> {
            new RewindAttempt(registrar, archive, deep, whole.end(), whole.terms()).run();
            return whole;
        }));
        return attempt;
    }

    private void await(Attempt begun, Duration hold) throws InterruptedException {
        try {
            begun.outcome().get(hold.toNanos(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException | CancellationException e) {
            throw new ApiException(
                    503,
                    "checking_branch",
                    "the feed is reading both branches back from the archive; post this block again");
        } catch (ExecutionException e) {
            forget(begun);
            throw switch (e.getCause()) {
                case ApiException refusal -> refusal;
                case IOException failure -> archiveAway(failure);
                case null, default -> new IllegalStateException(e);
            };
        }
    }

    private synchronized void forget(Attempt failed) {
        attempt = failed.equals(attempt) ? null : attempt;
    }

    private static ApiException archiveAway(IOException cause) {
        return new ApiException(503, "archive_away", "a rewind needs the archive: " + cause.getMessage());
    }
}
