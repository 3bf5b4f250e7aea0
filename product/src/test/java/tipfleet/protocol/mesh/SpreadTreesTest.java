package tipfleet.protocol.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.chain.Sources;
import tipfleet.protocol.roster.Zones;

class SpreadTreesTest {
    private static final Peer FEED = peer("feed");

    private final SpreadTrees trees = new SpreadTrees();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 7, 40, 403, 1000})
    void everyReplicaGetsEachStripeInFewHopsAndForwardsLittleMoreThanABlock(int size) {
        List<Peer> replicas = replicas(size);

        Map<String, Sources> plan = plan(replicas);

        assertSound(plan, replicas);
        Map<Peer, Integer> stripesSent = stripesSent(plan);
        assertThat(stripesSent.get(FEED)).isEqualTo(Sources.STRIPES);
        assertThat(stripesSent.values()).allMatch(stripes -> stripes <= (size < 20 ? 6 : 5));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 9, 40, 400})
    void eachStripeEntersEachZoneOnceAndOnlyFromTheFeed(int size) {
        List<Peer> replicas = inZones(size, 3);

        Map<String, Sources> plan = plan(replicas);

        assertSound(plan, replicas);
        assertThat(stripesSent(plan).get(FEED)).isEqualTo(3 * Sources.STRIPES);
        for (Peer replica : replicas) {
            assertThat(plan.get(replica.id()).parents())
                    .map(Sources.Parent::peer)
                    .allMatch(parent -> parent.equals(FEED) || parent.zone().equals(replica.zone()));
        }
    }

    @Test
    void aZoneForEachHostDoesNotSwampTheFeed() {
        List<Peer> replicas = inZones(400, 400);

        Map<String, Sources> plan = plan(replicas);

        assertSound(plan, replicas);
        assertThat(stripesSent(plan).get(FEED)).isEqualTo(Zones.MOST * Sources.STRIPES);
    }

    @Test
    void theMeshStaysInItsZoneUnlessMostOfThatIsCatchingUp() {
        List<Peer> replicas = inZones(60, 3);
        List<Peer> serving = replicas.stream()
                .filter(peer -> !peer.zone().equals("zone-2") || replicas.indexOf(peer) < 9)
                .toList();

        Map<String, Sources> plan = trees.plan(List.of(FEED), replicas, ids(serving));

        Set<String> askedByTheLastZone = new HashSet<>();
        for (Peer replica : replicas) {
            Sources sources = plan.get(replica.id());
            if (replica.zone().equals("zone-2")) {
                sources.serving().forEach(peer -> askedByTheLastZone.add(peer.zone()));
            } else {
                assertThat(sources.relays())
                        .containsAll(sources.serving())
                        .allMatch(peer -> peer.equals(FEED) || peer.zone().equals(replica.zone()));
                assertThat(sources.distant())
                        .isSubsetOf(serving)
                        .map(Peer::zone)
                        .hasSize(2)
                        .doesNotHaveDuplicates()
                        .doesNotContain(replica.zone());
            }
        }
        assertThat(askedByTheLastZone).hasSize(3);
    }

    @Test
    void aReplicaThatComesOrGoesChangesFewConnections() {
        SplittableRandom random = new SplittableRandom(1);
        List<Peer> replicas = new ArrayList<>(replicas(400));
        Map<String, Sources> plan = plan(replicas);
        for (int step = 0; step < 200; step++) {
            if (random.nextBoolean()) {
                replicas.remove(random.nextInt(replicas.size()));
            } else {
                replicas.add(peer("new-" + step));
            }
            Map<String, Sources> before = plan;
            Map<String, Sources> after = plan(replicas);

            assertSound(after, replicas);
            assertThat(replicas.stream()
                            .filter(replica -> !after.get(replica.id())
                                    .parents()
                                    .equals(before.getOrDefault(replica.id(), Sources.NONE)
                                            .parents())))
                    .hasSizeLessThan(30);
            plan = after;
        }
    }

    @Test
    void aBenchedReplicaGetsEveryStripeAndForwardsNone() {
        List<Peer> replicas = replicas(40);
        plan(replicas);

        Map<String, Sources> plan = trees.plan(List.of(FEED), replicas, ids(replicas.subList(1, 40)));

        assertSound(plan, replicas);
        assertThat(stripesSent(plan)).doesNotContainKey(replicas.getFirst());
    }

    @Test
    void oneThatIsBenchedTwiceStaysALeafAndOneThatHasJustReturnedIsNotPromoted() {
        List<Peer> replicas = replicas(40);
        Peer slow = replicas.get(20);
        Peer root = replicas.getFirst();
        plan(replicas);
        benchAndReturn(replicas, slow);

        Map<String, Sources> withoutRoot = benchAndReturn(replicas, root);
        assertThat(withoutRoot.get(slow.id()).parents())
                .noneMatch(parent -> parent.peer().equals(FEED));
        benchAndReturn(replicas, slow);

        Map<String, Sources> plan = plan(replicas);
        assertSound(plan, replicas);
        assertThat(stripesSent(plan)).doesNotContainKey(slow);
    }

    @Test
    void twoSlowReplicasOfFifteenStayLeavesAfterTheirZoneHasBeenAway() {
        List<Peer> replicas = replicas(15);
        List<Peer> slow = replicas.subList(0, 2);
        plan(replicas);
        for (int time = 0; time < 2; time++) {
            slow.forEach(replica -> benchAndReturn(replicas, replica));
        }

        trees.plan(List.of(FEED), List.of(), Set.of());
        Map<String, Sources> returning = trees.plan(List.of(FEED), replicas, Set.of());

        for (Map<String, Sources> plan : List.of(returning, plan(replicas))) {
            assertSound(plan, replicas);
            assertThat(stripesSent(plan).keySet()).doesNotContainAnyElementsOf(slow);
            assertThat(stripesSent(plan).values()).allMatch(stripes -> stripes <= 5);
        }
    }

    @Test
    void aNewLeaderSparesTheReplicaThatItSawBenchedAsAFollower() {
        List<Peer> replicas = replicas(15);
        for (int time = 0; time < 2; time++) {
            trees.observe(ids(replicas), ids(replicas));
            trees.observe(ids(replicas), ids(replicas.subList(1, 15)));
        }

        assertThat(stripesSent(plan(replicas))).doesNotContainKey(replicas.getFirst());
    }

    @ParameterizedTest
    @ValueSource(ints = {15, 133})
    void theFirstToServeInAReturningZoneDoNotForwardForAllTheRest(int size) {
        List<Peer> replicas = replicas(size);
        List<Peer> inOrderOfReturn = new ArrayList<>(replicas);
        Collections.shuffle(inOrderOfReturn, new SplittableRandom(1));
        Map<String, Sources> first = trees.plan(List.of(FEED), replicas, Set.of());

        for (int serving = 1; serving <= size; serving++) {
            Map<String, Sources> plan = trees.plan(List.of(FEED), replicas, ids(inOrderOfReturn.subList(0, serving)));

            assertSound(plan, replicas);
            assertThat(stripesSent(plan).values()).allMatch(stripes -> stripes <= 6);
            if (serving < 0.9 * size) {
                plan.forEach((id, sources) ->
                        assertThat(sources.parents()).isEqualTo(first.get(id).parents()));
            }
        }
    }

    @Test
    void survivorsDoNotForwardForMostOfTheirZoneWhileThatCatchesUp() {
        List<Peer> replicas = replicas(100);
        List<Peer> survivors = replicas.subList(0, 40);
        plan(survivors);

        Map<String, Sources> plan = trees.plan(List.of(FEED), replicas, ids(survivors));

        assertSound(plan, replicas);
        assertThat(stripesSent(plan).values()).allMatch(stripes -> stripes <= 5);
    }

    /** Returns the plan while it is benched. */
    private Map<String, Sources> benchAndReturn(List<Peer> replicas, Peer benched) {
        Map<String, Sources> plan = trees.plan(
                List.of(FEED),
                replicas,
                ids(replicas.stream().filter(other -> !other.equals(benched)).toList()));
        plan(replicas);
        return plan;
    }

    private static void assertSound(Map<String, Sources> plan, List<Peer> replicas) {
        for (int stripe = 0; stripe < Sources.STRIPES; stripe++) {
            int bit = 1 << stripe;
            for (Peer replica : replicas) {
                Peer above = replica;
                for (int hops = 0; hops < 6 && !above.equals(FEED); hops++) {
                    List<Sources.Parent> parents = plan.get(above.id()).parents().stream()
                            .filter(parent -> (parent.stripes() & bit) != 0)
                            .toList();
                    above = parents.size() == 1 ? parents.getFirst().peer() : above;
                }
                assertThat(above).isEqualTo(FEED);
            }
        }
    }

    private static Map<Peer, Integer> stripesSent(Map<String, Sources> plan) {
        Map<Peer, Integer> sent = new HashMap<>();
        plan.values()
                .forEach(sources -> sources.parents()
                        .forEach(
                                parent -> sent.merge(parent.peer(), Integer.bitCount(parent.stripes()), Integer::sum)));
        return sent;
    }

    private Map<String, Sources> plan(List<Peer> replicas) {
        return trees.plan(List.of(FEED), replicas, ids(replicas));
    }

    private static Set<String> ids(List<Peer> peers) {
        return peers.stream().map(Peer::id).collect(Collectors.toSet());
    }

    private static List<Peer> replicas(int count) {
        return IntStream.range(0, count).mapToObj(n -> peer("replica-" + n)).toList();
    }

    private static List<Peer> inZones(int count, int zones) {
        return IntStream.range(0, count)
                .mapToObj(n -> new Peer("replica-" + n, FEED.api(), FEED.relay(), "zone-" + n % zones))
                .toList();
    }

    private static Peer peer(String id) {
        return new Peer(id, new Endpoint(id, 1), new Endpoint(id, 2));
    }
}
