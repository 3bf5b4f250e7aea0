package tipfleet.ingest.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.protocol.Timing.MILLISECOND;
import static tipfleet.protocol.Timing.SECOND;

import org.junit.jupiter.api.Test;

class BranchEndTest {
    private final BranchEnd end = new BranchEnd();

    @Test
    void aLiveLedgersBranchEndsSoonAfterItHasOutgrownTheHead() {
        end.blockCame(false, 0);
        assertThat(end.isReached(2 * SECOND)).isFalse();

        end.blockCame(true, 2 * SECOND);

        assertThat(end.isReached(2_400 * MILLISECOND)).isFalse();
        assertThat(end.isReached(2_500 * MILLISECOND)).isTrue();
    }

    @Test
    void aLedgerThatNeverPausesDoesNotPutTheEndOff() {
        for (long now = 0; now <= 500 * MILLISECOND; now += 100 * MILLISECOND) {
            end.blockCame(true, now);
        }

        assertThat(end.isReached(520 * MILLISECOND)).isTrue();
    }

    @Test
    void aBranchThatStaysLowerEndsAfterAPause() {
        end.blockCame(false, SECOND);

        assertThat(end.isReached(3_900 * MILLISECOND)).isFalse();
        assertThat(end.isReached(4 * SECOND)).isTrue();
    }
}
