package tipfleet.serving.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.protocol.Timing.MILLISECOND;

import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class OwnRoundsTest {
    private static final InetAddress CRAWLER = InetAddress.ofLiteral("192.0.2.1");
    private static final InetAddress WALLET = InetAddress.ofLiteral("192.0.2.2");

    private boolean busy = true;
    private final OwnRounds rounds = new OwnRounds(() -> busy, 0);
    private final Queue<Long> begunNanos = new ArrayDeque<>();
    private long nowNanos;
    private long lastTookNanos;
    private int ended;
    private int refused;

    @Test
    void atThreeTimesItsCapacityABusyMachineEndsAsManyRoundsAndEndsThemQuickly() {
        run(3000, 3);
        ended = 0;

        run(1000, 3);

        assertThat(ended).isEqualTo(1000);
        assertThat(lastTookNanos).isLessThan(OwnRounds.TARGET_NANOS * 5 / 4);
    }

    @Test
    void aMachineWithTimeToSpareRefusesNoneHoweverSlowTheyAre() {
        busy = false;

        run(1000, 3);

        assertThat(refused).isZero();
    }

    @Test
    void aBurstOnABusyMachineWhoseRoundsAreQuickIsNotRefused() {
        run(1000, 1);

        run(1, 200);

        assertThat(refused).isZero();
    }

    @Test
    void aClientWithNoOpenRoundIsAdmittedBesideOneThatFillsTheLimit() {
        run(3000, 3);

        assertThat(rounds.admits(CRAWLER)).isFalse();
        assertThat(rounds.admits(WALLET)).isTrue();
    }

    /** The machine ends one round in each millisecond, and none in less than 25 ms. */
    private void run(int millis, int offeredEach) {
        for (int i = 0; i < millis; i++, nowNanos += MILLISECOND) {
            if (!begunNanos.isEmpty() && nowNanos - begunNanos.element() >= 25 * MILLISECOND) {
                lastTookNanos = nowNanos - begunNanos.element();
                rounds.ended(CRAWLER, begunNanos.remove(), nowNanos);
                ended++;
            }
            for (int call = 0; call < offeredEach; call++) {
                if (rounds.admits(CRAWLER)) {
                    rounds.begun(CRAWLER);
                    begunNanos.add(nowNanos);
                } else {
                    refused++;
                }
            }
        }
    }
}
