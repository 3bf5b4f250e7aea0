package tipfleet.ingest.publish;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.PostTerms;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.message.PublisherReport;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.ApiException;
import tipfleet.storage.blockfile.BinaryBlock;
import tipfleet.storage.blockjson.BlockJson;

/**
 * Publishes blocks to a fleet, through any of its feeds. Safe for any thread.
 *
 * <p>Posting a block twice is harmless, so every call is retried while the feeds are away or busy. A call throws {@link
 * RefusedException} if no retry can help, and another {@link IOException} when its patience has run out.
 */
public final class FeedClient {
    public static final Duration DEFAULT_PATIENCE = Duration.ofSeconds(60);

    /** How long the feed holds a {@code ?wait=tip} request before it asks for a retry. */
    public static final Duration TIP_WAIT = Duration.ofSeconds(60);

    private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration POST_TIMEOUT = Duration.ofSeconds(10);
    private static final long SLOWEST_BYTES_PER_SECOND = 2_500_000;

    /**
     * After this much silence another feed is asked too. With the time for its bytes, a full-size block is posted again
     * after 1.1 s, which takes 0.5 s, and spreads in 0.7 s: under the 3 s that losing a feed may cost.
     */
    private static final Duration SILENCE = Duration.ofMillis(500);

    private static final long USUAL_BYTES_PER_MILLISECOND = 40_000;

    /** A feed hears of a new turn at its next heartbeat, and gives no view once it has heard nothing for 0.9 s. */
    private static final Duration TURN_PAUSE = Duration.ofMillis(100);

    private static final int MAX_TURNS = 50;

    private final ApiClient api;
    private final List<URI> urls;
    private final Failover feeds;

    public FeedClient(ApiClient api, URI feed) {
        this(api, feed, DEFAULT_PATIENCE);
    }

    public FeedClient(ApiClient api, URI feed, Duration patience) {
        this(api, List.of(feed), patience);
    }

    /** @param patience no feed is asked again later than this after a call began; with zero, each is asked at most once */
    public FeedClient(ApiClient api, List<URI> feeds, Duration patience) {
        this.api = api;
        urls = List.copyOf(feeds);
        this.feeds = new Failover(feeds, patience);
    }

    FeedClient withNoPatience() {
        return new FeedClient(api, urls, Duration.ZERO);
    }

    /** Returns once a feed has stored the block, and it is the head or was known before. */
    public Receipt publish(Block block) throws IOException, InterruptedException {
        return publish(block, PostTerms.HEAD);
    }

    public Receipt publish(Block block, PostTerms placement) throws IOException, InterruptedException {
        return publishBinary(BinaryBlock.toBytes(block), placement);
    }

    Receipt publishBinary(byte[] block, PostTerms placement) throws IOException, InterruptedException {
        return post(block, BinaryBlock.MEDIA_TYPE, new PostQuery(placement, false));
    }

    /**
     * Posts a line of blocks, parents first, so that the tip goes straight to the last. Returns the last one's receipt.
     *
     * @param last how to place the last block. Its {@code after} is the head that the whole branch replaces
     */
    public Receipt publishBranch(List<Block> branch, PostTerms last) throws IOException, InterruptedException {
        Optional<byte[]> packed = BranchBody.pack(branch);
        if (packed.isPresent()) {
            try {
                return publishPacked(packed.get(), last);
            } catch (RefusedException e) {
                if (!e.code().equals("too_many_staged") && !e.code().equals("too_large")) {
                    throw e;
                }
            }
        }
        BranchPoster poster = new BranchPoster(this, last);
        try (PostsAhead ahead = new PostsAhead(this)) {
            int end = branch.size() - 1;
            // A fleet with no head takes any parent, so a block that went ahead could begin its chain.
            int window = last.after() == null ? 0 : PostsAhead.MOST_IN_FLIGHT;
            for (int posted = 0, begun = 0; posted < end; posted++) {
                for (; begun < Math.min(branch.size(), posted + window); begun++) {
                    ahead.begin(branch.get(begun), begun < end ? last.forAncestors() : last);
                }
                Block block = branch.get(posted);
                poster.add(block.height(), placement -> ahead.publish(block, placement));
            }
            return poster.finish(placement -> ahead.publish(branch.getLast(), placement));
        }
    }

    Receipt publishPacked(byte[] branch, PostTerms last) throws IOException, InterruptedException {
        return post(branch, BranchBody.MEDIA_TYPE, new PostQuery(last, false));
    }

    /** Posts a block whose bytes the fleet has lost. It never moves the head. */
    public Receipt restore(Block block) throws IOException, InterruptedException {
        return publish(block, PostTerms.STAGED);
    }

    /** Returns once the block or a newer one is the tip. */
    public Receipt publishAndAwaitTip(Block block) throws IOException, InterruptedException {
        return post(BinaryBlock.toBytes(block), BinaryBlock.MEDIA_TYPE, new PostQuery(PostTerms.HEAD, true));
    }

    /** Posts a block's JSON text as it is. */
    public Receipt publishJson(byte[] json, boolean awaitTip) throws IOException, InterruptedException {
        return publishJson(json, new PostQuery(PostTerms.HEAD, awaitTip));
    }

    public Receipt publishJson(byte[] json, PostQuery query) throws IOException, InterruptedException {
        return post(json, "application/json", query);
    }

