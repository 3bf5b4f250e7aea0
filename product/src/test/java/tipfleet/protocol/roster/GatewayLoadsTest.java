package tipfleet.protocol.roster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class GatewayLoadsTest {
    private final GatewayLoads loads = new GatewayLoads();

    @Test
    void stretchesLieEndToEndInProportionToTheRates() {
        loads.report(new GatewayLoad(2, 2_900, null), 0);

        assertThat(loads.report(new GatewayLoad(1, 900, null), 0)).isEqualTo(new LoadStretch(0, 0.25, 2));
        assertThat(loads.report(new GatewayLoad(2, 2_900, null), 0)).isEqualTo(new LoadStretch(0.25, 1, 2));
    }

    @Test
    void idleGatewaysAreSpreadEvenlyAndSoAreThoseWithNonsenseRates() {
        loads.report(new GatewayLoad(1, 0, null), 0);

        assertThat(loads.report(new GatewayLoad(2, Long.MIN_VALUE, null), 0)).isEqualTo(new LoadStretch(0.5, 1, 2));
    }

    @Test
    void silentGatewaysPartGoesToTheOthers() {
        loads.report(new GatewayLoad(1, 5_000, null), 0);

        assertThat(loads.report(new GatewayLoad(2, 5_000, null), GatewayLoads.FORGOTTEN_AFTER + 1))
                .isEqualTo(LoadStretch.WHOLE);
    }

    @Test
    void eachZoneHasALineOfItsOwn() {
        loads.report(new GatewayLoad(1, 5_000, "a"), 0);
        loads.report(new GatewayLoad(2, 5_000, "b"), 0);

        assertThat(loads.report(new GatewayLoad(3, 5_000, "a"), 0)).isEqualTo(new LoadStretch(0.5, 1, 3, 2, false));
    }

    @Test
    void aZoneStandsAsideOnlyWhileItsPollsStallFarMoreThanInEveryOther() {
        GatewayLoad lossy = new GatewayLoad(1, 0, "a", 12);
        assertThat(loads.report(lossy, 0).standAside()).isFalse();

        assertThat(loads.report(new GatewayLoad(2, 0, "b", 2), 0).standAside()).isFalse();
        assertThat(loads.report(lossy, 0).standAside()).as("one of two zones").isFalse();

        assertThat(loads.report(new GatewayLoad(3, 0, "c", 2), 0).standAside()).isFalse();
        assertThat(loads.report(new GatewayLoad(1, 0, "a", 6), 0).standAside()).isFalse();
        assertThat(loads.report(lossy, 0).standAside()).isTrue();
        assertThat(loads.report(new GatewayLoad(1, 0, "a", 6), 0).standAside()).isTrue();

        assertThat(loads.report(new GatewayLoad(3, 0, "c", 9), 0).standAside()).isFalse();
        assertThat(loads.report(lossy, 0).standAside()).isFalse();
    }

    @Test
    void oneSlowGatewayDoesNotPutItsZoneAside() {
        for (int id = 0; id < 6; id++) {
            loads.report(new GatewayLoad(id, 0, "zone-" + id % 3, 1), 0);
        }

        assertThat(loads.report(new GatewayLoad(0, 0, "zone-0", 50), 0).standAside())
                .isFalse();
        assertThat(loads.report(new GatewayLoad(3, 0, "zone-0", 50), 0).standAside())
                .isTrue();
    }

    @Test
    void oneStarvedGatewayStandsAsideUntilItTriesAgain() {
        reportSound(3);

        assertThat(standsAside(0, "a", true)).isTrue();
        assertThat(standsAside(1, "a", false)).isFalse();
        assertThat(standsAside(0, "a", false)).isFalse();
    }

    @Test
    void starvedGatewaysReturnOnceTheyAreMoreThanAFifth() {
        reportSound(12);
        assertThat(standsAside(0, "a", true)).isTrue();
        assertThat(standsAside(1, "a", true)).isTrue();

        assertThat(standsAside(2, "a", true)).isFalse();
        assertThat(standsAside(0, "a", true)).isFalse();
    }

    @Test
    void onlyGatewayOfAZoneStaysThoughItIsStarved() {
        reportSound(9);

        assertThat(standsAside(9, "b", true)).isFalse();
    }

    @Test
    void starvedGatewayStaysWhileTheOtherReachesNoReplica() {
        loads.report(withReadyReplicas(0), 0);
        assertThat(standsAside(0, "a", true)).isFalse();

        loads.report(withReadyReplicas(1), 0);
        assertThat(standsAside(0, "a", true)).isTrue();
    }

    @Test
    void starvedGatewayReturnsOnceTheOtherHasMissedAReport() {
        reportSound(2);
        var starved = new GatewayLoad(0, 0, "a", 0, true, null);

        assertThat(loads.report(starved, GatewayLoads.REPORT_INTERVAL).standAside())
                .isTrue();
        assertThat(loads.report(starved, 3 * GatewayLoads.REPORT_INTERVAL / 2).standAside())
                .isFalse();
    }

    private static GatewayLoad withReadyReplicas(int ready) {
        var traffic = new GatewayReport.Traffic(0, null, Map.of(), Map.of());
        return new GatewayLoad(1, 0, "a", 0, false, new GatewayReport("other:8080", "a", "1", 0, 3, ready, traffic));
    }

    private void reportSound(int gateways) {
        for (int id = 0; id < gateways; id++) {
            standsAside(id, "a", false);
        }
    }

    private boolean standsAside(int id, String zone, boolean starved) {
        return loads.report(new GatewayLoad(id, 0, zone, 0, starved, null), 0).standAside();
    }
}
