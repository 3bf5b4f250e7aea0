package tipfleet.storage.parts;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.SortedRun;

class ChunkCacheTest {
    private static final Part PART = new Part(new SortedRun(Indexes.HISTORY, 100, 139, 7, 0), 0);

    @Test
    void chunkIsWholeOrAbsentWhileOthersEvictAndReplaceIt() {
        var cache = new ChunkCache(16 << 10);
        var hits = new LongAdder();

        new SplittableRandom(1).ints(100_000, 0, 16).parallel().forEach(position -> {
            byte[] chunk = new byte[2048];
            Arrays.fill(chunk, (byte) position);
            ChunkCache.Held kept = cache.retain(PART, position);
            if (kept != null) {
                assertThat(kept.bytes().mismatch(ByteBuffer.wrap(chunk))).isEqualTo(-1);
                kept.release();
                hits.increment();
            }
            cache.put(PART, position, chunk);
        });

        assertThat(hits.sum()).isPositive();
    }
}
