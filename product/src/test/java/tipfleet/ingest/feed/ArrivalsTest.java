package tipfleet.ingest.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.protocol.Timing.SECOND;

import org.junit.jupiter.api.Test;
import tipfleet.protocol.ledger.Hash;

class ArrivalsTest {
    private static final Hash BLOCK = new Hash(1, 0, 0, 0);

    private long now;
    private final Arrivals arrivals = new Arrivals(() -> now);

    @Test
    void aBranchIsHeldFromItsFirst202AndNotFromARepeat() {
        arrivals.answered(BLOCK, false);
        now += SECOND;
        arrivals.answered(BLOCK, true);
        now += SECOND;
        arrivals.answered(BLOCK, true);
        assertThat(arrivals.holdBranch(BLOCK)).isTrue();

        now += SECOND / 2;
        assertThat(arrivals.holdBranch(BLOCK)).isFalse();
    }

    @Test
    void aRetryHoldsItAfterALongTimeWithNoLeader() {
        arrivals.answered(BLOCK, true);
        now += 60 * SECOND;
        arrivals.leaderFound();
        arrivals.begin();
        assertThat(arrivals.holdBranch(BLOCK)).isTrue();
    }

    @Test
    void aSlowPostHoldsItButAStreamOfPostsDoesNot() {
        arrivals.answered(BLOCK, true);
        try (var _ = arrivals.begin()) {
            now += 60 * SECOND;
            arrivals.begin();
            assertThat(arrivals.holdBranch(BLOCK)).isTrue();
        }
        assertThat(arrivals.holdBranch(BLOCK)).isFalse();
    }
}
