package tipfleet.lab.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.ingest.publish.FeedClient;
import tipfleet.lab.fleet.Child;
import tipfleet.lab.fleet.FleetSettings;
import tipfleet.lab.fleet.Installation;
import tipfleet.lab.fleet.LocalFleet;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.Ports;

/** A rule that names a metric which nobody exports is valid, and silent for ever. */
class AlertsIT {
    private static final Path HOME = Path.of(System.getProperty("tipfleet.home"));

    @TempDir
    private Path folder;

    @Test
    void runningNodesExportEveryMetricThatTheRulesUse() throws Exception {
        Set<String> unseen = new TreeSet<>(inRules("tipfleet_\\w+"));
        // These need certificates or a follower. DeploymentIT has both, and finds every metric of the dashboard.
        List<String> elsewhere =
                List.of("tipfleet_certificate_expiry_timestamp_seconds", "tipfleet_follower_node_usable");
        assertThat(Files.readString(Installation.etc("dashboard.json"))).contains(elsewhere);
        elsewhere.forEach(unseen::remove);
        try (LocalFleet fleet = LocalFleet.start(FleetSettings.onFreePorts(folder, 3, 1)
                        .with(Role.REPLICA, "--drills")
                        .withGateway());
                ApiClient api = new ApiClient(fleet.credentials())) {
            // Some series exist only after a refusal, or while the tip waits: so ask too early, then stall most
            // imports.
            List<LocalNode> replicas = fleet.nodes(Role.REPLICA);
            assertThat(queryStatus(replicas.getFirst())).isEqualTo(503);
            FeedClient feed = new FeedClient(api, fleet.feed().url());
            feed.publishAndAwaitTip(block(1));
            await().atMost(Child.PATIENCE)
                    .until(() -> replicas.stream().allMatch(replica -> queryStatus(replica) == 200));
            for (LocalNode replica : replicas.subList(1, 3)) {
                api.post(
                        api.uri(Ports.internal(replica.endpoint()), "/v1/drills/stall-imports?for=10m"),
                        Map.of(),
                        Object.class,
                        Child.PATIENCE);
            }
            feed.publish(block(2));

            await().atMost(Child.PATIENCE).untilAsserted(() -> {
                for (LocalNode node : fleet.nodes()) {
                    exported(node).forEach(unseen::remove);
                }
                assertThat(unseen).isEmpty();
            });
        }
    }

    @Test
    void theOperationsPageSaysWhatToDoAboutEachAlert() throws Exception {
        assertThat(Files.readString(HOME.resolve("docs/operations.md"))).contains(inRules("(?<=alert: )\\w+"));
    }

    @Test
    @Tag("tools")
    void theRulesFireInTroubleAndNotOtherwise() throws Exception {
        String stories = HOME.resolve("lab/src/test/resources/alerts-test.yml").toString();

        try (Child promtool = Child.start(folder, new ProcessBuilder("promtool", "test", "rules", stories))) {
            assertThat(promtool.awaitExit(0)).contains("SUCCESS");
        }
    }

    private static List<String> inRules(String pattern) throws IOException {
        return matches(pattern, Files.readString(Installation.etc("alerts.yml")));
    }

    private static List<String> exported(LocalNode node) throws IOException {
        try (InputStream in = node.url().resolve("/metrics").toURL().openStream()) {
            return matches("(?m)^tipfleet_\\w+", new String(in.readAllBytes(), UTF_8));
        }
    }

    private static int queryStatus(LocalNode replica) {
        try {
            return ((HttpURLConnection) replica.url().resolve("/v1/tip").toURL().openConnection()).getResponseCode();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<String> matches(String pattern, String text) {
        return Pattern.compile(pattern)
                .matcher(text)
                .results()
                .map(MatchResult::group)
                .toList();
    }

    private static Block block(long height) {
        return new Block(
                height, new Hash(1, 1, 1, height), new Hash(1, 1, 1, height - 1), 0, List.of(), List.of(), Bytes.EMPTY);
    }
}
