package tipfleet.ingest.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.protocol.Timing.SECOND;

import java.util.List;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ChainEvent;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.chain.GrowingChain;

class ArrivalsTest {
    private final GrowingChain ledger = new GrowingChain(8);
    private final BlockInfo half = ledger.childOf(ledger.add(null));
    private final Chain chain = ledger.get().apply(new ChainEvent.BlockStaged(half, Finality.NONE, true));

    private long now;
    private final Arrivals arrivals = new Arrivals(() -> now);

    @Test
    void aBranchIsHeldFromItsFirst202AndNotFromARepeat() {
        arrivals.accepted(half.hash());
        now += SECOND;
        arrivals.accepted(half.hash());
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
    void aRepeatHoldsNothingOnceItHasBeenRead() {
        arrivals.begin().brings(List.of(half.header()));

        assertThat(arrivals.holdBranch(chain)).isFalse();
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
