package tipfleet.protocol.chain;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.protocol.chain.LostHistory.presumeServed;
import static tipfleet.protocol.chain.LostHistory.supersedes;

import java.util.Set;
import org.junit.jupiter.api.Test;

class LostHistoryTest {
    private static final int FORK_WINDOW = 3;

    private final GrowingChain chain = new GrowingChain(FORK_WINDOW);
    private final BlockInfo first = chain.serve(chain.add(null));
    private final Chain backup = chain.get();

    @Test
    void aChainSupersedesOnlyOneWhoseTipItHasLeftBehind() {
        chain.serve(chain.add(chain.serve(chain.add(first))));
        BlockInfo rival = chain.add(first);
        Chain goneAnotherWay = backup.apply(new ChainEvent.BlockRegistered(rival, 2));
        goneAnotherWay = goneAnotherWay.apply(goneAnotherWay.moveTip(rival.hash(), FORK_WINDOW, 0));

        assertThat(supersedes(chain.get(), backup)).isTrue();
        assertThat(supersedes(chain.get(), Chain.EMPTY)).isTrue();
        assertThat(supersedes(backup, chain.get())).isFalse();
        assertThat(supersedes(chain.get(), chain.get())).isFalse();
        assertThat(supersedes(chain.get(), goneAnotherWay)).isFalse();
    }

    @Test
    void withTheSameTipItMustHaveGoneOnFromTheSameHead() {
        Chain goneAnotherWay = backup.apply(new ChainEvent.BlockRegistered(chain.childOf(first), 2));
        chain.add(first, 2);

        assertThat(supersedes(chain.get(), backup)).isTrue();
        assertThat(supersedes(backup, chain.get())).isFalse();
        assertThat(supersedes(chain.get(), goneAnotherWay)).isFalse();
    }

    @Test
    void heldBlocksBecomeTipsAsTheyWouldHave() {
        BlockInfo second = chain.add(first);
        BlockInfo third = chain.add(second);
        chain.add(third);

        Chain presumed = presumeServed(chain.get(), Set.of(first.hash(), second.hash(), third.hash()), FORK_WINDOW);

        chain.serve(second);
        chain.serve(third);
        assertThat(presumed).isEqualTo(chain.get());
    }

    @Test
    void aHeldBranchThatTheLedgerHasLeftIsKeptAndMakesNoLaterForkTooDeep() {
        BlockInfo abandoned = chain.add(first, FORK_WINDOW + 2);
        BlockInfo head = chain.add(first);

        Chain presumed = presumeServed(chain.get(), Set.of(abandoned.hash()), FORK_WINDOW);

        assertThat(presumed.tip().block()).isEqualTo(abandoned);
        assertThat(presumed.served()).hasSize(FORK_WINDOW + 3);
        assertThat(presumed.successors()).extracting(Registered::block).containsExactly(head);
    }
}
