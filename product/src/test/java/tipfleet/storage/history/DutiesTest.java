package tipfleet.storage.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.shard.Owners;

class DutiesTest {
    private final Owners owners =
            Owners.of(IntStream.range(0, 40).mapToObj(i -> "replica-" + i).toList());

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

    private List<Duties> duties(List<String> active) {
        return active.stream().map(id -> new Duties(id, owners, active)).toList();
    }

    private static int firstAt(List<Duties> fleet, long job) {
        return fleet.stream().map(each -> each.turn(job)).toList().indexOf(0);
    }
}
