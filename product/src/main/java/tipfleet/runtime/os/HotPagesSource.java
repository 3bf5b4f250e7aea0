package tipfleet.runtime.os;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives an event loop the process's {@link HotPages}. They take their memory only once a loop reads so often that its system calls matter,
 * and never on a small machine, which needs it as page cache. One thread owns it.
 */
final class HotPagesSource {
    private static final Logger LOG = LoggerFactory.getLogger(HotPagesSource.class);

    /** 10,000 reads a second take 1 to 2% of a core. */
    private static final int BUSY_READS = 20_000;

    private static final long BUSY_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Rounded down to a power of two, that is a 32nd of a machine with a little under 8, 16, 32 or 64 GiB. */
    private static final int MEMORY_SHARE = 24;

    /** Ten full-size blocks. */
    private static final long LEAST_BYTES = 256L << 20;

    private static final long MOST_BYTES = 2L << 30;
    private static final int FILLING_NICE = 5;

    private static final AtomicBoolean ASKED = new AtomicBoolean();
    private static volatile @Nullable HotPages shared;

    private int reads;
    private long countedFromNanos = System.nanoTime();

    /** Call it for each read. Null while there are none. */
    @Nullable
    HotPages forRead() {
        HotPages pages = shared;
        if (pages == null && ++reads == BUSY_READS) {
            long nowNanos = System.nanoTime();
            if (nowNanos - countedFromNanos < BUSY_NANOS && !ASKED.getAndSet(true)) {
                LowPriority.threads("hot-pages", FILLING_NICE)
                        .newThread(HotPagesSource::make)
                        .start();
            }
            reads = 0;
            countedFromNanos = nowNanos;
        }
        return pages;
    }

    static long bytesFor(long machineBytes) {
        long share = Long.highestOneBit(machineBytes / MEMORY_SHARE);
        return share < LEAST_BYTES ? 0 : Math.min(share, MOST_BYTES);
    }

    private static void make() {
        long bytes = bytesFor(
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());
        if (bytes > 0) {
            shared = new HotPages(bytes / HotPages.PAGE_BYTES);
            LOG.info("keeping up to {} of the most read file pages in memory", Units.formatBytes(bytes));
        }
    }
}