    /** Like {@link #publishJson}, but a block that is too large as JSON may still fit in the binary form. */
    Receipt publishInEitherForm(byte[] json, PostQuery query) throws IOException, InterruptedException {
        try {
            return publishJson(json, query);
        } catch (RefusedException e) {
            if (!e.code().equals("too_large")) {
                throw e;
            }
        }
        return post(BinaryBlock.toBytes(BlockJson.read(new ByteArrayInputStream(json))), BinaryBlock.MEDIA_TYPE, query);
    }

    public LedgerView ledger() throws IOException, InterruptedException {
        return get("/v1/ledger", LedgerView.class);
    }

    /** Returns once no rewind is under way. It fails if one makes no progress for {@link #TIP_WAIT}. */
    public void awaitRewind() throws IOException, InterruptedException {
        long movedNanos = System.nanoTime();
        for (LedgerView last = ledger(); last.rewinding(); ) {
            Thread.sleep(TURN_PAUSE);
            LedgerView next = ledger();
            movedNanos = next.equals(last) ? movedNanos : System.nanoTime();
            last = next;
            if (System.nanoTime() - movedNanos > TIP_WAIT.toNanos()) {
                throw new IOException(
                        "the rewind has made no progress for %d s. It needs nothing more from a publisher; see `tipfleet status`"
                                .formatted(TIP_WAIT.toSeconds()));
            }
        }
    }

    /** Those that a recent block was posted with. There are none if it is older, or the feed is of release 0.6.0. */
    public List<Account> postedAccounts(Hash block) throws IOException, InterruptedException {
        return feeds.call(
                feed -> {
                    try {
                        return Stream.of(api.get(
                                        feed.resolve("/v1/ledger/accounts/" + block),
                                        PostedAccount[].class,
                                        READ_TIMEOUT))
                                .map(PostedAccount::toAccount)
                                .toList();
                    } catch (ApiException e) {
                        if (e.status() == 404) {
                            return List.of();
                        }
                        throw e;
                    }
                },
                SILENCE);
    }

    /** The block of that height on the tip's branch. */
    public Optional<BlockHeader> blockAt(long height) throws IOException, InterruptedException {
        return header(Long.toString(height));
    }

    /** The first that was posted to the fleet, whatever has been imported below it. */
    public Optional<BlockHeader> firstBlock() throws IOException, InterruptedException {
        return header("first");
    }

    public Optional<String> chainId() throws IOException, InterruptedException {
        return Optional.ofNullable(
                get("/v1/ledger/chain", LedgerLookUp.ChainName.class).chainId());
    }

    private Optional<BlockHeader> header(String which) throws IOException, InterruptedException {
        return Optional.ofNullable(
                get("/v1/ledger/blocks/" + which, LedgerLookUp.Header.class).block());
    }

    private <T> T get(String path, Class<T> type) throws IOException, InterruptedException {
        return feeds.call(feed -> api.get(feed.resolve(path), type, READ_TIMEOUT), SILENCE);
    }

    /** Says whether the ledger has left that head. Once this returns, no copy of an earlier call's report can undo it. */
    public void reportHead(Hash head, boolean lost) throws IOException, InterruptedException {
        for (int turns = 1; ; turns++) {
            HeadReport report = new HeadReport(head, lost, ledger().turn());
            try {
                feeds.call(
                        feed -> api.post(feed.resolve("/v1/ledger/head"), report, HeadReport.class, POST_TIMEOUT),
                        SILENCE);
                return;
            } catch (RefusedException e) {
                if (!e.code().equals("turn_over") || turns == MAX_TURNS) {
                    throw e;
                }
                Thread.sleep(TURN_PAUSE);
            }
        }
    }

    /**
     * Says that this publisher runs, and why it cannot follow the ledger, if so. Call it at least every 5 s: the fleet raises {@code
     * publisher_stalled} on a reason, and when the reports stop.
     */
    public void reportStatus(String name, @Nullable String stalled) throws IOException, InterruptedException {
        report("/v1/ledger/publisher", new PublisherReport(name, stalled));
    }

    /** Says that a branch which is being staged is to be the head. Clients are warned if the tip has not followed it 30 s later. */
    public void reportFork(ForkReport fork) throws IOException, InterruptedException {
        report("/v1/ledger/fork", fork);
    }

    private void report(String path, Object report) throws IOException, InterruptedException {
        try {
            feeds.call(feed -> api.post(feed.resolve(path), report, report.getClass(), READ_TIMEOUT), SILENCE);
        } catch (RefusedException e) {
            // A feed of an older release has no such route.
            if (e.status() != 404) {
                throw e;
            }
        }
    }

    Receipt post(byte[] body, String mediaType, PostQuery query) throws IOException, InterruptedException {
        return post(body, mediaType, query, Precondition.NONE);
    }

    Receipt post(byte[] body, String mediaType, PostQuery query, Precondition wanted)
            throws IOException, InterruptedException {
        Duration timeout = POST_TIMEOUT
                .plusSeconds(body.length / SLOWEST_BYTES_PER_SECOND)
                .plus(query.awaitTip() ? TIP_WAIT : Duration.ZERO);
        return feeds.call(
                feed -> api.post(feed.resolve(query.path()), mediaType, body, Receipt.class, timeout),
                SILENCE.plusMillis(body.length / USUAL_BYTES_PER_MILLISECOND),
                wanted);
    }
}
