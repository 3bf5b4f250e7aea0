package tipfleet.coordinator.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tipfleet.coordinator.node.HollowFleet.until;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.ApiException;
import tipfleet.runtime.net.Credentials;
import tools.jackson.databind.JsonNode;

class AdminIT {
    private static final Duration PATIENCE = Duration.ofSeconds(20);
    private static HollowFleet fleet;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        fleet = new HollowFleet(folder, 3);
        fleet.addReplicas(4);
        fleet.advance();
        fleet.awaitAllVoting();
    }

    @AfterAll
    static void stop() {
        fleet.close();
    }

    @Test
    void everyNodeDescribesTheFleetAsTheContractSays() {
        for (LocalNode node : fleet.coordinators()) {
            until(node + " sees all serving", () -> {
                JsonNode view = fleet.api.get(node.url().resolve("/v1/fleet"), JsonNode.class, PATIENCE);
                return view.path("leader").asString("").startsWith("coordinator-")
                        && view.at("/tip/height").asLong(0) == fleet.head().height()
                        && view.at("/tip/hash")
                                .asString("")
                                .equals(fleet.head().hash().toString())
                        && view.get("replicas")
                                .findValuesAsString("id")
                                .equals(List.of("replica-0", "replica-1", "replica-2", "replica-3"))
                        && view.get("replicas").findValuesAsString("state").stream()
                                .allMatch("serving"::equals);
            });
        }
    }

    @Test
    void aWrongTokenSeesNothing() {
        try (ApiClient stranger = new ApiClient(Credentials.generate())) {
            URI view = fleet.coordinators().getFirst().url().resolve("/v1/fleet");
            assertThatThrownBy(() -> stranger.get(view, JsonNode.class, PATIENCE))
                    .isInstanceOfSatisfying(
                            ApiException.class, e -> assertThat(e.status()).isEqualTo(401));
        }
    }

    @Test
    void aDrainedReplicaRefusesAndHoldsNothingBackUntilItIsUndone() throws Exception {
        HollowReplica drained = fleet.replicas.getFirst();
        Cli.run("drain", fleet.options(), drained.id);
        until("it refuses", () -> drained.answer() < 0);
        assertThat(Cli.run("status", fleet.options())).containsPattern("replica-0 +benched .*drained");

        Cli.run("drain", fleet.options(), "--undo", drained.id);
        fleet.advance();
    }

    @Test
    void theStatusShowsADrainAsSoonAsItIsConfirmed() throws Exception {
        String replica = fleet.replicas.getFirst().id;
        for (int change = 1; change <= 20; change++) {
            boolean drained = change % 2 == 1;
            fleet.admin.setDrained(replica, drained);

            assertThat(fleet.admin.fleet().replicas())
                    .anyMatch(each -> each.id().equals(replica) && each.drained() == drained);
        }
        fleet.advance();
    }

    @Test
    void everyReplicaIsToldWhomToPullFrom() {
        until(
                "each has the other three",
                () -> fleet.replicas.stream()
                        .allMatch(replica -> replica.sources.relays().stream()
                                        .filter(peer -> peer.id().startsWith("replica-"))
                                        .count()
                                == 3));
    }

    @Test
    void theLeaderReportsTheFleetAsMetrics() {
        until(
                "the metrics show it",
                () -> HollowFleet.metrics(fleet.leader().url().toString())
                        .lines()
                        .toList()
                        .containsAll(List.of(
                                "tipfleet_fleet_replicas{state=\"serving\"} 4.0",
                                "tipfleet_coordinator_is_leader 1.0",
                                "tipfleet_coordinator_voters 3.0",
                                "tipfleet_fleet_fork_too_deep 0.0")));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            /v1/drain             | {"replica": "nobody", "drained": true}              | 404 | nobody
            /v1/drain             | {"drained": true}                                   | 400 | replica
            /v1/drain             | {"replica": "replica-0"}                            | 400 | drained
            /v1/drain             | null                                                | 400 | body
            /v1/drain?undo=true   | {"replica": "replica-0", "drained": true}           | 400 | undo
            /v1/restore?dry-run   | {}                                                  | 400 | dry-run
            /v1/members/replace   | {"seat": "nobody", "address": "127.0.0.1:9"}        | 404 | nobody
            /v1/members/replace   | {"seat": "coordinator-0", "address": "no-port"}     | 400 | HOST:PORT
            /v1/members/replace   | {"seat": "coordinator-0", "address": "a b/c:9"}     | 400 | host
            /v1/members/replace   | {"seat": "coordinator-0", "address": "host:65535"}  | 400 | port
            """)
    void aBadRequestToAFollowerNamesItsCause(String path, String body, int status, String cause) throws Exception {
        URI route = fleet.followers().getFirst().url().resolve(path);
        assertThatThrownBy(() -> fleet.api.postBytes(route, body.getBytes(UTF_8), PATIENCE))
                .hasMessageContaining(cause)
                .isInstanceOfSatisfying(
                        ApiException.class, e -> assertThat(e.status()).isEqualTo(status));
    }

    @Test
    void creatingIsExplicitHappensOnceAndFixesTheSeats(@TempDir Path data, @TempDir Path archive) throws Exception {
        List<Object> node = List.of("--id", "coordinator-0", "--data", data, "--archive", archive, "--port", 9);
        Cli.run("coordinator", node, fleet.options(), "--create");
        assertThat(Cli.runExpecting(2, "coordinator", node, fleet.options(), "--create"))
                .contains("already has a log");
        assertThat(Cli.runExpecting(
                        2,
                        "coordinator",
                        node,
                        fleet.options().subList(2, 4),
                        "--coordinators",
                        "coordinator-0=127.0.0.1:9"))
                .contains("coordinator-0,coordinator-1,coordinator-2");
    }
}
