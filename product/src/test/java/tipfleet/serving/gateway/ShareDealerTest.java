package tipfleet.serving.gateway;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static tipfleet.protocol.Timing.SECOND;

import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.roster.GatewayLoad;
import tipfleet.protocol.roster.GatewayLoads;
import tipfleet.protocol.roster.LoadStretch;
import tipfleet.protocol.roster.Roster;
import tipfleet.protocol.shard.Owners;
import tipfleet.protocol.shard.Shards;
import tipfleet.serving.gateway.ShareDealer.Health;

class ShareDealerTest {
    private static final LoadStretch SIXTEENTH = new LoadStretch(0.3, 0.3625, 16);

    private final ShareDealer dealer = new ShareDealer(null);

    @ParameterizedTest
    @CsvSource({"400, 16, 1", "400, 15, 1", "400, 16, 10", "400, 3, 2", "150, 6, 3", "1000, 40, 5", "1000, 1, 1"})
    void everyReplicaGetsAboutTheMeanLoadWhateverTheGatewaysRates(int replicas, int gateways, int mostOverLeast) {
        Random random = new Random(replicas + gateways);
        List<GatewayLoad> reports = IntStream.range(0, gateways)
                .mapToObj(_ ->
                        new GatewayLoad(random.nextLong(), random.nextLong(10_000, 10_000L * mostOverLeast + 1), null))
                .toList();
        GatewayLoads loads = new GatewayLoads();
        reports.forEach(report -> loads.report(report, 0));
        Owners owners = Owners.of(ids(replicas));
        double[] cellLoads = new double[owners.cells()];

        for (GatewayLoad report : reports) {
            FleetShare share =
                    new ShareDealer(null).deal(roster(ids(replicas)), loads.report(report, 0), Health.WELL, 0);
            for (int call = 0; call < 1000; call++) {
                cellLoads[share.cellAt(call / 1000.0)] += report.requestsPerSecond() / 1000.0;
            }
        }

        double mean =
                reports.stream().mapToDouble(GatewayLoad::requestsPerSecond).sum() / replicas;
        Map<Integer, Long> sizes = ids(replicas).stream().collect(groupingBy(owners::cellOf, counting()));
        sizes.forEach((cell, size) -> assertThat(cellLoads[cell] / size / mean).isCloseTo(1, within(0.07)));
    }

    @ParameterizedTest
    @CsvSource({"400, 12", "400, 17", "400, 18", "400, 19", "240, 11"})
    void gatewaysOfAZoneGiveEachReplicaFewLinksAndTheMeanLoad(int replicas, int gatewaysInZone) {
        List<String> ids = IntStream.range(0, replicas)
                .mapToObj(i -> "abc".charAt(i % 3) + "-" + i)
                .toList();
        Roster roster = Rosters.inZones(ids, id -> new Endpoint(id, 1));
        Map<String, DoubleSummaryStatistics> parts = new HashMap<>();

        for (double gateway = 0; gateway < gatewaysInZone; gateway++) {
            var stretch = new LoadStretch(
                    gateway / gatewaysInZone,
                    (gateway + 1) / gatewaysInZone,
                    3 * gatewaysInZone,
                    gatewaysInZone,
                    false);
            FleetShare share = new ShareDealer("b").deal(roster, stretch, Health.WELL, 0);
            Map<Integer, List<String>> cells = ids.stream().collect(groupingBy(share.owners()::cellOf));
            cells.keySet().removeIf(cell -> share.cellParts().get(cell) == 0);
            cells.forEach((cell, members) ->
                    members.forEach(id -> parts.computeIfAbsent(id, _ -> new DoubleSummaryStatistics())
                            .accept(share.cellParts().get(cell) / members.size())));
        }

        assertThat(parts).hasSize(replicas / 3).allSatisfy((_, links) -> {
            assertThat(links.getCount()).isLessThanOrEqualTo(7);
            assertThat(links.getSum() * parts.size() / gatewaysInZone).isCloseTo(1, within(0.03));
        });
    }

    @ParameterizedTest
    @CsvSource({"400, 96, 1", "400, 97, 1", "400, 200, 1", "400, 200, 4", "50, 40, 10"})
    void aReplicaLiesInAboutTwelveSlicesHoweverManyGatewaysShareItsCell(int replicas, int gateways, int mostOverLeast) {
        Random random = new Random(gateways);
        List<GatewayLoad> reports = IntStream.range(0, gateways)
                .mapToObj(id -> new GatewayLoad(id, random.nextLong(1000, 1000L * mostOverLeast + 1), null))
                .toList();
        GatewayLoads loads = new GatewayLoads();
        reports.forEach(report -> loads.report(report, 0));
        Roster roster = roster(ids(replicas));

        Map<String, Long> loadedLinks = reports.stream()
                .map(report -> dealer.deal(roster, loads.report(report, 0), Health.WELL, 0))
                .flatMap(share -> ids(replicas).stream()
                        .filter(id -> share.cellParts().get(share.owners().cellOf(id)) > 0
                                && !share.leftToOthers().contains(id)))
                .collect(groupingBy(id -> id, counting()));

        assertThat(loadedLinks)
                .hasSize(replicas)
                .allSatisfy((_, links) -> assertThat(links).isBetween(8L, 16L));
    }

