package tipfleet.ingest.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.protocol.Timing.SECOND;

import java.util.List;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ChainEvent;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.chain.ForkOffer;
import tipfleet.protocol.chain.GrowingChain;

class ArrivalsTest {
    private final GrowingChain ledger = new GrowingChain(8);
    private final BlockInfo half = ledger.childOf(ledger.add(null));
    private final Chain chain = ledger.get().apply(new ChainEvent.BlockStaged(half, Finality.NONE, true));

    private long now;
    private final Arrivals arrivals = new Arrivals(() -> now);

    @Test
    void aBranchIsHeldFromItsFirstTwo202sAndNotFromMore() {
        for (int posts = 0; posts < 3; posts++) {
            now += SECOND;
            arrivals.accepted(half.hash(), true);
        }
        assertThat(arrivals.holdBranch(chain)).isTrue();

        now += SECOND / 2;
        assertThat(arrivals.holdBranch(chain)).isFalse();
    }

    @Test
    void aPostThatBeginsAfterTheLastOfTheBranchHoldsItHoweverLateOrSlow() {
        arrivals.branchPosted(false);
        now += 60 * SECOND;
        try (var _ = arrivals.begin()) {
            now += 60 * SECOND;
            assertThat(arrivals.holdBranch(chain)).isTrue();
        }
        assertThat(arrivals.holdBranch(chain)).isFalse();
    }

    @Test
    void aRepeatThatWaitsForTheDiskHoldsItUntilAnotherFeedTakesThatBlock() {
        arrivals.begin().brings(List.of(half.header()));
        now += 60 * SECOND;
        assertThat(arrivals.holdBranch(chain)).isTrue();

        arrivals.takenElsewhere(half.header());
        assertThat(arrivals.holdBranch(chain)).isFalse();
    }

    @Test
    void aSlowPostHoldsItButAStreamOfRepeatsDoesNot() {
        for (int posts = 0; posts < 3; posts++) {
            arrivals.accepted(half.hash(), true);
        }
        try (var _ = arrivals.begin()) {
            now += 60 * SECOND;
            arrivals.begin();
            assertThat(arrivals.holdBranch(chain)).isTrue();
        }
        assertThat(arrivals.holdBranch(chain)).isFalse();
    }

    @Test
    void pollsHereDoNotHideAPostThatContinuesABranchFromAnotherFeed() {
        now += 60 * SECOND;
        arrivals.branchPosted(false);
        for (int polls = 0; polls < 3; polls++) {
            arrivals.accepted(half.parent(), false);
        }

        arrivals.begin();
        now += 3 * SECOND;

        assertThat(arrivals.holdBranch(chain)).isTrue();
    }

    @Test
    void aForkWhosePostHangsIsOffered() {
        ForkOffer fork = new ForkOffer(half, 1);
        arrivals.begin().offers(fork);
        assertThat(arrivals.stuckFork()).isNull();

        now += 5 * SECOND;
        assertThat(arrivals.stuckFork()).isEqualTo(fork);
    }

    @Test
    void norDoesAPostThatWasStuckWhenTheBranchWentOn() {
        arrivals.begin();
        now += 5 * SECOND;
        arrivals.branchPosted(false);

        assertThat(arrivals.holdBranch(chain)).isFalse();
    }

    @Test
    void theNextBlockSentAheadHoldsItUntilARepeat() {
        arrivals.begin().brings(List.of(ledger.childOf(half).header()));
        now += 5 * SECOND;
        arrivals.branchPosted(false);
        assertThat(arrivals.holdBranch(chain)).isTrue();

        arrivals.branchPosted(true);
        assertThat(arrivals.holdBranch(chain)).isFalse();
    }
}
