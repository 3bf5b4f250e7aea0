package tipfleet.protocol.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.roster.Site;
import tipfleet.protocol.roster.Zones;

class OwnersTest {
    @ParameterizedTest
    @CsvSource({"1,1", "2,2", "7,7", "8,2", "40,2", "113,2", "114,4", "396,8", "400,8", "1000,32"})
    void everyShardHasItsCopiesOnDifferentReplicas(int size, int copies) {
        Owners owners = Owners.of(ids(size));

        for (int shard = 0; shard < Shards.COUNT; shard++) {
            assertThat(owners.of(shard)).hasSize(copies).doesNotHaveDuplicates();
        }
    }

    @ParameterizedTest
    @CsvSource({"40,31", "400,4"})
    void noReplicaIsFirstOwnerOfMuchMoreThanItsShare(int size, long most) {
        Owners owners = Owners.of(ids(size));

        Map<String, Long> load = IntStream.range(0, Shards.COUNT)
                .mapToObj(shard -> owners.of(shard).getFirst())
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));

        assertThat(Collections.max(load.values())).isLessThanOrEqualTo(most);
    }

    @Test
    void afterATenthIsLostNearlyEveryShardKeepsAnOwnerThatHasItsData() {
        Owners before = Owners.of(ids(40));
        Owners after = Owners.of(ids(36));

        long orphans = IntStream.range(0, Shards.COUNT)
                .filter(shard -> Collections.disjoint(before.of(shard), after.of(shard)))
                .count();

        assertThat(orphans).isLessThan(Shards.COUNT / 50);
    }

    @ParameterizedTest
    @CsvSource({"40,39", "40,36", "400,399", "440,400", "400,300"})
    void replicasThatLeaveMoveNoShardsButTheirOwn(int from, int to) {
        Owners before = Owners.of(ids(from));
        Owners after = Owners.of(ids(to));

        for (int shard = 0; shard < Shards.COUNT; shard++) {
            assertThat(after.of(shard))
                    .containsAll(before.of(shard).stream()
                            .filter(after.replicas()::contains)
                            .toList());
        }
    }

    @ParameterizedTest
    @CsvSource({"114,4", "400,8", "1000,32"})
    void everyCellHasOneOwnerOfEveryShard(int size, int cells) {
        Owners owners = Owners.of(ids(size));

        assertThat(owners.cells()).isEqualTo(cells);
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            assertThat(owners.of(shard).stream().map(owners::cellOf).distinct()).hasSize(cells);
        }
    }

    @Test
    void cellsThatSplitKeepTheirOwners() {
        Owners before = Owners.of(ids(226));
        Owners after = Owners.of(ids(227));

        assertThat(after.cells()).isEqualTo(2 * before.cells());
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            assertThat(after.of(shard).contains("replica-226")
                            || after.of(shard).containsAll(before.of(shard)))
                    .isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource({"8,2,2", "9,3,3", "45,3,3", "142,3,3", "240,3,6", "400,3,12", "1000,3,24", "400,40,6"})
    void cellsLieInOneZoneAndTheFirstOwnersAreInDifferentZones(int size, int zones, int cells) {
        Map<String, Site> sites = sites(size, place -> "zone-" + place % zones);
        Owners owners = Placement.owners(sites);

        if (zones <= Zones.MOST) {
            assertThat(owners.cells()).isEqualTo(cells);
            sites.forEach((id, site) ->
                    assertThat(owners.zoneOfCell(owners.cellOf(id))).isEqualTo(site.zone()));
        }
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            assertThat(owners.of(shard))
                    .map(owners::cellOf)
                    .hasSizeBetween(cells, 2 * cells)
                    .doesNotHaveDuplicates();
            assertThat(owners.of(shard).subList(0, Math.min(zones, Zones.MOST)))
                    .map(id -> sites.get(id).zone())
                    .doesNotHaveDuplicates();
        }
    }

    @ParameterizedTest
    @CsvSource({"12", "240", "400"})
    void aZoneThatIsGivenUpMovesNoShardToAnotherOwner(int size) {
        Map<String, Site> sites = sites(size, place -> "zone-" + place % 3);
        Owners before = Placement.owners(sites);
        sites.values().removeIf(site -> site.zone().equals("zone-0"));
        Owners after = Placement.owners(sites);

        for (int shard = 0; shard < Shards.COUNT; shard++) {
            assertThat(before.of(shard)).containsAll(after.of(shard));
        }
    }

    @Test
    void nothingMovesWhileAQuarterIsMissingUntilTheLongestGraceIsOver() {
        OwnerTracker tracker = new OwnerTracker();
        long longest = OwnerTracker.LONGEST_GRACE.toNanos();
        Owners whole = tracker.update(sites(12, _ -> "a"), 0);
        tracker.update(sites(9, _ -> "a"), 0);

        assertThat(tracker.update(sites(9, _ -> "a"), longest)).isSameAs(whole);
        assertThat(tracker.update(sites(9, _ -> "a"), longest + 1).replicas()).isEqualTo(ids(9));
    }

    @Test
    void theGraceBeginsOnceReplacementsHaveBroughtTheFleetBackToStrength() {
        OwnerTracker tracker = new OwnerTracker();
        long grace = OwnerTracker.GRACE.toNanos();
        Map<String, Site> replaced = sites(16, _ -> "a");
        ids(4).forEach(replaced::remove);
        Map<String, Site> left = new HashMap<>(replaced);
        left.keySet().retainAll(ids(12));
        tracker.update(sites(12, _ -> "a"), 0);
        tracker.update(left, 0);
        tracker.update(replaced, 2 * grace);

        assertThat(tracker.update(replaced, 3 * grace).replicas()).hasSize(16);
        assertThat(tracker.update(replaced, 3 * grace + 1).replicas()).hasSize(12);
    }

    @Test
    void aMistypedZoneMovesNoShard() {
        Owners mistyped = Placement.owners(sites(12, place -> place == 5 ? "wets" : "west"));
        Owners plain = Owners.of(ids(12));

        for (int shard = 0; shard < Shards.COUNT; shard++) {
            assertThat(mistyped.of(shard)).isEqualTo(plain.of(shard));
        }
    }

    private static Map<String, Site> sites(int count, IntFunction<String> zone) {
        Map<String, Site> sites = new HashMap<>();
        ids(count).forEach(id -> sites.put(id, new Site(zone.apply(sites.size()), 1L << 33)));
        return sites;
    }

    @Test
    void replicaThatLeavesStaysAnOwnerForTheGrace() {
        OwnerTracker tracker = new OwnerTracker();
        long grace = OwnerTracker.GRACE.toNanos();
        Owners whole = tracker.update(sites(10, _ -> "a"), 0);

        assertThat(tracker.update(sites(9, _ -> "a"), 5 * grace)).isSameAs(whole);
        assertThat(tracker.update(sites(9, _ -> "a"), 6 * grace)).isSameAs(whole);
        assertThat(tracker.update(sites(9, _ -> "a"), 6 * grace + 1).replicas()).isEqualTo(ids(9));
    }

    @Test
    void keysThatCountUpAreSpreadOverAllShards() {
        Shards shards = Shards.ofFleet("a fleet");

        assertThat(IntStream.range(0, 10_000)
                        .flatMap(i -> IntStream.of(shards.of(new Hash(0, 0, 0, i)), shards.of(new Address(0, 0, i))))
                        .distinct())
                .hasSize(Shards.COUNT);
    }

    private static List<String> ids(int count) {
        return IntStream.range(0, count).mapToObj(i -> "replica-" + i).toList();
    }
}
