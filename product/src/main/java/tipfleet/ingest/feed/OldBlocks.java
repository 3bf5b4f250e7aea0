package tipfleet.ingest.feed;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tipfleet.ingest.publish.Receipt;
import tipfleet.protocol.Terms;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ImportedPast;
import tipfleet.protocol.chain.LogPage;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.ApiException;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.catalog.ArchivedLog;

/**
 * Looks in the part of the settled log that the coordinator has forgotten. The replicas and the archive each have that log,
 * and {@link SettledHashes} has its fingerprints. Each says "not found" only if it has all of that part. Whether the archive has
 * a block's file proves nothing: after an outage or an upgrade it lacks many.
 */
final class OldBlocks implements AutoCloseable {
    private static final Duration REPLICA_TIMEOUT = Duration.ofSeconds(2);

    /** Half of the time that a publisher gives a post. */
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** The fingerprints must all be read, and the archive needs a few reads for each run. So a replica gets this long first. */
    private static final Duration REPLICAS_FIRST = Duration.ofMillis(100);

    /** An entry of the settled log. An abandoned block was served once, and is not on the final chain. */
    record Stored(
            BlockHeader header,
            long sizeBytes,
            Hash digest,
            @Nullable Boolean abandoned) {
        static Stored of(BlockInfo block, boolean abandoned) {
            return new Stored(block.header(), block.sizeBytes(), block.digest(), abandoned);
        }

        BlockInfo info() {
            return new BlockInfo(header, sizeBytes, digest);
        }

        Receipt.Status fate() {
            return Boolean.TRUE.equals(abandoned) ? Receipt.Status.ABANDONED : Receipt.Status.TIP;
        }
    }

    /**
     * A look-up that is under way.
     *
     * @param settledCount how much of the settled log it covers, together with the chain that it was started for
     */
    record LookUp(long settledCount, Future<Optional<Stored>> answer) {
        /** Throws the 503 to answer with if nobody can say. */
        Optional<Stored> await() throws InterruptedException {
            try {
                return answer.get();
            } catch (ExecutionException e) {
                throw new ApiException(
                        503,
                        "replicas_away",
                        "neither a replica nor the archive can say whether the hash is new (" + e.getCause()
                                + "); retry");
            }
        }
    }

    private final ApiClient api;
    private final ObjectStore archive;
    private final SettledHashes hashes;
    private final Supplier<List<Peer>> replicas;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    OldBlocks(ApiClient api, ObjectStore archive, SettledHashes hashes, Supplier<List<Peer>> replicas) {
        this.api = api;
        this.archive = archive;
        this.hashes = hashes;
        this.replicas = replicas;
    }

    /** Looks for a hash that the chain does not know. The first answer counts, so a paused replica costs nothing. */
    LookUp lookUp(Hash block, Chain chain) {
        long forgotten = LogPage.firstRemembered(chain);
        ImportedPast past = chain.past();
        if (forgotten == 0 && past == null) {
            return new LookUp(chain.settledCount(), CompletableFuture.completedFuture(Optional.empty()));
        }
        String path = "/v1/stored/" + block + "?settled=" + forgotten + "&generation="
                + Terms.generation(chain.version()) + (past == null ? "" : "&from=" + past.firstHeight());
        List<Callable<Optional<Stored>>> questions = new ArrayList<>();
        for (Peer replica : replicas.get()) {
            // Cancelling the slower questions would close their connections, and each would need a new TLS handshake.
            questions.add(threads.submit(() -> ask(replica, path))::get);
        }
        questions.add(() -> askIndexAndArchive(block, chain));
        return new LookUp(
                chain.settledCount(),
                threads.submit(() -> threads.invokeAny(questions, TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)));
    }

    /** Whether that block is below the fleet's first block. Throws the 503 to answer with if nobody can say. */
    boolean isBelowFirstBlock(BlockInfo block, Chain chain) throws InterruptedException {
        long height = block.height();
        Chain.Root root = chain.root();
        if (chain.past() != null) {
            return height < chain.past().firstHeight();
        } else if (root == null
                || height > root.height()
                || chain.recentSettled().stream()
                        .anyMatch(entry -> entry.block().height() <= height)) {
            return false;
        } else if (LogPage.firstRemembered(chain) == 0) {
            return true;
        } else if (lookUp(block.parent(), chain).await().isPresent()) {
            return false;
        }
        try {
            return height < ownFirstHeight(archive, chain);
        } catch (IOException e) {
            throw new ApiException(
                    503, "archive_away", "the archive cannot say where history begins (" + e.getMessage() + "); retry");
        }
    }

    /** That of the first block that was posted to a fleet with a head. */
    static long ownFirstHeight(ObjectStore archive, Chain chain) throws IOException {
        if (chain.past() != null) {
            return chain.past().ownFirstHeight();
        } else if (chain.settledCount() == 0) {
            return chain.headBranch().getFirst().height();
        }
        BlockHeader sealed = LogPage.firstRemembered(chain) == 0
                ? null
                : new ArchivedCatalogs(archive, chain).read().first();
        return sealed != null
                ? sealed.height()
                : new ArchivedLog(archive, chain).from(0).getFirst().block().height();
    }

    @Override
    public void close() {
        threads.shutdownNow();
        api.close();
    }

    private Optional<Stored> ask(Peer replica, String path) throws IOException, InterruptedException {
        try {
            return Optional.of(api.get(api.uri(replica.api(), path), Stored.class, REPLICA_TIMEOUT));
        } catch (ApiException e) {
            if (e.status() == 404) {
                return Optional.empty();
            }
            throw e;
        }
    }

    private Optional<Stored> askIndexAndArchive(Hash hash, Chain chain) throws IOException, InterruptedException {
        Thread.sleep(REPLICAS_FIRST);
        if (hashes.rulesOut(hash, chain)) {
            return Optional.empty();
        }
        return Optional.ofNullable(new ArchivedLog(archive, chain).find(hash))
                .map(entry -> Stored.of(entry.block(), entry.abandoned()));
    }
}
