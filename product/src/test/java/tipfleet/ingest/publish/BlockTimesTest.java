package tipfleet.ingest.publish;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;

/** The pipe takes 2 s for each block. A fork's first block has height 1, and comes at second 1,000. */
class BlockTimesTest {
    private final BlockTimes times = new BlockTimes();

    @Test
    void aForkEndsWithTheFirstBlockThatWasClearlyMadeAfterItCame() {
        comes(0, 997, false);

        assertThat(firstEnd(990, 2)).isEqualTo(8);
    }

    @Test
    void aLongForkThatWasThereAllAlongIsNotCutHoweverSlowlyItComes() {
        comes(0, 997, false);

        assertThat(firstEnd(1_000 - 32, 1)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"997, 1001", "1003, 996"})
    void timesThatAreAheadOfTheClockSayNothing(long headsTime, long forksTime) {
        comes(0, headsTime, false);

        assertThat(firstEnd(forksTime, 1)).isZero();
    }

    @Test
    void eachForkIsTimedFromItsOwnFirstBlock() {
        comes(1, 990, true);

        assertThat(comes(20, 1_020, true)).isFalse();
        assertThat(comes(21, 1_030, true)).isFalse();
    }

    /** Returns 0 if none of 32 blocks ends it. */
    private int firstEnd(long firstTime, long interval) {
        return IntStream.rangeClosed(1, 32)
                .filter(height -> comes(height, firstTime + interval * (height - 1), true))
                .findFirst()
                .orElse(0);
    }

    private boolean comes(int height, long time, boolean held) {
        BlockHeader block = new BlockHeader(height, new Hash(0, 0, 0, height), new Hash(0, 0, 0, height - 1), time, 0);
        return times.endsFork(block, held, Instant.ofEpochSecond(998 + 2L * height));
    }
}
