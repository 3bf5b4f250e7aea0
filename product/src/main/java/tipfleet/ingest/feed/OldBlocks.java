package tipfleet.ingest.feed;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.ingest.publish.Receipt;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.LogPage;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.ApiException;
import tipfleet.storage.archive.ArchivedBlocks;

/** Asks the archive and the replicas about blocks that the coordinator has forgotten, so that the feed needs no index. */
final class OldBlocks implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(OldBlocks.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** The archive may lack a block that is still being uploaded, so its word waits this long for a replica's. */
    private static final Duration REPLICAS_FIRST = Duration.ofMillis(100);

    /** An entry of a replica's settled log. An abandoned block was served once, and is not on the final chain. */
    record Stored(
            BlockHeader header,
            long sizeBytes,
            Hash digest,
            @Nullable Boolean abandoned) {
        BlockInfo info() {
            return new BlockInfo(header, sizeBytes, digest);
        }

        Receipt.Status fate() {
            return Boolean.TRUE.equals(abandoned) ? Receipt.Status.ABANDONED : Receipt.Status.TIP;
        }
    }

    /**
     * A question about a hash, which is under way.
     *
     * @param settledCount how much of the settled log it covers, together with the chain that it was asked for
     * @param answer empty if nobody could say
     */
    record EarlierUses(long settledCount, CompletableFuture<Optional<List<Hash>>> answer) {
        /** Waits for the digests of the files that have had the hash. */
        List<Hash> digests() {
            return answer.join()
                    .orElseThrow(() -> new ApiException(
                            503,
                            "replicas_away",
                            "neither the archive nor a replica can say whether the hash is new; retry"));
        }
    }

    private final ApiClient api;
    private final ArchivedBlocks archive;
    private final Supplier<List<Peer>> replicas;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    OldBlocks(ApiClient api, ArchivedBlocks archive, Supplier<List<Peer>> replicas) {
        this.api = api;
        this.archive = archive;
        this.replicas = replicas;
    }

    /** Asks the archive and the replicas at once about a hash that the chain does not know. */
    EarlierUses earlierUses(Hash block, Chain chain) {
        if (LogPage.firstRemembered(chain) == 0) {
            return new EarlierUses(chain.settledCount(), CompletableFuture.completedFuture(Optional.of(List.of())));
        }
        CompletableFuture<Optional<List<Hash>>> settled =
                answerOf(() -> find(block, chain).map(Stored::digest).stream().toList());
        CompletableFuture<Optional<List<Hash>>> archived = answerOf(() -> archive.versions(block, TIMEOUT).stream()
                .map(ArchivedBlocks.Version::digest)
                .toList());
        return new EarlierUses(
                chain.settledCount(),
                settled.copy()
                        .completeOnTimeout(Optional.empty(), REPLICAS_FIRST.toNanos(), TimeUnit.NANOSECONDS)
                        .thenCompose(early -> early.isPresent() ? settled : either(settled, archived)));
    }

    /**
     * Looks among the settled entries that the chain has forgotten. It asks several replicas at once and takes the first
     * answer, so a paused one costs nothing. A replica says "not found" only if it has all of those entries.
     */
    Optional<Stored> find(Hash block, Chain chain) throws InterruptedException {
        long forgotten = LogPage.firstRemembered(chain);
        if (forgotten == 0) {
            return Optional.empty();
        }
        List<Callable<Optional<Stored>>> questions = replicas.get().stream()
                .<Callable<Optional<Stored>>>map(
                        replica -> () -> ask(replica, "/v1/stored/" + block + "?settled=" + forgotten))
                .toList();
        if (questions.isEmpty()) {
            throw unavailable("none is live");
        }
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

    private <T> CompletableFuture<Optional<T>> answerOf(Callable<T> question) {
        return CompletableFuture.supplyAsync(
                        () -> {
                            try {
                                return Optional.of(question.call());
                            } catch (Exception e) {
                                LOG.debug("no word of a hash: {}", e.toString());
                                return Optional.<T>empty();
                            }
                        },
                        threads)
                .completeOnTimeout(Optional.empty(), TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** The first answer, or nothing if neither gives one. */
    private static <T> CompletableFuture<Optional<T>> either(
            CompletableFuture<Optional<T>> one, CompletableFuture<Optional<T>> other) {
        CompletableFuture<Optional<T>> oneFirst = one.thenCompose(answer -> answer.isPresent() ? one : other);
        CompletableFuture<Optional<T>> otherFirst = other.thenCompose(answer -> answer.isPresent() ? other : one);
        return oneFirst.applyToEither(otherFirst, answer -> answer);
    }

    private <T> Callable<T> uncancellable(Callable<T> question) {
        return threads.submit(question)::get;
    }

    private Optional<Stored> ask(Peer replica, String path) throws IOException, InterruptedException {
        try {
            return Optional.of(api.get(api.uri(replica.api(), path), Stored.class, TIMEOUT));
        } catch (ApiException e) {
            if (e.status() == 404) {
                return Optional.empty();
            }
            throw e;
        }
    }

    private static ApiException unavailable(String cause) {
        return new ApiException(
                503, "replicas_away", "no replica can say whether the block has settled (" + cause + "); retry");
    }
}
