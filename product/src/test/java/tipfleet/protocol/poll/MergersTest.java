package tipfleet.protocol.poll;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.roster.Roster;
import tipfleet.protocol.roster.RosterEntry;
import tipfleet.protocol.roster.Site;

class MergersTest {
    private final List<RosterEntry> replicas = IntStream.range(0, 400)
            .mapToObj(i ->
                    new RosterEntry("replica-" + i, 1, ReplicaState.SERVING, null, new Site("zone-" + i % 3, 0), 1))
            .toList();

    @Test
    void aFewReplicasOfEachZoneMergeForItAndPollTheNodesThemselves() {
        Map<RosterEntry, Long> fronts = replicas.stream()
                .map(front -> mergerOf(front, replicas))
                .filter(Objects::nonNull)
                .collect(groupingBy(merger -> merger, counting()));

        assertThat(fronts.values()).hasSize(21).allMatch(count -> count <= 32);
        for (RosterEntry front : replicas) {
            RosterEntry merger = mergerOf(front, replicas);
            assertThat(
                            merger == null
                                    ? fronts.containsKey(front)
                                    : merger.site().equals(front.site()))
                    .isTrue();
        }
    }

    @Test
    void theLossOfAZoneMovesFewFrontsOfTheOthers() {
        List<RosterEntry> left = replicas.stream()
                .filter(entry -> !"zone-0".equals(entry.site().zone()))
                .toList();

        assertThat(left)
                .filteredOn(front -> !Objects.equals(mergerOf(front, left), mergerOf(front, replicas)))
                .hasSizeLessThan(left.size() / 3);
    }

    @Test
    void fewFrontsAndThoseOfAZoneWithNoReplicaPollTheNodes() {
        assertThat(mergerOf(replicas.getFirst(), replicas.subList(0, Mergers.MOST_UNMERGED)))
                .isNull();
        assertThat(new Mergers("gateway", "far", "zone-9").choose(new Roster(1, replicas), 10))
                .isNull();
        assertThat(new Mergers("gateway", "early", null).choose(Roster.EMPTY, 10))
                .isNull();
    }

    @Test
    void aMergerAnswersOnlyByAPollThatLeftLaterAndHasProvedATip() {
        PollMerger merger = new PollMerger();
        List<MergedProof> proofs = new ArrayList<>();
        TipId tip = new TipId(1, 5, 10, new Hash(1, 0, 0, 0));
        merger.polled(proofs::add, new Poll(70), 8, 0);
        merger.polled(proofs::add, new Poll(71), 9, 0);

        merger.decided(new PollResult(7, tip), 0);
        merger.decided(new PollResult(8, null), 0);
        merger.decided(new PollResult(9, tip), 500);

        assertThat(proofs).containsExactly(new MergedProof(71, tip, 500));
    }

    private static RosterEntry mergerOf(RosterEntry front, List<RosterEntry> all) {
        return new Mergers("replica", front.id(), front.site().zone())
                .choose(new Roster(1, all), Mergers.neededBy(all.size()));
    }
}
