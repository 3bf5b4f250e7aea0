package tipfleet.storage.parts;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import tipfleet.runtime.os.Parallel;

/**
 * Limits how much of one kind of work queries have at the archive. If a whole fleet filled the archive's queues with it, sealing
 * and repair would wait there too. An unsealed window then evicts more, which makes more such work, until the tip stops.
 */
public final class ArchiveTurns {
    /** A read of the archive takes a millisecond of a small core, so more would gain nothing. */
    private static final int AT_ONCE = 32;

    /** Enough for a replica's 400 reads a second at the peak, so that yielding costs no answers unless the archive is slow. */
    private static final int AT_ONCE_WHILE_YIELDING = 16;

    private final Semaphore permits = new Semaphore(AT_ONCE, true);
    private final BooleanSupplier yielding;

    /** Work that waits for the archive. */
    @FunctionalInterface
    public interface Work<R> {
        R run() throws IOException;
    }

    public ArchiveTurns(BooleanSupplier yielding) {
        this.yielding = yielding;
    }

    /**
     * Makes a read in its turn, with the time that is then left. It throws if the turn has not come in half of the time.
     *
     * @param deadlineNanos by {@link System#nanoTime}
     */
    public byte[] read(long deadlineNanos, Parallel.Call<Duration, byte[]> read) throws IOException {
        return take(
                (deadlineNanos - System.nanoTime()) / 2,
                () -> read.with(Duration.ofNanos(Math.max(1, deadlineNanos - System.nanoTime()))));
    }

    /** Does the work in its turn, and throws if that does not come in time. */
    public <R> R take(long longestWaitNanos, Work<R> work) throws IOException {
        int weight = yielding.getAsBoolean() ? AT_ONCE / AT_ONCE_WHILE_YIELDING : 1;
        try {
            if (!permits.tryAcquire(weight, longestWaitNanos, TimeUnit.NANOSECONDS)) {
                throw new IOException("too many queries are waiting for the archive");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the replica is stopping");
        }
        try {
            return work.run();
        } finally {
            permits.release(weight);
        }
    }
}
