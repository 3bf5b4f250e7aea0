package tipfleet.storage.duty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.shard.Owners;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.SortedRun;

class DutiesTest {
    private static final SortedRun RUN = new SortedRun(Indexes.HISTORY, 0, 31, 1, Shards.SLOT_BITS);

    private final Owners owners = Owners.of(ids(0, 40));

    @Test
    void everyJobHasExactlyOneReplicaWithEachTurn() {
        List<Duties> fleet = duties(owners.replicas().subList(5, 30));

        for (long job : List.of(0L, 7L, 35L, -1L, Long.MIN_VALUE)) {
            assertThat(fleet.stream().map(each -> each.turn(job)))
                    .containsExactlyInAnyOrderElementsOf(
                            IntStream.range(0, 25).boxed().toList());
        }
    }

    @Test
    void benchingAReplicaMovesOnlyItsOwnJobs() {
        List<Duties> before = duties(owners.replicas());
        List<Duties> after = duties(owners.replicas().subList(0, 39));

        assertThat(LongStream.range(0, 400).filter(job -> firstAt(before, job) != firstAt(after, job)))
                .hasSize(10);
    }

    @ParameterizedTest
    @ValueSource(ints = {40, 400})
    void withMostReplicasDeadEveryPartHasOneUploaderAndEverySearchALiveHolder(int size) {
        Owners all = Owners.of(ids(0, size));
        List<String> live = ids(0, size * 2 / 5);
        List<Duties> fleet = live.stream()
                .map(id -> new Duties(id, all, Set.copyOf(live), live))
                .toList();

        RUN.parts().forEach(part -> {
            List<Integer> turns = fleet.stream().map(each -> each.turn(part)).toList();
            assertThat(turns).containsOnlyOnce(0);
            Duties asker = fleet.get(turns.indexOf(Duties.NEVER));
            assertThat(asker.holders(RUN.kind(), part.firstPoint())).contains(live.get(turns.indexOf(0)));
        });
    }

    @Test
    void anOldHeaderIsAskedOfItsOwnerInThisCellFirst() {
        Owners all = Owners.of(ids(0, 400));
        Duties asker = new Duties("replica-0", all, all.replicas());

        assertThat(RUN.parts()
                        .filter(part -> !all.of(Indexes.BLOCKS.base().shard(part.index()))
                                .contains("replica-0"))
                        .map(part -> all.cellOf(asker.holders(Indexes.BLOCKS.base(), part.firstPoint())
                                .getFirst())))
                .containsOnly(all.cellOf("replica-0"));
    }

    @Test
    void benchingMovesNoShard() {
        List<String> active = owners.replicas().subList(0, 15);

        assertThat(duties(active)
                        .getFirst()
                        .keepsSameAs(duties(owners.replicas()).getFirst()))
                .isTrue();
    }

    @Test
    void searchesStillFindAnOldOwnerJustAfterATenthIsReplaced() {
        List<String> live = ids(4, 44);
        Duties asker = new Duties("replica-43", Owners.of(ids(0, 44)), Set.copyOf(live), ids(4, 40));

        RUN.parts().forEach(part -> {
            List<String> withData = owners.of(RUN.kind().shard(part.index())).stream()
                    .filter(live::contains)
                    .toList();
            if (!withData.isEmpty()) {
                assertThat(asker.holders(RUN.kind(), part.firstPoint())).containsAnyElementsOf(withData);
            }
        });
    }

    private static List<String> ids(int from, int to) {
        return IntStream.range(from, to).mapToObj(i -> "replica-" + i).toList();
    }

    private List<Duties> duties(List<String> active) {
        return active.stream().map(id -> new Duties(id, owners, active)).toList();
    }

    private static int firstAt(List<Duties> fleet, long job) {
        return fleet.stream().map(each -> each.turn(job)).toList().indexOf(0);
    }
}
