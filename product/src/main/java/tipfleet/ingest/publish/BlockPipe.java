package tipfleet.ingest.publish;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tipfleet.storage.blockjson.BlockJson;

/** A stream of blocks as JSON. One thread reads it, and another may ask whether more input is on its way. */
public final class BlockPipe {
    /** Between blocks, the input is dry once the reader has waited for this long. */
    public static final Duration DRY = Duration.ofMillis(20);

    /** A producer that has sent nothing for this long has stopped, even within a block. */
    static final Duration PAUSE = Duration.ofSeconds(3);

    private final InputStream watched;
    private final LongSupplier clock;
    private volatile @Nullable Long waitingSinceNanos;
    private final AtomicLong readBytes = new AtomicLong();
    private volatile boolean withinBlock;
    private volatile OptionalLong flushedNanos = OptionalLong.empty();

    private long allWaitsNanos;

    /** Of the waits within the present block. */
    private long waitedNanos;

    private long longestWaitNanos;
    private long longestWaitEndNanos;
    private long nextLongestWaitNanos;

    public BlockPipe(InputStream in, LongSupplier clock) {
        this.clock = clock;
        watched = new FilterInputStream(in) {
            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
                long startNanos = clock.getAsLong();
                waitingSinceNanos = startNanos;
                try {
                    int count = super.read(buffer, offset, length);
                    readBytes.addAndGet(Math.max(0, count));
                    return count;
                } finally {
                    waitingSinceNanos = null;
                    waited(startNanos, clock.getAsLong());
                }
            }
        };
    }

    long readBytes() {
        return readBytes.get();
    }

    /** How long the reader has waited for input in all. It stands still while the fleet holds the reader up. For the reader's thread. */
    long allWaitsNanos() {
        return allWaitsNanos;
    }

    public void readEach(BlockJson.BlockConsumer consumer) throws IOException, InterruptedException {
        BlockJson.readEach(watched, new BlockJson.BlockConsumer() {
            @Override
            public void begins() {
                withinBlock = true;
                waitedNanos = 0;
                longestWaitNanos = 0;
                nextLongestWaitNanos = 0;
            }

            @Override
            public void accept(BlockJson.Exported block) throws IOException, InterruptedException {
                if (producerRested()) {
                    flushedNanos = OptionalLong.of(longestWaitEndNanos);
                }
                consumer.accept(block);
                withinBlock = false;
            }
        });
    }

    /**
     * The time before which every block that the producer had has been read; empty while more input is on its way.
     *
     * <p>A block that has begun is on its way, however slowly, unless its producer has stopped for a whole pause. But a buffer, such as
     * that of {@code grep}, always holds back the end of a block until the next one pushes it out. There the time is that of the last push.
     */
    public OptionalLong readUpTo() {
        Long since = waitingSinceNanos;
        long nowNanos = clock.getAsLong();
        if (since == null || nowNanos - since < DRY.toNanos()) {
            return OptionalLong.empty();
        }
        return withinBlock && nowNanos - since < PAUSE.toNanos() ? flushedNanos : OptionalLong.of(nowNanos);
    }

    /** A slow pipe makes many like waits, and perhaps a hiccup that is small beside their sum. An idle producer makes one long one. */
    private boolean producerRested() {
        return longestWaitNanos >= DRY.toNanos()
                && longestWaitNanos > 4 * nextLongestWaitNanos
                && longestWaitNanos > waitedNanos / 10;
    }

    private void waited(long startNanos, long endNanos) {
        allWaitsNanos += endNanos - startNanos;
        waitedNanos += endNanos - startNanos;
        nextLongestWaitNanos = Math.max(nextLongestWaitNanos, Math.min(longestWaitNanos, endNanos - startNanos));
        if (endNanos - startNanos > longestWaitNanos) {
            longestWaitNanos = endNanos - startNanos;
            longestWaitEndNanos = endNanos;
        }
    }
}
