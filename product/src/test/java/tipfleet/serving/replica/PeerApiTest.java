package tipfleet.serving.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.runtime.net.ApiServer;
import tipfleet.runtime.net.Credentials;
import tipfleet.runtime.net.Network;
import tipfleet.storage.store.BlockStore;
import tipfleet.storage.store.Stores;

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
