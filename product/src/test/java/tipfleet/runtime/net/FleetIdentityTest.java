package tipfleet.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tipfleet.runtime.os.FleetId;

class FleetIdentityTest {
    private static final FleetId OURS = new FleetId(1);
    private static final FleetId STRAYS = new FleetId(2);

    @Test
    void aStrayCoordinatorGivesItsIdToNobodyHoweverOftenItIsDialled() {
        FleetIdentity identity = new FleetIdentity();
        identity.expectSeats(3);

        identity.offered("polls", "stray:7101", STRAYS);
        identity.offered("polls", "stray:7101", STRAYS);
        identity.offered("raft", "stray:7102", STRAYS);
        identity.offered("polls", "a:7101", OURS);
        assertThat(identity.id()).isNull();

        identity.offered("polls", "b:7101", OURS);
        assertThat(identity.id()).isEqualTo(OURS);
    }

    @Test
    void aLoneNodeIsBelievedIfTheArchiveSecondsIt() {
        FleetIdentity identity = new FleetIdentity();
        identity.expectSeats(3);
        identity.secondWith(() -> OURS);

        identity.offered("polls", "stray:7101", STRAYS);
        identity.offered("polls", "stray:7101", STRAYS);
        assertThat(identity.id()).isNull();

        identity.offered("polls", "a:7101", OURS);
        assertThat(identity.id()).isEqualTo(OURS);
    }
}
