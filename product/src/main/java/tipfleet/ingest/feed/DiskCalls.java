package tipfleet.ingest.feed;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import tipfleet.protocol.Timing;
import tipfleet.runtime.os.Parallel;

/**
 * Makes the writes of a feed's posts on threads of their own. A virtual thread that hangs in the kernel keeps its carrier, and a few
 * retries would leave none to read the next request. Safe for any thread.
 */
final class DiskCalls {
    /** Once a call has taken this long, no other begins until it ends. That bounds the threads, and the posts that hold memory. */
    private static final long HUNG = 10 * Timing.SECOND;

    private static final ExecutorService THREADS = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("disk-", 0).factory());

    private final LongSupplier clock;
    private final Map<Thread, Long> begunAt = new ConcurrentHashMap<>();

    DiskCalls(LongSupplier clock) {
        this.clock = clock;
    }

    interface Write {
        void run() throws IOException;
    }

    void run(Write work) throws IOException {
        call(() -> {
            work.run();
            return true;
        });
    }

    /** Is never refused. */
    void cleanUp(Runnable work) {
        CompletableFuture.runAsync(work, THREADS).join();
    }

    <T> T call(Callable<T> work) throws IOException {
        if (begunAt.values().stream().anyMatch(at -> clock.getAsLong() - at >= HUNG)) {
            throw new IOException("an earlier write has not ended in " + HUNG / Timing.SECOND + " s");
        }
        return Parallel.await(THREADS.submit(() -> {
            begunAt.put(Thread.currentThread(), clock.getAsLong());
            try {
                return work.call();
            } finally {
                begunAt.remove(Thread.currentThread());
            }
        }));
    }
}
