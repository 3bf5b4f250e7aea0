package tipfleet.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tipfleet.protocol.Timing;
import tipfleet.runtime.os.FleetId;

class FleetIdentityTest {
    private static final FleetId OURS = new FleetId(1);
    private static final FleetId STRAYS = new FleetId(2);

    @Test
    void aStrayCoordinatorGivesItsIdToNobodyHoweverOftenItIsDialled() {
        FleetIdentity identity = new FleetIdentity();
        identity.expectSeats(3);

        identity.offered("polls", "stray:7101", STRAYS, 0);
        identity.offered("polls", "stray:7101", STRAYS, 0);
        identity.offered("raft", "stray:7102", STRAYS, 0);
        identity.offered("polls", "a:7101", OURS, 0);
        assertThat(identity.id()).isNull();

        identity.offered("polls", "b:7101", OURS, 0);
        assertThat(identity.id()).isEqualTo(OURS);
    }

    @Test
    void aLoneNodeIsBelievedIfTheArchiveSecondsIt() {
        FleetIdentity identity = new FleetIdentity();
        identity.expectSeats(3);
        identity.secondWith(() -> OURS);

        identity.offered("polls", "stray:7101", STRAYS, 0);
        identity.offered("polls", "stray:7101", STRAYS, 60 * Timing.SECOND);
        assertThat(identity.id()).isNull();

        identity.offered("polls", "a:7101", OURS, 60 * Timing.SECOND);
        assertThat(identity.id()).isEqualTo(OURS);
    }

    @Test
    void aGatewayThatFindsOnlyOneSeatWhereItsSettingsSayTakesItsIdAfterAWhile() {
        FleetIdentity identity = new FleetIdentity();
        identity.expectSeats(3);

        identity.offered("polls", "a:7101", OURS, 0);
        assertThat(identity.id()).isNull();

        identity.offered("polls", "a:7101", OURS, 2 * Timing.SECOND);
        assertThat(identity.id()).isEqualTo(OURS);
    }
}
