package tipfleet.serving.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.fleet.FleetSettings;
import tipfleet.lab.fleet.LocalFleet;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.lab.synthetic.Derived;
import tipfleet.lab.synthetic.FeedDestination;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.Publisher;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.os.Folders;
import tipfleet.serving.importing.PeerApi;
import tools.jackson.databind.JsonNode;

class ReplicaRecoveryIT {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final LedgerSettings LEDGER = LedgerSettings.of(7, 2_000, Duration.ofMillis(10));
    private static final String HISTORY = "/v1/accounts/" + new Derived(7).address(0) + "/transactions?limit=100";

    private LocalFleet fleet;
    private ApiClient api;
    private List<LocalNode> replicas;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        fleet = LocalFleet.start(FleetSettings.onFreePorts(folder, 2, 1));
        api = new ApiClient(fleet.credentials());
        replicas = fleet.nodes(Role.REPLICA);
    }

    @AfterEach
    void stop() {
        api.close();
        fleet.close();
    }

    @Test
    void replicasWipedInTurnRebuildALongHistoryFromEachOtherWithoutTheFeed() throws Exception {
        publish(PeerApi.PAGE_ENTRIES + 200);
        fleet.feed().kill();
        List<JsonNode> before = answers(replicas.getFirst());
        assertThat(before.getFirst().at("/data/items")).hasSize(100);

        for (LocalNode replica : replicas) {
            replica.kill();
            Folders.delete(replica.data());
            replica.start();
            assertThat(answers(replica)).isEqualTo(before);
        }
        assertThat(replicas.getLast().log()).content().containsSubsequence("catching up: 0 of", "caught up");
    }

    @Test
    void aCoordinatorThatHasGoneBackGetsItsTipBackWithoutTheFeed(@TempDir Path backups) throws Exception {
        LocalNode coordinator = fleet.nodes(Role.COORDINATOR).getFirst();
        LocalNode replica = replicas.getFirst();
        publish(2);
        JsonNode oldTip = answer(replica, "/v1/tip");
        coordinator.kill();
        copy(coordinator.data(), backups.resolve("old"));
        coordinator.start();
        publish(3);
        JsonNode newTip = answer(replica, "/v1/tip");
        assertThat(newTip).isNotEqualTo(oldTip);
        answer(replicas.getLast(), "/v1/tip");

        fleet.feed().kill();
        replicas.forEach(LocalNode::stop);
        restore(coordinator, backups.resolve("old"));
        replicas.forEach(LocalNode::start);

        assertThat(answer(replica, "/v1/tip")).isEqualTo(newTip);
    }

    private static void restore(LocalNode node, Path backup) throws IOException, InterruptedException {
        node.kill();
        Folders.delete(node.data());
        copy(backup, node.data());
        node.start();
    }

    private void publish(int blocks) throws InterruptedException {
        FeedDestination feed = new FeedDestination(api, fleet.feed().url());
        try (Publisher publisher = Publisher.start(LEDGER, feed, blocks, new Publisher.Listener() {})) {
            publisher.await();
        }
    }

    private List<JsonNode> answers(LocalNode replica) {
        List<JsonNode> answers = new ArrayList<>(List.of(answer(replica, HISTORY)));
        long height = answer(replica, "/v1/tip").at("/data/height").asLong();
        for (long at = 1; at <= height; at += 7) {
            answers.add(answer(replica, "/v1/blocks/" + at + "/transactions"));
        }
        return answers;
    }

    private JsonNode answer(LocalNode replica, String path) {
        return await().atMost(PATIENCE)
                .pollDelay(Duration.ZERO)
                .ignoreExceptions()
                .until(() -> api.get(replica.url().resolve(path), JsonNode.class, PATIENCE), _ -> true);
    }

    private static void copy(Path from, Path to) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("cp", "-a", from.toString(), to.toString())
                        .start()
                        .waitFor())
                .isZero();
    }
}
