package tipfleet.runtime.os;

import java.io.IOException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes values on a thread of its own, and retries. Of those that wait for a slow or failing disk, only the newest is kept. */
public final class BackgroundWriter<T> implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundWriter.class);
    private static final long RETRY_MILLIS = 500;

    public interface Destination<T> {
        void write(T value) throws IOException;
    }

    private final Destination<T> destination;
    private final ScheduledThreadPoolExecutor thread;
    private final AtomicReference<@Nullable T> waiting = new AtomicReference<>();
    private volatile @Nullable IOException failure;

    public BackgroundWriter(String threadName, Destination<T> destination) {
        this.destination = destination;
        thread = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().daemon().name(threadName).factory(), new ThreadPoolExecutor.DiscardPolicy());
        thread.scheduleWithFixedDelay(
                Lifecycle.orCrash(this::write), RETRY_MILLIS, RETRY_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Never blocks. */
    public void offer(T value) {
        if (waiting.getAndSet(value) == null) {
            thread.execute(Lifecycle.orCrash(this::write));
        }
    }

    /** Why the last write failed, until one succeeds. */
    public @Nullable IOException failure() {
        return failure;
    }

    /** Waits for the last value to be written. */
    @Override
    public void close() {
        thread.close();
    }

    private void write() {
        T value = waiting.getAndSet(null);
        if (value == null) {
            return;
        }
        try {
            destination.write(value);
            failure = null;
        } catch (IOException e) {
            if (failure == null) {
                LOG.warn(
                        "{} cannot write, and will keep trying: {}",
                        Thread.currentThread().getName(),
                        e.toString());
            }
            failure = e;
            waiting.compareAndSet(null, value);
        }
    }
}
