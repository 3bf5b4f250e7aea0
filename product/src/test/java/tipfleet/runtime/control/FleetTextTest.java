package tipfleet.runtime.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.ReplicaState;

class FleetTextTest {
    private final FleetView view = new FleetView(
            null,
            null,
            IntStream.range(0, 1000).mapToObj(FleetTextTest::replica).toList(),
            "c0",
            List.of(),
            null,
            List.of("replica-12"),
            List.of(),
            List.of(),
            null);

    @Test
    void aLargeFleetListsOnlyWhatNeedsALook() {
        assertThat(FleetText.status(view, false))
                .contains("999 serving, 1 benched", "and 998 more")
                .containsPattern("replica-12 +serving +holds the tip back");
        assertThat(FleetText.status(view, true).lines().filter(line -> line.startsWith("replica-")))
                .hasSize(1000);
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
                false,
                null,
                null,
                troubled ? "full\n\033[2J" : null);
    }
}
