package tipfleet.serving.importing;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Settled;
import tipfleet.runtime.os.Headroom;
import tipfleet.runtime.os.LowPriority;
import tipfleet.serving.background.Priorities;
import tipfleet.storage.disk.DiskBudget;
import tipfleet.storage.store.BlockStore;

/** A background thread that loads the window after a start, applies settled entries, and scrubs when it is idle. */
final class SettleLoop implements AutoCloseable {
    private static final Duration IDLE = Duration.ofSeconds(1);

    /** That checks a disk of 8 GB in about an hour. A large disk is checked faster, so that a pass takes a day at most. */
    private static final long LEAST_SCRUB_BYTES_PER_SECOND = 2_000_000;

    /** A history host may have far more, and then takes longer. */
    private static final long MOST_SCRUBBED_BYTES_A_DAY = 2_000_000_000_000L;

    /** A smaller file counts as this much, so that the thread wakes about 30 times a second at most, unless the day is too short. */
    private static final long LEAST_SCRUBBED_BYTES = 64_000;

    /** A machine that is always busy is still checked in the end. */
    private static final int BUSY_SCRUB_SLOWDOWN = 10;

    private final BlockStore store;
    private final Runnable onProgress;
    private final Thread thread =
            LowPriority.threads("settle", Priorities.MERGE_NICE).newThread(this::run);
    private final Semaphore news = new Semaphore(0);
    private volatile List<Settled> ready = List.of();
    private volatile @Nullable String trouble;
    private volatile boolean closed;
    private long nextScrubNanos = System.nanoTime() + IDLE.toNanos();

    SettleLoop(BlockStore store, Runnable onProgress) {
        this.store = store;
        this.onProgress = onProgress;
    }

    void start() {
        thread.start();
    }

    /** Offers consecutive entries that can be applied now. Some may have been applied already. */
    void offer(List<Settled> entries) {
        if (!entries.equals(ready)) {
            ready = entries;
            wake();
        }
    }

    void wake() {
        news.release();
    }

    /** Why the last step failed, until one succeeds. */
    @Nullable
    String trouble() {
        return trouble;
    }

    /** Waits for the step under way. An interrupt would close any file channel that the step shares with readers. */
    @Override
    public void close() {
        closed = true;
        wake();
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** The time from checking a file of that size to checking the next, on a disk that holds so much. */
    static long scrubRestNanos(long fileBytes, long usedBytes) {
        double gentle = 1e9 * Math.max(LEAST_SCRUBBED_BYTES, fileBytes) / LEAST_SCRUB_BYTES_PER_SECOND;
        double shareOfDisk =
                (double) DiskBudget.onDisk(Math.max(1, fileBytes)) / Math.min(usedBytes, MOST_SCRUBBED_BYTES_A_DAY);
        return (long) Math.min(gentle, shareOfDisk * Duration.ofDays(1).toNanos());
    }

    private void run() {
        try {
            while (!closed) {
                if (!step()) {
                    scrubIfDue();
                    long untilScrubNanos = trouble == null ? nextScrubNanos - System.nanoTime() : Long.MAX_VALUE;
                    boolean _ = news.tryAcquire(Math.min(IDLE.toNanos(), untilScrubNanos), TimeUnit.NANOSECONDS);
                }
                news.drainPermits();
            }
        } catch (InterruptedException e) {
            throw new IllegalStateException("nothing interrupts this thread", e);
        }
    }

    /** Loads or settles some blocks. Returns whether there may be more to do at once. */
    boolean step() {
        try {
            boolean progressed = store.recover() || settleNext();
            trouble = null;
            if (progressed) {
                onProgress.run();
            }
            return progressed;
        } catch (IOException e) {
            trouble = "cannot store settled blocks: " + e.getMessage();
            return false;
        }
    }

    private void scrubIfDue() {
        try {
            if (trouble == null && System.nanoTime() - nextScrubNanos > 0) {
                int slowdown = Headroom.isBusy() ? BUSY_SCRUB_SLOWDOWN : 1;
                nextScrubNanos = System.nanoTime()
                        + scrubRestNanos(slowdown * store.scrub(), store.usage().usedBytes());
            }
        } catch (IOException e) {
            trouble = "cannot check stored blocks: " + e.getMessage();
        }
    }

    private boolean settleNext() throws IOException {
        List<Settled> entries = ready;
        long index = entries.isEmpty()
                ? -1
                : store.settledCount() - entries.getFirst().sequence();
        if (index < 0 || index >= entries.size()) {
            return false;
        }
        store.settle(entries.subList((int) index, entries.size()));
        return true;
    }
}
