package tipfleet.ingest.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;

class BlockPushTest {
    @ParameterizedTest
    @CsvSource({"7, 25000000, false", "8, 25000000, true", "30, 800000, false", "30, 8000000, true"})
    void smallBlocksAreStillPushedWhileTheTipStandsForSeconds(int waiting, long bytes, boolean backlogged) {
        Hash hash = new Hash(1, 0, 0, 0);
        BlockInfo block = new BlockInfo(new BlockHeader(1, hash, new Hash(2, 0, 0, 0), 0, 0), bytes, hash);

        assertThat(BlockPush.isBacklogged(
                        Collections.nCopies(waiting, new Registered(block, 1, false, false, null, null))))
                .isEqualTo(backlogged);
    }
}
