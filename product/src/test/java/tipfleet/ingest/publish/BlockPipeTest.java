package tipfleet.ingest.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.protocol.Timing.SECOND;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.RandomBlocks;
import tipfleet.storage.blockjson.BlockJson;

class BlockPipeTest {
    private final List<Boolean> dry = new ArrayList<>();
    private BlockPipe pipe;

    @Test
    void aShortGapMakesTheInputDryOnlyBetweenBlocks() throws Exception {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        BlockJson.write(new RandomBlocks(1, 5, 5).block(1, new Hash(9, 9, 9, 9), 3), out);
        byte[] json = out.toByteArray();
        List<InputStream> pieces = List.of(
                new ByteArrayInputStream(json, 0, 100),
                gap(1),
                gap(4),
                new ByteArrayInputStream(json, 100, json.length),
                gap(1));
        pipe = new BlockPipe(new SequenceInputStream(Collections.enumeration(pieces)));

        pipe.readEach(_ -> {});

        assertThat(dry).containsExactly(false, true, true);
    }

    /** Notes what the pipe would say if the reader waited here for that long. */
    private InputStream gap(int seconds) {
        return new InputStream() {
            @Override
            public int read() throws IOException {
                return read(new byte[1], 0, 1);
            }

            @Override
            public int read(byte[] buffer, int offset, int length) {
                dry.add(pipe.isDry(System.nanoTime() + seconds * SECOND));
                return -1;
            }
        };
    }
}
