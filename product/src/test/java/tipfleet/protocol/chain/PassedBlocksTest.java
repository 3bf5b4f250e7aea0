package tipfleet.protocol.chain;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tipfleet.protocol.ledger.Hash;

class PassedBlocksTest {
    private final GrowingChain ledger = new GrowingChain(16);
    private final BlockInfo block = ledger.block(1100, new Hash(0, 0, 0, 0));

    @Test
    void aHeightIsDecidedByTheLedgersOwnMarkOrElseOnceNoRewindReachesIt() {
        Tip unmarked = new Tip(1, block, 1084);
        Tip marked = new Tip(1, block, 1084, Finality.NONE.finalizedAtLeast(40L));

        assertThat(PassedBlocks.isDecided(101, unmarked)).isFalse();
        assertThat(PassedBlocks.isDecided(100, unmarked)).isTrue();
        assertThat(PassedBlocks.isDecided(41, marked)).isFalse();
        assertThat(PassedBlocks.isDecided(40, marked)).isTrue();
    }
}
