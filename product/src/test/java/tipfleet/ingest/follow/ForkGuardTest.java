package tipfleet.ingest.follow;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tipfleet.protocol.ledger.Hash;

class ForkGuardTest {
    private static final Hash OLD = new Hash(0, 0, 0, 1);
    private static final Hash NEW = new Hash(0, 0, 0, 2);

    private final ForkGuard guard = new ForkGuard();

    @Test
    void aHeadThatTheNodeHadMayBeReplacedAtOnce() {
        guard.nodeHas(OLD);
        guard.fleetHeadIs(OLD, 0);

        assertThat(guard.mayReplaceHead(12, 0)).isTrue();
    }

    @Test
    void anotherFollowersHeadStandsUntilItHasBeenStillForThreeIntervals() {
        guard.nodeHas(OLD);
        guard.fleetHeadIs(OLD, 0);
        guard.fleetHeadIs(NEW, SECONDS.toNanos(100));
        guard.fleetHeadIs(NEW, SECONDS.toNanos(130));

        assertThat(guard.mayReplaceHead(12, SECONDS.toNanos(135))).isFalse();
        assertThat(guard.mayReplaceHead(12, SECONDS.toNanos(136))).isTrue();
    }
}
