package tipfleet.storage.parts;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import tipfleet.runtime.os.CurrentClient;
import tipfleet.runtime.os.FairTurns;
import tipfleet.runtime.os.Parallel;

/**
 * Limits how much of one kind of work queries have at the archive. If a whole fleet filled the archive's queues with it, sealing
 * and repair would wait there too. An unsealed window then evicts more, which makes more such work, until the tip stops.
 *
 * <p>The limit is what the archive has lately finished in {@link #QUEUE_SECONDS}. So it stays ahead of any load that the archive
 * answers faster than that, and leaves a full machine to the limit on old calls. Only a slow archive meets it.
 * Clients then take turns, each thread as its {@link CurrentClient}.
 */
public final class ArchiveTurns {
    /** Half of it, while yielding, is still more than the limit on old calls gives a whole call. */
    private static final double QUEUE_SECONDS = 0.4;

    private static final int LEAST = 32;
    private static final int MOST = 256;

    /** One look-up reads several runs side by side. */
    private static final int FEW = 8;

    private final FairTurns turns = new FairTurns(this::atOnce, FEW, LinkedHashSet::new);
    private final BooleanSupplier yielding;
    private final LongSupplier clock;
    private double finishedPerSecond;
    private long countedNanos;

    /** Work that waits for the archive. */
    @FunctionalInterface
    public interface Work<R> {
        R run() throws IOException;
    }

    /** While {@code yielding}, a slow archive gets half as much. */
    public ArchiveTurns(BooleanSupplier yielding) {
        this(yielding, System::nanoTime);
    }

    public ArchiveTurns(BooleanSupplier yielding, LongSupplier clock) {
        this.yielding = yielding;
        this.clock = clock;
        countedNanos = clock.getAsLong();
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
        InetAddress client = CurrentClient.get();
        try {
            if (!turns.tryTake(client, Duration.ofNanos(longestWaitNanos))) {
                throw new IOException("too many queries are waiting for the archive");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the replica is stopping");
        }
        try {
            R result = work.run();
            count(1);
            return result;
        } finally {
            turns.release(client);
        }
    }

    private int atOnce() {
        double places = Math.max(LEAST, count(0) * QUEUE_SECONDS);
        return (int) Math.min(MOST, yielding.getAsBoolean() ? places / 2 : places);
    }

    /** Adds finished work to a rate that decays with a time constant of one second, and returns that rate. */
    private synchronized double count(int finished) {
        long nowNanos = clock.getAsLong();
        finishedPerSecond = finishedPerSecond * Math.exp((countedNanos - nowNanos) / 1e9) + finished;
        countedNanos = nowNanos;
        return finishedPerSecond;
    }
}
