package tipfleet.ingest.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.protocol.Timing.MILLISECOND;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.RandomBlocks;
import tipfleet.storage.blockjson.BlockJson;

class BlockPipeTest {
    private static final long ON_ITS_WAY = -1;

    private final List<Long> readUpToMillis = new ArrayList<>();
    private byte[] json;
    private BlockPipe pipe;
    private long nowNanos;

    @BeforeEach
    void writeBlock() throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        BlockJson.write(new RandomBlocks(1, 5, 5).block(1, new Hash(9, 9, 9, 9), 3), out);
        json = out.toByteArray();
    }

    @Test
    void aShortGapMakesTheInputDryOnlyBetweenBlocks() throws Exception {
        read(bytes(0, 100), gap(1_000), gap(3_000), rest(100), gap(1_000));

        assertThat(readUpToMillis).containsExactly(ON_ITS_WAY, 4_000L, 5_000L);
    }

    @Test
    void aGapMustBeLongEnoughBothWithinABlockAndAfterIt() throws Exception {
        read(bytes(0, 100), gap(2_999), gap(1), rest(100), gap(19), gap(1));

        assertThat(readUpToMillis).containsExactly(ON_ITS_WAY, 3_000L, ON_ITS_WAY, 3_020L);
    }

    @Test
    void aBufferThatHoldsBackEachBlocksEndIsReadUpToItsLastPush() throws Exception {
        read(bytes(0, 100), gap(2_000), rest(100), bytes(0, 50), gap(2_000), rest(50), bytes(0, 9), gap(30), rest(9));

        assertThat(readUpToMillis).containsExactly(ON_ITS_WAY, 2_000L, 4_000L);
    }

    @Test
    void aSlowPipeIsNotTakenForSuchABuffer() throws Exception {
        read(bytes(0, 50), gap(900), bytes(50, 100), gap(900), rest(100), bytes(0, 50), gap(900), rest(50));

        assertThat(readUpToMillis).containsExactly(ON_ITS_WAY, ON_ITS_WAY, ON_ITS_WAY);
    }

    @ParameterizedTest
    @CsvSource({"1300, 1300", "60, -1"})
    void onASlowPipeABuffersRestIsToldFromAHiccup(int longGap, long expected) throws Exception {
        List<InputStream> pieces = new ArrayList<>(List.of(bytes(0, 100), gap(longGap)));
        for (int at = 100; at < 170; at++) {
            pieces.addAll(List.of(bytes(at, at + 1), gap(10)));
        }
        pieces.addAll(List.of(rest(170), bytes(0, 9), gap(30), rest(9)));

        read(pieces.toArray(InputStream[]::new));

        assertThat(readUpToMillis.getLast()).isEqualTo(expected);
    }

    private void read(InputStream... pieces) throws Exception {
        pipe = new BlockPipe(new SequenceInputStream(Collections.enumeration(List.of(pieces))), () -> nowNanos);
        pipe.readEach(_ -> {});
    }

    private InputStream bytes(int from, int to) {
        return new ByteArrayInputStream(json, from, to - from);
    }

    private InputStream rest(int from) {
        return bytes(from, json.length);
    }

    /** Notes what the pipe says once the reader has waited here for that long. */
    private InputStream gap(int millis) {
        return new InputStream() {
            @Override
            public int read() throws IOException {
                return read(new byte[1], 0, 1);
            }

            @Override
            public int read(byte[] buffer, int offset, int length) {
                nowNanos += millis * MILLISECOND;
                readUpToMillis.add(pipe.readUpTo().orElse(ON_ITS_WAY * MILLISECOND) / MILLISECOND);
                return -1;
            }
        };
    }
}
