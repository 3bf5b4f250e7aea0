package tipfleet.bulk;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the heap in proportion to an import's jobs. The JVM's own limit is set before their number is known, and must leave room for the largest
 * blocks, so the collector would fill half of the machine with garbage. Any thread may use it.
 */
final class HeapLimit implements AutoCloseable {
    /** With the memory of a cut, which is off the heap, and the JVM's own, a job stays within 1 GB. */
    private static final long BYTES_PER_JOB = 380_000_000;

    private static final long LOOK_MILLIS = 50;

    private final long usualBytes;
    private final ScheduledExecutorService watcher = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("heap-limit").daemon().factory());
    private long liveBytes;

    HeapLimit(int jobs) {
        usualBytes = jobs * BYTES_PER_JOB;
        var _ = watcher.scheduleWithFixedDelay(
                () -> collectAbove(usualBytes), LOOK_MILLIS, LOOK_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Little is alive when a job has just ended, so that is the cheapest time to collect. */
    void jobEnded() {
        collectAbove(usualBytes * 3 / 4);
    }

    @Override
    public void close() {
        watcher.close();
    }

    /** Blocks that need more than the limit raise it, or they would be collected again and again. */
    private synchronized void collectAbove(long bytes) {
        if (usedBytes() > Math.max(bytes, 2 * liveBytes)) {
            System.gc();
            liveBytes = usedBytes();
        }
    }

    private static long usedBytes() {
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
