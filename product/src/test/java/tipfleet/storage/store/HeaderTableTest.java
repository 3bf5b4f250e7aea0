package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;

class HeaderTableTest {
    private static final long WEEK = 302_400;

    private final HeaderTable table = new HeaderTable();

    @Test
    void aWeekOfHeadersIsKeptAndOlderOnesDoNotDisplaceIt() {
        long top = 3 * WEEK;
        LongStream.rangeClosed(0, top / 7).forEach(i -> table.put(block(top - 7 * i), top));

        assertThat(LongStream.rangeClosed(top - WEEK, top)
                        .filter(height -> (top - height) % 7 == 0
                                ? !block(height).equals(table.get(height))
                                : table.get(height) != null))
                .isEmpty();
    }

    @Test
    void aHeightNeverGivesTheBlockOfAnotherThatSharesItsPlace() {
        LongStream.range(0, 3 * WEEK / 5).forEach(i -> table.put(block(5 * i), 5 * i));

        assertThat(LongStream.range(0, 4 * WEEK)
                        .filter(height ->
                                table.get(height) != null && !block(height).equals(table.get(height))))
                .isEmpty();
    }

    private static BlockInfo block(long height) {
        Hash hash = new Hash(1, 2, 3, height);
        return new BlockInfo(new BlockHeader(height, hash, new Hash(1, 2, 3, height - 1), height, 0), 100, hash);
    }
}
