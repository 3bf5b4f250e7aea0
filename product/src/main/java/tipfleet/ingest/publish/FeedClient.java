package tipfleet.ingest.publish;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.time.Duration;
import tipfleet.protocol.ledger.Block;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.ApiException;
import tipfleet.storage.blockfile.BinaryBlock;

/**
 * Publishes blocks to a feed. Safe for any thread.
 *
 * <p>Posting a block twice is harmless, so every call is retried while the feed is away or busy. A call throws {@link
 * RefusedException} if no retry can help, and another {@link IOException} when its patience has run out.
 */
public final class FeedClient {
    public static final Duration DEFAULT_PATIENCE = Duration.ofSeconds(60);

    /** How long the feed holds a {@code ?wait=tip} request before it asks for a retry. */
    public static final Duration TIP_WAIT = Duration.ofSeconds(60);

    private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration POST_TIMEOUT = Duration.ofSeconds(10);
    private static final long SLOWEST_BYTES_PER_SECOND = 2_500_000;
    private static final long FIRST_PAUSE_MILLIS = 50;
    private static final long LONGEST_PAUSE_MILLIS = 1000;

    private final ApiClient api;
    private final URI feed;
    private final Duration patience;

    public FeedClient(ApiClient api, URI feed) {
        this(api, feed, DEFAULT_PATIENCE);
    }

    /** @param patience no new attempt begins later than this after the first; zero means one attempt */
    public FeedClient(ApiClient api, URI feed, Duration patience) {
        this.api = api;
        this.feed = feed;
        this.patience = patience;
    }

    /** Returns once the feed has stored and registered the block. */
    public Receipt publish(Block block) throws IOException, InterruptedException {
        return post(BinaryBlock.toBytes(block), BinaryBlock.MEDIA_TYPE, false);
    }

    /** Returns once the block or a newer one is the tip. */
    public Receipt publishAndAwaitTip(Block block) throws IOException, InterruptedException {
        return post(BinaryBlock.toBytes(block), BinaryBlock.MEDIA_TYPE, true);
    }

    /** Posts a block's JSON text as it is. */
    public Receipt publishJson(byte[] json, boolean awaitTip) throws IOException, InterruptedException {
        return post(json, "application/json", awaitTip);
    }

    public LedgerView ledger() throws IOException, InterruptedException {
        return call(HttpRequest.newBuilder(feed.resolve("/v1/ledger")), LedgerView.class, READ_TIMEOUT);
    }

    private Receipt post(byte[] body, String mediaType, boolean awaitTip) throws IOException, InterruptedException {
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        feed.resolve(awaitTip ? "/v1/blocks?wait=tip" : "/v1/blocks"))
                .header("Content-Type", mediaType)
                .POST(HttpRequest.BodyPublishers.ofByteArray(body));
        Duration timeout = POST_TIMEOUT.plusSeconds(body.length / SLOWEST_BYTES_PER_SECOND);
        return call(request, Receipt.class, awaitTip ? timeout.plus(TIP_WAIT) : timeout);
    }

    private <T> T call(HttpRequest.Builder request, Class<T> type, Duration timeout)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        for (long pauseMillis = FIRST_PAUSE_MILLIS; ; pauseMillis = Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS)) {
            IOException failure;
            try {
                return api.send(request, type, timeout);
            } catch (ApiException e) {
                if (!e.retryable()) {
                    throw new RefusedException(e);
                }
                failure = new IOException("the feed cannot do this now (" + e.code() + "): " + e.getMessage(), e);
            } catch (IOException e) {
                failure = e;
            }
            if (Duration.ofNanos(System.nanoTime() - startNanos)
                            .plusMillis(pauseMillis)
                            .compareTo(patience)
                    > 0) {
                throw failure;
            }
            Thread.sleep(pauseMillis);
        }
    }
}
