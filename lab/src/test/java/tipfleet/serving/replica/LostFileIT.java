package tipfleet.serving.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.ingest.publish.FeedClient;
import tipfleet.ingest.publish.Receipt;
import tipfleet.lab.fleet.FleetSettings;
import tipfleet.lab.fleet.LocalFleet;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.net.ApiClient;
import tipfleet.storage.blockfile.RandomBlocks;
import tools.jackson.databind.JsonNode;

class LostFileIT {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private final RandomBlocks blocks = new RandomBlocks(1, 20, 50);

    @Test
    void anOldFileThatNoReplicaHasStopsNoNewBlockAndPostingRestoresIt(@TempDir Path folder) throws Exception {
        try (LocalFleet fleet = LocalFleet.start(FleetSettings.onFreePorts(folder, 1, 1));
                ApiClient api = new ApiClient(fleet.credentials())) {
            FeedClient feed = new FeedClient(api, fleet.feed().url());
            LocalNode replica = fleet.nodes(Role.REPLICA).getFirst();
            Block old = blocks.block(1, new Hash(9, 9, 9, 9), 5);
            Block head = old;
            feed.publish(head);
            while (head.height() < 120) {
                head = blocks.child(head, 1);
                feed.publish(head);
            }
            feed.publishAndAwaitTip(head);
            URI page = replica.url().resolve("/v1/blocks/1/transactions");
            JsonNode before = data(api, page);

            replica.stop();
            Files.delete(file(replica, old));
            replica.start();
            await().atMost(PATIENCE)
                    .untilAsserted(() -> assertThat(replica.log()).content().contains("has no file here"));

            assertThat(feed.publishAndAwaitTip(blocks.child(head, 1)).status()).isEqualTo(Receipt.Status.TIP);
            feed.publish(old);
            assertThat(data(api, page)).isEqualTo(before);
        }
    }

    private static JsonNode data(ApiClient api, URI query) {
        return await().atMost(PATIENCE)
                .ignoreExceptions()
                .until(() -> api.get(query, JsonNode.class, PATIENCE), _ -> true)
                .get("data");
    }

    private static Path file(LocalNode replica, Block block) throws IOException {
        try (Stream<Path> files = Files.walk(replica.data())) {
            return files.filter(path -> path.endsWith(block.hash() + ".block"))
                    .findFirst()
                    .orElseThrow();
        }
    }
}
