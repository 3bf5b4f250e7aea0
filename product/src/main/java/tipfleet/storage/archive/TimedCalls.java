package tipfleet.storage.archive;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeoutException;
import tipfleet.runtime.os.LowPriority;

/**
 * Runs a folder's calls on other threads, so that the caller's timeout holds even where the call cannot be stopped, as on
 * a hung mount. A store that hangs ties up these threads and no others.
 */
final class TimedCalls implements AutoCloseable {
    private static final int MAX_THREADS = 64;
    private static final int MAX_WAITING = 4096;
    private static final int IDLE_SECONDS = 30;

    private final String store;

    /** By the callers' nice level. A thread inherits that from the caller that starts it, so a query must not get a merge's. */
    private final Map<Integer, ThreadPoolExecutor> pools = new HashMap<>();

    private volatile boolean closed;

    /** Writes an object to a stream, and says whether there was one. */
    interface Transfer {
        boolean to(OutputStream out) throws IOException;
    }

    TimedCalls(String store) {
        this.store = store;
    }

    /** @param action what is being done, as in "read records/x", for the message of a failure */
    <T> T call(String action, Duration timeout, Callable<T> call) throws ArchiveAwayException {
        FutureTask<T> result = new FutureTask<>(call);
        submit(action, result);
        try {
            return result.get(timeout.toNanos(), NANOSECONDS);
        } catch (ExecutionException e) {
            throw away(action, String.valueOf(e.getCause()), e);
        } catch (TimeoutException e) {
            throw away(action, "no answer in " + timeout.toMillis() + " ms", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw away(action, "the caller was interrupted", e);
        } finally {
            result.cancel(true);
        }
    }

    /** One attempt at a query's read, which is not begun once its deadline has passed. It does not block, and has no timeout. */
    CompletableFuture<ReadOutcome> attempt(RangeRead read, Callable<Optional<byte[]>> call) {
        String action = "read " + read.key();
        CompletableFuture<ReadOutcome> outcome = new CompletableFuture<>();
        try {
            submit(action, () -> {
                try {
                    if (System.nanoTime() - read.deadlineNanos() < 0) {
                        outcome.complete(new ReadOutcome.Answered(call.call()));
                    }
                } catch (Exception e) {
                    outcome.complete(new ReadOutcome.Failed(
                            away(action, e.toString(), new ExecutionException(e)), Setback.FINAL));
                }
            });
        } catch (ArchiveAwayException e) {
            outcome.complete(new ReadOutcome.Failed(e, Setback.FINAL));
        }
        return outcome;
    }

    /** The caller's thread opens and closes the file, so a transfer that outlives its timeout cannot write to it. */
    boolean download(String key, Path target, Duration timeout, Transfer transfer) throws IOException {
        boolean complete = false;
        try (OutputStream file = Files.newOutputStream(target)) {
            complete = call("download " + key, timeout, () -> transfer.to(new LocalFile(file)));
            return complete;
        } catch (ArchiveAwayException e) {
            if (e.getCause() instanceof ExecutionException failed && failed.getCause() instanceof LocalFailure local) {
                throw new IOException("cannot write " + target + ": " + local.getMessage(), e);
            }
            throw e;
        } finally {
            if (!complete) {
                Files.deleteIfExists(target);
            }
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        pools.values().forEach(ThreadPoolExecutor::shutdownNow);
    }

    private void submit(String action, Runnable task) throws ArchiveAwayException {
        try {
            poolFor(LowPriority.ofCallingThread()).execute(task);
        } catch (RejectedExecutionException e) {
            throw away(action, closed ? "the node is stopping" : "too many calls wait for it", e);
        }
    }

    private synchronized ThreadPoolExecutor poolFor(int nice) {
        if (closed) {
            throw new RejectedExecutionException();
        }
        return pools.computeIfAbsent(nice, _ -> {
            var pool = new ThreadPoolExecutor(
                    MAX_THREADS,
                    MAX_THREADS,
                    IDLE_SECONDS,
                    SECONDS,
                    new LinkedBlockingQueue<>(MAX_WAITING),
                    Thread.ofPlatform().daemon().name("archive-", 0).factory());
            pool.allowCoreThreadTimeOut(true);
            return pool;
        });
    }

    private ArchiveAwayException away(String action, String reason, Exception cause) {
        return ArchiveAwayException.of(action, store, reason, cause);
    }

    /** Tells a full local disk from a failure of the store. */
    private static final class LocalFile extends FilterOutputStream {
        LocalFile(OutputStream file) {
            super(file);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            try {
                out.write(bytes, offset, length);
            } catch (IOException e) {
                throw new LocalFailure(e);
            }
        }
    }

    private static final class LocalFailure extends UncheckedIOException {
        private static final long serialVersionUID = 1;

        LocalFailure(IOException cause) {
            super(cause.getMessage(), cause);
        }
    }
}
