package tipfleet.serving.replica;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.ApiCall;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.ApiException;
import tipfleet.runtime.net.ApiServer;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.os.Units;
import tipfleet.storage.store.BlockStore;
import tipfleet.storage.store.DamagedDataException;

/** The routes on a replica's internal port. */
final class PeerApi {
    static final int PAGE_ENTRIES = 512;

    private static final Logger LOG = LoggerFactory.getLogger(PeerApi.class);
    private static final Hash NO_BLOCK = new Hash(0, 0, 0, 0);
    private static final Duration REHEARSAL_TIMEOUT = Duration.ofSeconds(10);

    private PeerApi() {}

    static void addStoreRoutes(ApiServer server, BlockStore store, BooleanSupplier caughtUp) {
        server.route("GET", "/v1/settled", call -> {
            long from = call.parameter("from", Long::parseLong);
            if (from < 0) {
                throw ApiException.badRequest("from: expected 0 or more");
            }
            call.respondJson(200, store.settled(from, PAGE_ENTRIES));
        });
        server.route("GET", "/v1/stored/*", call -> describe(call, store, caughtUp.getAsBoolean()));
    }

    static void addDrillRoutes(ApiServer server, Stalls stalls) {
        server.route("POST", "/v1/drills/stall-imports", call -> {
            Duration duration = call.parameter("for", Units::duration);
            stalls.stallFor(duration);
            call.respondJson(200, Map.of("stalledMillis", duration.toMillis()));
        });
    }

    /**
     * Asks a replica's own server what the feed asks before each block. A process's first answer loads a hundred classes
     * at the queries' priority, which would start a backlog on a busy core. It does not wait, and any outcome will do.
     */
    static void rehearse(Network network, Endpoint own) {
        Thread.startVirtualThread(() -> {
            try (ApiClient api = network.apiClient()) {
                api.get(api.uri(own, "/v1/stored/" + NO_BLOCK), BlockInfo.class, REHEARSAL_TIMEOUT);
            } catch (IOException | UncheckedIOException | ApiException | InterruptedException e) {
                LOG.debug("the internal port's rehearsal ended with {}", e.toString());
            }
        });
    }

    /** The client's side of {@code /v1/settled}. */
    static List<Settled> settled(ApiClient api, Peer peer, long from, Duration timeout)
            throws IOException, InterruptedException {
        return List.of(api.get(api.uri(peer.api(), "/v1/settled?from=" + from), Settled[].class, timeout));
    }

    /** The feed takes no block without this answer, so a lost file, whose record is still here, does not withhold it. */
    private static void describe(ApiCall call, BlockStore store, boolean caughtUp) throws IOException {
        BlockInfo block;
        try {
            block = store.describe(call.segment(2, Hash::parse));
        } catch (DamagedDataException e) {
            throw new ApiException(503, "damaged_data", "this replica cannot say: " + e.getMessage());
        }
        // Until it has caught up, a replica cannot tell a block that has settled since from one that was dropped.
        if (block == null || (!caughtUp && store.isUnsettled(block.hash()))) {
            throw caughtUp
                    ? new ApiException(404, "not_found", "this replica has no such block")
                    : new ApiException(503, "catching_up", "this replica lacks part of the history");
        }
        call.respondJson(200, block);
    }
}
