package tipfleet.runtime.os;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects the whole heap when it has grown. The serial collector would rather grow the old generation to its limit,
 * however little of it lives, which takes memory from the page cache and ends in one long pause.
 */
public final class HeapKeeper implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(HeapKeeper.class);

    /** Also the least time between two of its pauses. */
    private static final long INTERVAL_SECONDS = 30;

    private long settledBytes = Runtime.getRuntime().totalMemory();

    HeapKeeper() {}

    public static AutoCloseable start() {
        ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("heap-keeper").daemon().factory());
        thread.scheduleWithFixedDelay(
                Lifecycle.orCrash(new HeapKeeper()), INTERVAL_SECONDS, INTERVAL_SECONDS, TimeUnit.SECONDS);
        return thread;
    }

    @Override
    public void run() {
        long grownBytes = Runtime.getRuntime().totalMemory();
        if (grownBytes > settledBytes) {
            long start = System.nanoTime();
            System.gc();
            settledBytes = Runtime.getRuntime().totalMemory();
            LOG.info(
                    "collected the heap in {} ms, from {} to {}",
                    TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start),
                    Units.formatBytes(grownBytes),
                    Units.formatBytes(settledBytes));
        }
    }
}
