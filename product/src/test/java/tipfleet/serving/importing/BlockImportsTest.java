package tipfleet.serving.importing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;

class BlockImportsTest {
    @ParameterizedTest
    @CsvSource({"2, 40000000, true", "3, 25000000, false", "15, 800000, true"})
    void aFastLedgersBlocksStayUrgentForSeconds(int belowTip, long bytes, boolean urgent) {
        Hash hash = new Hash(1, 0, 0, 0);
        BlockInfo block = new BlockInfo(new BlockHeader(100, hash, new Hash(2, 0, 0, 0), 0, 0), bytes, hash);

        assertThat(BlockImports.isNear(block, 100 + belowTip)).isEqualTo(urgent);
    }
}
