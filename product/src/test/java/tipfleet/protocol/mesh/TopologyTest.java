package tipfleet.protocol.mesh;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.chain.Sources;

class TopologyTest {
    private static final Peer FEED = peer("feed");

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5, 6, 7, 20, 400, 1000})
    void everyReplicaHasSeveralSourcesAndNoNodeManySinks(int size) {
        List<Peer> replicas = replicas(size);
        Map<String, Sources> plan = plan(replicas);

        for (Peer replica : replicas) {
            Sources sources = plan.get(replica.id());
            assertThat(sources.relays())
                    .doesNotHaveDuplicates()
                    .doesNotContain(replica)
                    .hasSizeGreaterThanOrEqualTo(Math.min(size - 1, Topology.RINGS));
            assertThat(sources.serving()).isSubsetOf(sources.relays());
        }
        Map<Peer, Long> sinks = plan.values().stream()
                .flatMap(sources -> sources.relays().stream())
                .collect(groupingBy(peer -> peer, counting()));
        assertThat(sinks.values()).allMatch(count -> count <= Topology.RINGS + 3);
        assertThat(sinks.get(FEED)).isBetween(1L, 6L);
        assertThat(plan(replicas.reversed())).isEqualTo(plan);
    }

    @Test
    void aReplicaThatLeavesChangesOnlyItsNeighboursSources() {
        List<Peer> replicas = replicas(400);
        Map<String, Sources> before = plan(replicas);

        for (Peer leaver : replicas.subList(0, 40)) {
            Map<String, Sources> after =
                    plan(replicas.stream().filter(peer -> !peer.equals(leaver)).toList());

            assertThat(after.keySet().stream().filter(id -> !after.get(id).equals(before.get(id))))
                    .hasSizeLessThanOrEqualTo(2 * Topology.RINGS);
        }
    }

    @Test
    void whileMostReplicasRebuildEachOfThemAndTheFeedStillReachServingOnes() {
        Set<String> serving = Set.of("replica-3", "replica-4", "replica-5", "replica-6", "replica-7");

        Map<String, Sources> plan = Topology.plan(List.of(FEED), replicas(100), serving);

        plan.forEach((id, sources) -> {
            assertThat(sources.serving()).isNotEmpty().allMatch(peer -> serving.contains(peer.id()));
            assertThat(!sources.relays().contains(FEED) || serving.contains(id)).isTrue();
        });
    }

    private static Map<String, Sources> plan(List<Peer> replicas) {
        return Topology.plan(
                List.of(FEED), replicas, replicas.stream().map(Peer::id).collect(toSet()));
    }

    private static List<Peer> replicas(int count) {
        return IntStream.range(0, count).mapToObj(n -> peer("replica-" + n)).toList();
    }

    private static Peer peer(String id) {
        return new Peer(id, new Endpoint(id, 1), new Endpoint(id, 2));
    }
}
