package tipfleet.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.fleet.Child;
import tipfleet.fleet.FleetSettings;
import tipfleet.fleet.LocalFleet;
import tipfleet.fleet.LocalNode;
import tipfleet.fleet.Role;
import tipfleet.net.ApiClient;
import tipfleet.synthetic.FeedDestination;
import tipfleet.synthetic.LedgerSettings;
import tipfleet.synthetic.Publisher;
import tools.jackson.databind.JsonNode;

class FailedWarmUpIT {
    private static final LedgerSettings LEDGER = LedgerSettings.of(7, 2_000, Duration.ofMillis(10));

    @Test
    void replicaWhoseWarmUpFailsSaysSoOnceAndJoinsAServingFleet(@TempDir Path folder) throws Exception {
        try (LocalFleet fleet = LocalFleet.start(FleetSettings.onFreePorts(folder.resolve("fleet"), 2, 1));
                ApiClient api = new ApiClient(fleet.credentials())) {
            FeedDestination feed = new FeedDestination(api, fleet.feed().url());
            try (Publisher publisher = Publisher.start(LEDGER, feed, 3, new Publisher.Listener() {})) {
                publisher.await();
            }
            LocalNode replica = fleet.nodes(Role.REPLICA).getFirst();
            JsonNode tip = tipOf(replica, api);
            replica.stop();
            Path notAFolder = Files.createFile(folder.resolve("file"));

            // The rehearsal has nowhere to put its store, while the native libraries have. Only its end can let the
            // replica in, since the wait outlasts the test.
            replica.start(process -> {
                process.environment().put("ROCKSDB_SHAREDLIB_DIR", folder.toString());
                process.command().add(1, "-Dio.netty.native.workdir=" + folder);
                process.command().add(1, "-Djava.io.tmpdir=" + notAFolder);
                process.command().addAll(List.of("--warm-up", "60m"));
            });

            assertThat(tipOf(replica, api)).isEqualTo(tip);
            assertThat(replica.log())
                    .content()
                    .containsOnlyOnce("the warm-up ended early")
                    .doesNotContain("ERROR", "\tat ");
        }
    }

    private static JsonNode tipOf(LocalNode replica, ApiClient api) {
        return await().atMost(Child.PATIENCE)
                .ignoreExceptions()
                .until(() -> api.get(replica.url().resolve("/v1/tip"), JsonNode.class, Child.PATIENCE), _ -> true);
    }
}
