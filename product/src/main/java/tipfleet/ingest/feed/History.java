package tipfleet.ingest.feed;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.ApiException;

/** Asks replicas about blocks that are too old for the coordinator to remember, so that the feed needs no index. */
final class History implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final ApiClient api;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    History(ApiClient api) {
        this.api = api;
    }

    /**
     * Asks all at once and takes the first answer, so a paused replica costs nothing. A replica says "not found" only
     * if it has all of history.
     */
    Optional<BlockInfo> find(Hash block, List<Peer> replicas) throws InterruptedException {
        if (replicas.isEmpty()) {
            throw unavailable("none is live");
        }
        List<Callable<Optional<BlockInfo>>> questions = replicas.stream()
                .<Callable<Optional<BlockInfo>>>map(replica -> () -> ask(replica, block))
                .toList();
        try {
            // Cancelling the slower questions would close their connections, and each would need a new TLS handshake.
            return threads.invokeAny(questions.stream().map(this::uncancellable).toList());
        } catch (ExecutionException e) {
            throw unavailable(String.valueOf(e.getCause()));
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
        api.close();
    }

    private <T> Callable<T> uncancellable(Callable<T> question) {
        return threads.submit(question)::get;
    }

    private Optional<BlockInfo> ask(Peer replica, Hash block) throws IOException, InterruptedException {
        try {
            return Optional.of(api.get(api.uri(replica.api(), "/v1/stored/" + block), BlockInfo.class, TIMEOUT));
        } catch (ApiException e) {
            if (e.status() == 404) {
                return Optional.empty();
            }
            throw e;
        }
    }

    private static ApiException unavailable(String cause) {
        return new ApiException(
                503, "replicas_away", "no replica can say whether this hash was used before (" + cause + "); retry");
    }
}
