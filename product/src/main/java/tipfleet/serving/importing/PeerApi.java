package tipfleet.serving.importing;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.ApiCall;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.ApiException;
import tipfleet.runtime.net.ApiServer;
import tipfleet.runtime.os.Units;
import tipfleet.storage.search.HistoryUnavailableException;
import tipfleet.storage.search.QueryReads;
import tipfleet.storage.store.BlockStore;

/** The routes on a replica's internal port. */
public final class PeerApi {
    public static final int PAGE_ENTRIES = 512;

    private static final Duration LOOK_UP_TIME = Duration.ofSeconds(2);

    /** The answer of {@code /v1/stored}: a {@link BlockInfo}, and whether the block has settled off the final chain. */
    record Stored(BlockHeader header, long sizeBytes, Hash digest, boolean abandoned) {}

    private PeerApi() {}

    /**
     * Lets peers read the settled log, and ask about blocks.
     *
     * @param proved whether the store is known to be of the fleet's history
     */
    public static void addStoreRoutes(
            ApiServer server, BlockStore store, BooleanSupplier proved, BooleanSupplier caughtUp) {
        server.route("GET", "/v1/settled", call -> {
            requireProved(proved);
            requireSameGeneration(call, store);
            long from = call.parameter("from", Long::parseLong);
            if (from < 0) {
                throw ApiException.badRequest("from: expected 0 or more");
            }
            call.respondJson(200, store.settled(from, PAGE_ENTRIES));
        });
        server.route("GET", "/v1/files/*", call -> {
            if (!store.hasFile(call.segment(2, Hash::parse))) {
                throw new ApiException(404, "not_found", "this replica has no file of that block");
            }
            call.respondJson(200, true);
        });
        server.route("GET", "/v1/stored/*", call -> {
            requireProved(proved);
            requireSameGeneration(call, store);
            describe(call, store, caughtUp.getAsBoolean());
        });
    }

    public static void addDrillRoutes(ApiServer server, ImportStalls stalls) {
        server.route("POST", "/v1/drills/stall-imports", call -> {
            Duration duration = call.parameter("for", Units::duration);
            stalls.stallFor(duration);
            call.respondJson(200, Map.of("stalledMillis", duration.toMillis()));
        });
    }

    /** The client's side of {@code /v1/settled}. */
    static List<Settled> settled(ApiClient api, Peer peer, long from, int generation, Duration timeout)
            throws IOException, InterruptedException {
        return List.of(api.get(
                api.uri(peer.api(), "/v1/settled?from=" + from + "&generation=" + generation),
                Settled[].class,
                timeout));
    }

    /** The client's side of {@code /v1/stored}: whether the peer has settled that very block, with its content, on the final chain. */
    static boolean hasFinal(ApiClient api, Peer peer, Settled entry, Duration timeout)
            throws IOException, InterruptedException {
        BlockInfo block = entry.block();
        String path = "/v1/stored/" + block.hash() + "?settled=" + (entry.sequence() + 1);
        return says(api, peer, path, new Stored(block.header(), block.sizeBytes(), block.digest(), false), timeout);
    }

    /** The client's side of {@code /v1/files}. */
    static boolean hasFile(ApiClient api, Peer peer, BlockInfo block, Duration timeout)
            throws IOException, InterruptedException {
        return says(api, peer, "/v1/files/" + block.hash(), true, timeout);
    }

    private static boolean says(ApiClient api, Peer peer, String path, Object expected, Duration timeout)
            throws IOException, InterruptedException {
        try {
            return api.get(api.uri(peer.api(), path), expected.getClass(), timeout)
                    .equals(expected);
        } catch (ApiException e) {
            if (e.status() == 404) {
                return false;
            }
            throw e;
        }
    }

    /** After a rewind or a restore, the same numbers name other entries. */
    private static void requireSameGeneration(ApiCall call, BlockStore store) {
        if (call.parameter("generation") != null
                && call.parameter("generation", Integer::parseInt) != store.generation()) {
            throw new ApiException(503, "catching_up", "this replica's log is of generation " + store.generation());
        }
    }

    private static void requireProved(BooleanSupplier proved) {
        if (!proved.getAsBoolean()) {
            throw new ApiException(
                    503, "catching_up", "this replica has yet to compare its folder with the fleet's log");
        }
    }

    /**
     * Gives a block's entry in the settled log, even if its file is lost or evicted. An unsettled file says nothing, since
     * the fleet may have dropped its block. "Not found" covers at least the first {@code settled} entries.
     */
    private static void describe(ApiCall call, BlockStore store, boolean caughtUp) throws IOException {
        Hash hash = call.segment(2, Hash::parse);
        long needed = call.parameter("settled") == null ? 0 : call.parameter("settled", Long::parseLong);
        long from = call.parameter("from") == null ? Long.MAX_VALUE : call.parameter("from", Long::parseLong);
        boolean complete = caughtUp && store.settledCount() >= needed && store.lowestSealedHeight() <= from;
        Settled entry;
        try {
            entry = QueryReads.waiting(System.nanoTime() + LOOK_UP_TIME.toNanos(), () -> store.settled(hash));
        } catch (HistoryUnavailableException e) {
            throw new ApiException(503, "history_unavailable", "this replica cannot say: " + e.getMessage());
        }
        if (entry == null) {
            throw complete
                    ? new ApiException(404, "not_found", "no such block has settled")
                    : new ApiException(503, "catching_up", "this replica lacks part of the history");
        }
        BlockInfo block = entry.block();
        call.respondJson(200, new Stored(block.header(), block.sizeBytes(), block.digest(), entry.abandoned()));
    }
}
