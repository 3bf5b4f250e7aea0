package tipfleet.serving.admission;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import tipfleet.runtime.os.Libc;

/**
 * Tells whether queries are going to the disk, from the kernel's count of each thread's reads. Any thread may use it.
 *
 * <p>A read from disk stops an event loop for 100 µs or more, and handing a query to another thread costs about a tenth
 * of that. So handing over pays once a tenth of the queries go to the disk, and that is where the score begins to rise.
 */
public final class DiskWatch {
    private static final int SAMPLE_ONE_IN = 8;
    private static final int DISK_POINTS = 9;
    private static final int MEMORY_POINTS = -1;
    private static final int COLD_SCORE = 40;
    private static final int HIGHEST_SCORE = 100;
    private static final int SECTORS_PER_PAGE = 8;

    private static final int RUSAGE_THREAD = 1;
    private static final int RUSAGE_BYTES = 144;
    private static final int INBLOCK_OFFSET = 88;
    private static final MethodHandle GETRUSAGE =
            Libc.function("getrusage", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS));

    private final LongSupplier diskReads;
    private final AtomicInteger score = new AtomicInteger();

    /** @param diskReads how many sectors the calling thread has read from disks */
    public DiskWatch(LongSupplier diskReads) {
        this.diskReads = diskReads;
    }

    public static DiskWatch ofKernel() {
        return new DiskWatch(DiskWatch::sectorsRead);
    }

    public boolean isCold() {
        return score.get() >= COLD_SCORE;
    }

    public <T> T watch(Supplier<T> query) {
        if (!isSampled()) {
            return query.get();
        }
        long before = diskReads.getAsLong();
        T result = query.get();
        add(diskReads.getAsLong() == before ? MEMORY_POINTS : DISK_POINTS);
        return result;
    }

    /** Watches reads that are made ahead for so many queries, which will then seem to find everything in memory. */
    public void watchAhead(int queries, Runnable reads) {
        if (!isSampled()) {
            reads.run();
            return;
        }
        long before = diskReads.getAsLong();
        reads.run();
        long pages = Math.ceilDiv(diskReads.getAsLong() - before, SECTORS_PER_PAGE);
        add((int) Math.min(queries, pages) * (DISK_POINTS - MEMORY_POINTS));
    }

    private static boolean isSampled() {
        return ThreadLocalRandom.current().nextInt(SAMPLE_ONE_IN) == 0;
    }

    private void add(int points) {
        score.accumulateAndGet(points, (sum, more) -> Math.clamp(sum + more, 0, HIGHEST_SCORE));
    }

    private static long sectorsRead() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment usage = arena.allocate(RUSAGE_BYTES, Long.BYTES);
            // It fails only for bad arguments.
            int _ = (int) GETRUSAGE.invokeExact(RUSAGE_THREAD, usage);
            return usage.get(JAVA_LONG, INBLOCK_OFFSET);
        } catch (Throwable e) {
            throw new IllegalStateException("getrusage failed", e);
        }
    }
}
