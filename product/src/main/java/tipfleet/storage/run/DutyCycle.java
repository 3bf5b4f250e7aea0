package tipfleet.storage.run;

import java.io.InterruptedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;

/**
 * Spreads one thread's long job out, so that it takes only a share of a core. A low priority is not enough: a small
 * virtual machine that is more than half busy is stalled by its host, queries and all.
 *
 * <p>The job also stands still while a block arrives. That alone takes most of a small core, on every replica at once, so a
 * hedge finds no quieter replica to turn to.
 */
public final class DutyCycle {
    private static final long SLICE_NANOS = 2_000_000;
    private static final long LOOK_NANOS = 20_000_000;

    /** Longer than a fork's blocks take. If blocks are still arriving then, as with a stuck download, the job goes on. */
    private static final long LONGEST_YIELD_NANOS = 6_000_000_000L;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final BooleanSupplier blockArriving;
    private DoubleSupplier share = () -> 1;
    private long sliceStartNanos = System.nanoTime();
    private long sliceStartCpuNanos = -1;

    /** Since it last found no block arriving. */
    private long yieldedNanos;

    public DutyCycle(BooleanSupplier blockArriving) {
        this.blockArriving = blockArriving;
    }

    /** A share of 1 means no pauses. */
    public void setShare(double share) {
        followShare(() -> share);
    }

    /** For a share that changes while the job runs. */
    public void followShare(DoubleSupplier share) {
        this.share = share;
    }

    /** Sleeps if the job is ahead of its share. Time that it waited for the core or the disk counts as rest. */
    public void pause() throws InterruptedIOException {
        if (Thread.currentThread().isInterrupted()) {
            throw new InterruptedIOException("the replica is stopping");
        }
        long elapsed = System.nanoTime() - sliceStartNanos;
        if (elapsed < SLICE_NANOS) {
            return;
        }
        long cpuNanos = THREADS.getCurrentThreadCpuTime();
        double present = share.getAsDouble();
        if (present < 1 && sliceStartCpuNanos >= 0) {
            LockSupport.parkNanos(
                    (long) (Math.min(cpuNanos - sliceStartCpuNanos, 10 * SLICE_NANOS) / present) - elapsed);
            yieldToBlock();
        }
        sliceStartNanos = System.nanoTime();
        sliceStartCpuNanos = cpuNanos;
    }

    /** Waits while a block arrives. {@link #pause} includes this. */
    public void yieldToBlock() {
        while (blockArriving.getAsBoolean()) {
            if (yieldedNanos >= LONGEST_YIELD_NANOS) {
                return;
            }
            LockSupport.parkNanos(LOOK_NANOS);
            yieldedNanos += LOOK_NANOS;
        }
        yieldedNanos = 0;
    }
}
