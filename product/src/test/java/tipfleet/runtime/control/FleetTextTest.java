package tipfleet.runtime.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.message.NodeReport;

class FleetTextTest {
    private final FleetView view = new FleetView(
            null,
            new FleetView.TipView(8, new Hash(1, 0, 0, 0), 1, 0, 0),
            IntStream.range(0, 1000).mapToObj(FleetTextTest::replica).toList(),
            "c0",
            List.of(),
            null,
            List.of("replica-12"),
            List.of(),
            List.of(),
            null,
            List.of(),
            new FleetView.Storage(999, 12, 1, 4_500, 3, 1_234),
            1,
            List.of(new FleetView.Zone("west", 1000, 999, 3, 1, 42, false)),
            List.of());

    @Test
    void aLargeFleetListsOnlyWhatNeedsALook() {
        assertThat(FleetText.status(view, false))
                .contains("999 serving, 1 benched", "and 998 more")
                .containsPattern("west +999 of 1000 +42% +3 +1")
                .containsPattern("replica-12 +serving +west +1.25 of 2.00 GB +0.5.0 +holds the tip back");
        assertThat(FleetText.status(view, true).lines().filter(line -> line.startsWith("replica-")))
                .hasSize(1000);
    }

    @Test
    void copiesAndTheArchivesLagAreShown() {
        assertThat(FleetText.status(view, false))
                .contains("the tip is at 999 replicas; the head at 12 replicas and 1 feeds")
                .contains("3 blocks and 4.5 s of records behind; 1,234 reads");
    }

    @Test
    void nobodyIsSaidToServeBeforeTheFirstTip() {
        FleetView empty = new FleetView(
                "c0",
                null,
                List.of(replica(1)),
                "c0",
                List.of(),
                null,
                List.of(),
                List.of(),
                List.of(),
                null,
                List.of(),
                null,
                1,
                List.of(),
                List.of());

        assertThat(FleetText.status(empty, true)).doesNotContain("serving").contains("1 awaiting a block");
    }

    @Test
    void aReplicasWordsCannotControlTheTerminal() {
        assertThat(FleetText.status(view, false)).contains("full??[2J");
    }

    private static FleetView.Replica replica(int number) {
        boolean troubled = number == 7;
        return new FleetView.Replica(
                "replica-" + number,
                troubled ? ReplicaState.BENCHED : ReplicaState.SERVING,
                "west",
                false,
                null,
                null,
                troubled ? "full\n\033[2J" : null,
                new NodeReport("0.5.0", 1_250_000_000, 2_000_000_000, 0, 0));
    }
}
