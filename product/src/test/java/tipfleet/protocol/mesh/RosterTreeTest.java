package tipfleet.protocol.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.chain.Peer;

class RosterTreeTest {
    private static final Endpoint PORT = new Endpoint("localhost", 1);

    private final List<Peer> fleet = IntStream.range(0, 1_000)
            .mapToObj(number -> new Peer("replica-" + number, PORT, PORT, "zone-" + number % 3))
            .toList();

    @Test
    void eachZoneIsOneShallowTreeInWhichNobodyHasManyChildren() {
        Map<String, Peer> parents = RosterTree.parents(fleet);

        assertThat(parents).hasSize(fleet.size() - 3);
        for (Peer replica : fleet) {
            assertThat(Stream.iterate(replica, Objects::nonNull, peer -> parents.get(peer.id()))
                            .limit(100))
                    .hasSizeLessThan(20)
                    .allMatch(peer -> peer.zone().equals(replica.zone()));
            assertThat(Collections.frequency(parents.values(), replica)).isLessThan(16);
        }
    }

    @Test
    void aReplicaThatLeavesMovesOnlyItsChildren() {
        Map<String, Peer> before = RosterTree.parents(fleet);
        List<Peer> left = fleet.subList(600, fleet.size());

        Map<String, Peer> after = RosterTree.parents(left.reversed());

        assertThat(left)
                .filteredOn(replica -> before.containsKey(replica.id()) && left.contains(before.get(replica.id())))
                .isNotEmpty()
                .allMatch(replica -> before.get(replica.id()).equals(after.get(replica.id())));
    }

    @Test
    void aSmallFleetHasNoTree() {
        assertThat(RosterTree.parents(fleet.subList(0, RosterTree.MOST_WITHOUT_TREE)))
                .isEmpty();
    }
}
