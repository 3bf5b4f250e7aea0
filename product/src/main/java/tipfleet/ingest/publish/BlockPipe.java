package tipfleet.ingest.publish;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import tipfleet.storage.blockjson.BlockJson;

/** A stream of blocks as JSON. One thread reads it, and another may ask whether more input is on its way. */
public final class BlockPipe {
    /** Between blocks, the input is dry once the reader has waited for this long. */
    public static final Duration DRY = Duration.ofMillis(20);

    private final InputStream watched;
    private volatile @Nullable Long waitingSinceNanos;
    private volatile boolean withinBlock;

    public BlockPipe(InputStream in) {
        watched = new FilterInputStream(in) {
            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
                waitingSinceNanos = System.nanoTime();
                try {
                    return super.read(buffer, offset, length);
                } finally {
                    waitingSinceNanos = null;
                }
            }
        };
    }

    public void readEach(BlockJson.BlockConsumer consumer) throws IOException, InterruptedException {
        BlockJson.readEach(watched, new BlockJson.BlockConsumer() {
            @Override
            public void begins() {
                withinBlock = true;
            }

            @Override
            public void accept(BlockJson.Exported block) throws IOException, InterruptedException {
                consumer.accept(block);
                withinBlock = false;
            }
        });
    }

    /** A block that has begun is on its way, however slowly, unless its producer has stopped for a whole pause. */
    public boolean isDry(long nowNanos) {
        Long since = waitingSinceNanos;
        return since != null && nowNanos - since >= (withinBlock ? BranchEnd.PAUSE : DRY).toNanos();
    }
}
