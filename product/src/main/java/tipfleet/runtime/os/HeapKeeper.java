package tipfleet.runtime.os;

import java.util.concurrent.ThreadLocalRandom;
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
    private static final long SHORTEST_INTERVAL_SECONDS = 30;

    /** A rise in the load grows every replica's heap at once. Random intervals keep their pauses apart, so that hedges can hide them. */
    private static final long LONGEST_INTERVAL_SECONDS = 180;

    private long settledBytes = Runtime.getRuntime().totalMemory();

    HeapKeeper() {}

    public static AutoCloseable start() {
        Thread thread =
                Thread.ofPlatform().name("heap-keeper").daemon().start(Lifecycle.orCrash(new HeapKeeper()::keep));
        return thread::interrupt;
    }

    private void keep() {
        try {
            while (true) {
                TimeUnit.SECONDS.sleep(
                        ThreadLocalRandom.current().nextLong(SHORTEST_INTERVAL_SECONDS, LONGEST_INTERVAL_SECONDS));
                run();
            }
        } catch (InterruptedException e) {
            LOG.debug("the heap is no longer kept");
        }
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
