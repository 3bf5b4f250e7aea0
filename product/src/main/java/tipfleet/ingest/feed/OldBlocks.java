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
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.ApiException;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.archive.ArchivedBlocks;

/** Asks the archive and the replicas about blocks that the coordinator has forgotten, so that the feed needs no index. */
final class OldBlocks implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** The longest that a new block waits for word of its hash. A full-size one is being encoded meanwhile. */
    private static final Duration CHECK_TIME = Duration.ofMillis(250);

    /** After the archive has been late, replicas are asked in its place for this long. */
    private static final Duration ARCHIVE_REST = Duration.ofSeconds(10);

    /** A replica's answer. An abandoned block was served once, and is not on the final chain. */
    record Stored(
            BlockHeader header,
            long sizeBytes,
            Hash digest,
            @Nullable Boolean abandoned) {
        BlockInfo info() {
            return new BlockInfo(header, sizeBytes, digest);
        }
    }

    private final ApiClient api;
    private final ArchivedBlocks archive;
    private final Supplier<List<Peer>> replicas;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private volatile long askArchiveFromNanos = System.nanoTime();

    OldBlocks(ApiClient api, ArchivedBlocks archive, Supplier<List<Peer>> replicas) {
        this.api = api;
        this.archive = archive;
        this.replicas = replicas;
    }

    /**
     * The digests of the files that have had a new block's hash. This only guards against a publisher's mistake, which
     * is not worth stopping the ledger for: if nobody answers in time, the result is empty. It never fails.
     */
    CompletableFuture<List<Hash>> earlierUses(Hash block) {
        return CompletableFuture.supplyAsync(() -> digests(block), threads)
                .completeOnTimeout(List.of(), CHECK_TIME.toNanos(), TimeUnit.NANOSECONDS);
    }

    /**
     * Asks several replicas at once and takes the first answer, so a paused one costs nothing. A replica says "not
     * found" only if it knows all of history.
     */
    Optional<Stored> find(Hash block) throws InterruptedException {
        List<Callable<Optional<Stored>>> questions = replicas.get().stream()
                .<Callable<Optional<Stored>>>map(replica -> () -> ask(replica, block))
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

    private List<Hash> digests(Hash block) {
        if (System.nanoTime() - askArchiveFromNanos >= 0) {
            try {
                return archive.versions(block, CHECK_TIME).stream()
                        .map(ArchivedBlocks.Version::digest)
                        .toList();
            } catch (ArchiveAwayException e) {
                askArchiveFromNanos = System.nanoTime() + ARCHIVE_REST.toNanos();
            }
        }
        try {
            return find(block).map(Stored::digest).stream().toList();
        } catch (ApiException | InterruptedException e) {
            return List.of();
        }
    }

    private <T> Callable<T> uncancellable(Callable<T> question) {
        return threads.submit(question)::get;
    }

    private Optional<Stored> ask(Peer replica, Hash block) throws IOException, InterruptedException {
        try {
            return Optional.of(api.get(api.uri(replica.api(), "/v1/stored/" + block), Stored.class, TIMEOUT));
        } catch (ApiException e) {
            if (e.status() == 404) {
                return Optional.empty();
            }
            throw e;
        }
    }

    private static ApiException unavailable(String cause) {
        return new ApiException(
                503,
                "replicas_away",
                "the block is below the final height, and no replica can say whether it is known (" + cause
                        + "); retry");
    }
}