    @ParameterizedTest
    @CsvSource({"400,4,4", "400,48,4", "400,200,2", "40,90,2", "100,400,4"})
    void gatewaysThatEachListAPartOfTheFleetLeaveNoReplicaIdleOrCrowded(int replicas, int gateways, int parts) {
        Random random = new Random(gateways);
        List<GatewayLoad> reports = Stream.generate(() -> new GatewayLoad(random.nextLong(), 0, null))
                .limit(gateways)
                .toList();
        GatewayLoads loads = new GatewayLoads();
        reports.forEach(report -> loads.report(report, 0));
        List<String> ids = ids(replicas);
        Owners owners = Owners.of(ids);

        List<String> loaded = new ArrayList<>();
        for (int i = 0; i < gateways; i++) {
            List<String> listed = ids.subList(i % parts * replicas / parts, (i % parts + 1) * replicas / parts);
            Set<String> spares =
                    ShareDealer.outsideSliceOfList(Set.copyOf(listed), owners, loads.report(reports.get(i), 0));
            listed.stream().filter(id -> !spares.contains(id)).forEach(loaded::add);
        }

        assertThat(loaded.stream().collect(groupingBy(id -> id, counting())))
                .hasSize(replicas)
                .allSatisfy((_, links) -> assertThat(links).isLessThanOrEqualTo(24));
    }

    @Test
    void oneOfSixteenGatewaysLinksToTwoCellsWhichHaveTwoOwnersOfEveryShard() {
        FleetShare share = deal(ids(400), Health.WELL, 0);

        List<String> linked = share.linked().stream().map(Endpoint::host).toList();
        assertThat(cellsOf(share)).isEqualTo(2);
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            assertThat(share.owners().of(shard)).filteredOn(linked::contains).hasSize(2);
        }
    }

    @Test
    void gatewaySendsToItsOwnZoneAndLinksToACellOfEachOther() {
        List<String> ids = IntStream.range(0, 600)
                .mapToObj(i -> "abc".charAt(i % 3) + "-" + i)
                .toList();

        FleetShare share =
                new ShareDealer("b").deal(Rosters.inZones(ids, id -> new Endpoint(id, 1)), SIXTEENTH, Health.WELL, 0);

        Owners owners = share.owners();
        assertThat(IntStream.range(0, 100).mapToObj(i -> owners.zoneOfCell(share.cellAt(i / 100.0))))
                .containsOnly("b");
        assertThat(share.linked().stream()
                        .map(port -> owners.cellOf(port.host()))
                        .distinct()
                        .map(owners::zoneOfCell))
                .containsExactlyInAnyOrder("a", "b", "b", "c");
    }

    @Test
    void smallFleetIsUsedWhole() {
        assertThat(deal(ids(80), Health.WELL, 0).linked()).hasSize(80);
    }

    @Test
    void lossAndReturnOfMostReplicasOpensNoLinkToAnotherCell() {
        FleetShare before = deal(ids(400), Health.WELL, 0);

        FleetShare during = deal(ids(160), Health.WELL, 20 * SECOND);
        FleetShare after = deal(ids(400), Health.WELL, 40 * SECOND);

        assertThat(before.linked()).containsAll(during.linked()).isEqualTo(after.linked());
        assertThat(during.cellParts()).isEqualTo(before.cellParts());
    }

    @Test
    void cellThatIsNoLongerNeededLingersAndIsThenDropped() {
        FleetShare before = deal(ids(400), Health.WELL, 0);
        var elsewhere = new LoadStretch(0.8, 0.8625, 16);

        assertThat(dealer.deal(roster(ids(400)), elsewhere, Health.WELL, SECOND).linked())
                .containsAll(before.linked());
        assertThat(dealer.deal(roster(ids(400)), elsewhere, Health.WELL, ShareDealer.LINGER_NANOS)
                        .linked())
                .doesNotContainAnyElementsOf(before.linked());
    }

    @Test
    void deadShareWidensAtOnceAndNarrowsAfterwards() {
        assertThat(cellsOf(deal(ids(400), Health.DEAD, 0))).isEqualTo(3);
        for (int second = 1; second < 10; second++) {
            deal(ids(400), Health.DEAD, second * SECOND);
        }

        assertThat(cellsOf(deal(ids(400), Health.WELL, 10 * SECOND))).isEqualTo(8);
        assertThat(cellsOf(deal(ids(400), Health.WELL, 30 * SECOND))).isEqualTo(2);
    }

    private FleetShare deal(List<String> live, Health health, long nowNanos) {
        return dealer.deal(roster(live), SIXTEENTH, health, nowNanos);
    }

    private static long cellsOf(FleetShare share) {
        return share.linked().stream()
                .map(port -> share.owners().cellOf(port.host()))
                .distinct()
                .count();
    }

    private static Roster roster(List<String> ids) {
        return Rosters.of(1, ids, id -> new Endpoint(id, 1));
    }

    private static List<String> ids(int count) {
        return IntStream.range(0, count).mapToObj(i -> "replica-" + i).toList();
    }
}
