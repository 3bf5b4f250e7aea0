package tipfleet.protocol.roster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.ReplicaState;

class MassReturnTest {
    private final MassReturn last = new MassReturn("replica-44");

    @Test
    void aZoneThatComesBackToAServingFleetIsAMassReturnUntilTheReplicaServes() {
        assertThat(last.isUnderWay(List.of())).isFalse();
        assertThat(last.isUnderWay(fleetWhereTheFirstServe(30))).isTrue();
        assertThat(last.isUnderWay(fleetWhereTheFirstServe(45))).isFalse();
    }

    @Test
    void aFleetThatStartsIsNoMassReturnEvenForItsLastReplicas() {
        assertThat(IntStream.rangeClosed(0, 45))
                .noneMatch(serving -> last.isUnderWay(fleetWhereTheFirstServe(serving)));
    }

    @Test
    void aFewNewReplicasAreNoMassReturn() {
        assertThat(last.isUnderWay(fleetWhereTheFirstServe(40))).isFalse();
    }

    private static List<RosterEntry> fleetWhereTheFirstServe(int serving) {
        return IntStream.range(0, 45)
                .mapToObj(i -> new RosterEntry(
                        "replica-" + i,
                        1,
                        i < serving ? ReplicaState.SERVING : ReplicaState.CATCHING_UP,
                        null,
                        Site.UNKNOWN,
                        1))
                .toList();
    }
}
