package tipfleet.serving.replica;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Settled;
import tipfleet.runtime.os.LowPriority;
import tipfleet.storage.store.BlockStore;
import tipfleet.storage.store.DamagedDataException;

/** The replica's background thread. It repairs the base, applies settled entries, and scrubs files when it is idle. */
final class Merger implements AutoCloseable {
    /** Every replica hears of an entry at the same instant. They should not all slow their queries at once. */
    private static final int STAGGER_MILLIS = 400;

    private static final Duration IDLE = Duration.ofSeconds(1);
    private static final long SCRUB_BYTES_PER_SECOND = 2_000_000;

    private final BlockStore store;
    private final Runnable onProgress;
    private final Thread thread =
            LowPriority.threads("merge", Priorities.MERGE_NICE).newThread(this::run);
    private final Semaphore news = new Semaphore(0);
    private volatile List<Settled> ready = List.of();
    private volatile @Nullable String trouble;
    private volatile boolean closed;
    private long nextScrubNanos = System.nanoTime() + IDLE.toNanos();

    Merger(BlockStore store, Runnable onProgress) {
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

    private void run() {
        try {
            while (!closed) {
                if (!step() && news.tryAcquire(IDLE.toNanos(), TimeUnit.NANOSECONDS) && ready.size() == 1) {
                    Thread.sleep(ThreadLocalRandom.current().nextInt(STAGGER_MILLIS));
                }
                news.drainPermits();
            }
        } catch (InterruptedException e) {
            throw new IllegalStateException("nothing interrupts the merger", e);
        }
    }

    /** Returns whether there may be more to do at once. */
    private boolean step() {
        try {
            boolean progressed = store.recover() || settleNext();
            trouble = null;
            if (progressed) {
                onProgress.run();
            } else if (System.nanoTime() - nextScrubNanos > 0) {
                nextScrubNanos = System.nanoTime() + store.scrub() * 1_000_000_000 / SCRUB_BYTES_PER_SECOND;
            }
            return progressed;
        } catch (IOException | DamagedDataException e) {
            trouble = "cannot merge: " + e.getMessage();
            return false;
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
        store.settle(entries.get((int) index));
        return true;
    }
}
