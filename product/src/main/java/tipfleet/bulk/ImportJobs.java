package tipfleet.bulk;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.build.BulkBuilder;
import tipfleet.storage.build.BulkBuilder.Work;

/** The threads on which an import computes. Whatever only waits for the archive has a virtual thread. */
final class ImportJobs implements BulkBuilder.Cores, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ImportJobs.class);
    private static final int TRIES = 6;
    private static final Duration FIRST_PAUSE = Duration.ofMillis(500);

    final int count;
    private final ExecutorService cores;
    private final HeapLimit heap;
    private final ExecutorService waiters = Executors.newVirtualThreadPerTaskExecutor();

    ImportJobs(int count) {
        this.count = count;
        heap = new HeapLimit(count);
        cores = Executors.newFixedThreadPool(
                count, Thread.ofPlatform().name("import-", 0).daemon().factory());
    }

    <T> Future<T> start(Work<T> task) {
        return waiters.submit(task::run);
    }

    @Override
    public <T> T compute(Work<T> job) throws IOException {
        return Parallel.await(cores.submit(() -> {
            T result = job.run();
            heap.jobEnded();
            return result;
        }));
    }

    static void acquire(Semaphore semaphore, int permits) throws InterruptedIOException {
        try {
            semaphore.acquire(permits);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the import is stopping");
        }
    }

    /** Among millions of requests to a bucket, some fail. */
    static <T> T retrying(Work<T> task) throws IOException {
        for (int tries = 1; ; tries++) {
            try {
                return task.run();
            } catch (ArchiveAwayException e) {
                if (tries == TRIES || Thread.currentThread().isInterrupted()) {
                    throw e;
                }
                LOG.warn("trying again: {}", e.getMessage());
                LockSupport.parkNanos(FIRST_PAUSE.toNanos() << (tries - 1));
            }
        }
    }

    @Override
    public void close() {
        for (ExecutorService threads : List.of(waiters, cores)) {
            threads.shutdownNow();
            threads.close();
        }
        heap.close();
    }
}
