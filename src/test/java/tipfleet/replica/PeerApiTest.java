package tipfleet.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.net.ApiServer;
import tipfleet.net.Credentials;
import tipfleet.net.Network;
import tipfleet.store.BlockStore;
import tipfleet.store.Stores;

class PeerApiTest {
    /** Nothing else would notice a rehearsal that the server turned away before the route. */
    @Test
    void theRehearsalReachesTheRouteThatTheFeedAsks(@TempDir Path data) throws IOException {
        Network network = Network.loopback(Credentials.generate());
        CompletableFuture<Boolean> reached = new CompletableFuture<>();
        try (BlockStore store = Stores.open(data);
                ApiServer server = ApiServer.bindInternal(network, 0)) {
            PeerApi.addStoreRoutes(server, store, () -> reached.complete(true));

            PeerApi.rehearse(network, server.start().endpoint());

            assertThat(reached).succeedsWithin(Duration.ofSeconds(30));
        }
    }
}
