package tipfleet.serving.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.fleet.FleetSettings;
import tipfleet.lab.fleet.LocalFleet;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.lab.synthetic.FeedDestination;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.Publisher;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.mesh.Topology;
import tipfleet.runtime.control.AdminClient;
import tipfleet.runtime.control.FleetView;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.net.ApiClient;

class FeedSinksIT {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @Test
    void theTipMovesThoughEveryReplicaThatPullsFromTheFeedHasAFullDisk(@TempDir Path folder) throws Exception {
        try (LocalFleet fleet = LocalFleet.open(FleetSettings.onFreePorts(folder, 9, 1));
                ApiClient api = new ApiClient(fleet.credentials())) {
            Set<String> sinks = firstSinks(fleet);
            for (LocalNode node : fleet.nodes()) {
                List<String> noRoom = sinks.contains(node.id()) ? List.of("--min-free-disk", "1000TB") : List.of();
                node.start(builder -> builder.command().addAll(noRoom));
            }
            fleet.awaitListening();
            AdminClient admin =
                    new AdminClient(api, List.of(fleet.node("coordinator-0").url()));
            // Eleven processes are starting, and on two cores the first answer can outlast the client's patience.
            await().atMost(PATIENCE)
                    .ignoreExceptionsInstanceOf(IOException.class)
                    .until(() -> admin.fleet().count(ReplicaState.SERVING) == 9);

            LedgerSettings ledger = LedgerSettings.of(1, 2_000, Duration.ofMillis(100));
            FeedDestination feed = new FeedDestination(api, fleet.feed().url());
            try (Publisher publisher = Publisher.start(ledger, feed, 1, new Publisher.Listener() {})) {
                assertThat(publisher.finished()).succeedsWithin(PATIENCE);
            }
            FleetView view = api.get(fleet.node("coordinator-0").url().resolve("/v1/fleet"), FleetView.class, PATIENCE);
            assertThat(view.replicas())
                    .filteredOn(replica -> sinks.contains(replica.id()))
                    .hasSize(4)
                    .noneMatch(replica -> replica.state() == ReplicaState.SERVING);
        }
    }

    private static Set<String> firstSinks(LocalFleet fleet) {
        List<Peer> replicas =
                fleet.nodes(Role.REPLICA).stream().map(FeedSinksIT::peer).toList();
        Set<String> all = replicas.stream().map(Peer::id).collect(Collectors.toSet());
        Peer feed = peer(fleet.feed());
        return Topology.plan(List.of(feed), replicas, all).entrySet().stream()
                .filter(entry -> entry.getValue().relays().contains(feed))
                .map(entry -> entry.getKey())
                .collect(Collectors.toSet());
    }

    private static Peer peer(LocalNode node) {
        return new Peer(node.id(), node.endpoint(), node.endpoint());
    }
}
