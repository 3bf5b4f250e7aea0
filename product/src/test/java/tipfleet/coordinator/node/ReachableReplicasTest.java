package tipfleet.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.protocol.Timing.MILLISECOND;
import static tipfleet.protocol.Timing.SECOND;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReachableReplicasTest {
    private int renewing = 10;
    private int links = 10;
    private long now;
    private final ReachableReplicas reachable = new ReachableReplicas(() -> links, since -> renewing);

    @Test
    void aLeaderThatMostHaveStoppedRenewingWithDoubtsItselfOnce() {
        pass(true, 2);
        renewing = 5;
        pass(true, 2);
        assertThat(reachable.size()).isEqualTo(10);

        renewing = 4;
        pass(true, 1);
        assertThat(reachable.size()).isEqualTo(4);
        pass(false, 1);
        assertThat(reachable.size()).as("so that it is not made the heir").isEqualTo(4);

        for (int second = 0; second < 20; second++) {
            pass(true, second == 0 ? 4 : 1);
            assertThat(reachable.size()).isEqualTo(10);
        }
    }

    /** Each renewal is fresh when it comes, but with the longer delay its replica is silent 100 ms later. */
    @ParameterizedTest
    @CsvSource({"300, 10", "800, 0"})
    void aReplicaIsReachedOnlyWhileItIsNotSilent(int proofAgeMillis, int reached) {
        var leader = new ReachableReplicas(() -> links, since -> {
            long arrived = now - 200 * MILLISECOND;
            return ReachableReplicas.countsFrom(arrived, arrived - proofAgeMillis * MILLISECOND) >= since ? links : 0;
        });
        for (; now < 2 * SECOND; now += ReachableReplicas.LOOK_INTERVAL) {
            leader.look(true, now);
        }

        assertThat(leader.size()).isEqualTo(reached);
    }

    @Test
    void aFollowerExpectsNoRenewals() {
        renewing = 0;
        pass(false, 10);
        assertThat(reachable.size()).isEqualTo(10);
    }

    @Test
    void anOverloadedLeaderDoesNotBlameTheNetwork() {
        renewing = 0;
        for (int look = 0; look < 10; look++) {
            now += SECOND;
            reachable.look(true, now);
            assertThat(reachable.size()).isEqualTo(10);
        }
    }

    @Test
    void aStormOfJoinsIsNoSignOfBeingCutOff() {
        pass(true, 2);
        for (int look = 0; look < 50; look++) {
            links += look < 20 ? 100 : 0;
            renewing = links / 3;
            now += ReachableReplicas.LOOK_INTERVAL;
            reachable.look(true, now);
            assertThat(reachable.size()).isEqualTo(links);
        }
    }

    private void pass(boolean leading, int seconds) {
        for (long end = now + seconds * SECOND; now < end; now += ReachableReplicas.LOOK_INTERVAL) {
            reachable.look(leading, now);
        }
    }
}
