package tipfleet.serving.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.fleet.Child;
import tipfleet.lab.fleet.LocalFleet;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.lab.fleet.TestFleets;
import tipfleet.lab.synthetic.FeedDestination;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.Publisher;
import tipfleet.protocol.replica.ImportPlan;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.Network;
import tipfleet.serving.http.QueryLimits;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.store.StoreSettings;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One replica of a real fleet runs in this process, with a warm-up that the test controls. */
class JoiningIT {
    private static final LedgerSettings LEDGER = LedgerSettings.of(7, 2_000, Duration.ofMillis(10));

    /** Ten times what a replica that holds the tip takes to join. */
    private static final Duration STAYS_OUT = Duration.ofSeconds(5);

    @Test
    void replicaStaysOutWhileItWarmsUpAndJoinsWhenTheWarmUpFails(@TempDir Path folder) throws Exception {
        try (LocalFleet fleet = LocalFleet.start(TestFleets.cold(folder, 2, 1));
                ApiClient api = new ApiClient(fleet.credentials())) {
            FeedDestination feed = new FeedDestination(api, fleet.feed().url());
            try (Publisher publisher = Publisher.start(LEDGER, feed, 3, new Publisher.Listener() {})) {
                publisher.await();
            }
            LocalNode node = fleet.nodes(Role.REPLICA).getFirst();
            JsonNode tip = awaitTip(node);
            node.stop();

            CompletableFuture<WarmUp.Practice> practice = new CompletableFuture<>();
            try (ReplicaLoops loops = ReplicaLoops.create(1, 1, 1);
                    WarmUp warmUp = WarmUp.start(Duration.ofSeconds(9), practice::join, () -> 0);
                    Replica _ = Replica.start(
                            settings(fleet, node),
                            Network.loopback(fleet.credentials()),
                            Archives.over(fleet.settings().archive().open()),
                            loops,
                            warmUp)) {
                await().during(STAYS_OUT).atMost(Child.PATIENCE).until(() -> !isReady(node));

                practice.completeExceptionally(new IOException("no space left on device"));

                assertThat(awaitTip(node)).isEqualTo(tip);
            }
        }
    }

    private ReplicaSettings settings(LocalFleet fleet, LocalNode node) {
        return new ReplicaSettings(
                node.id(),
                node.data(),
                node.endpoint().port(),
                fleet.coordinators(),
                ImportPlan.Limits.DEFAULT,
                StoreSettings.DEFAULT,
                QueryLimits.DEFAULT.idleTimeout(),
                Duration.ZERO,
                null);
    }

    private static boolean isReady(LocalNode replica) {
        try {
            return get(replica, "/health/ready").isObject();
        } catch (IOException refused) {
            return false;
        }
    }

    private static JsonNode awaitTip(LocalNode replica) {
        return await().atMost(Child.PATIENCE)
                .ignoreExceptionsInstanceOf(IOException.class)
                .until(() -> get(replica, "/v1/tip"), JsonNode::isObject);
    }

    private static JsonNode get(LocalNode replica, String path) throws IOException {
        try (InputStream in = replica.url().resolve(path).toURL().openStream()) {
            return JsonMapper.shared().readTree(in);
        }
    }
}
