package tipfleet.storage.relay;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.runtime.os.Lifecycle;

/** The one thread that owns a relay's state, and the way to do slow disk work away from it. */
final class RelayLoop {
    private static final Logger LOG = LoggerFactory.getLogger(RelayLoop.class);

    interface DiskWork<T> {
        T run() throws IOException;
    }

    private final EventLoop eventLoop;

    RelayLoop(EventLoop eventLoop) {
        this.eventLoop = eventLoop;
    }

    void execute(Runnable task) {
        try {
            eventLoop.execute(Lifecycle.orCrash(task));
        } catch (RejectedExecutionException e) {
            LOG.debug("the node is stopping, so a relay task was dropped", e);
        }
    }

    Future<?> after(long delayNanos, Runnable task) {
        return eventLoop.schedule(Lifecycle.orCrash(task), delayNanos, TimeUnit.NANOSECONDS);
    }

    /** Runs the work on a thread of its own, and then one of the callbacks on the loop. */
    <T> void offload(DiskWork<T> work, Consumer<T> done, Consumer<IOException> failed) {
        Thread.startVirtualThread(() -> {
            try {
                T result = work.run();
                execute(() -> done.accept(result));
            } catch (IOException e) {
                execute(() -> failed.accept(e));
            }
        });
    }

    /**
     * A trigger that runs the task once, however often it is pulled meanwhile: after the present batch of reads, and no
     * sooner than {@code gap} after the last run.
     */
    Runnable coalesced(Duration gap, Runnable task) {
        return new Runnable() {
            private boolean due;
            private long nextNanos = System.nanoTime();

            @Override
            public void run() {
                if (!due) {
                    due = true;
                    after(nextNanos - System.nanoTime(), () -> {
                        due = false;
                        nextNanos = System.nanoTime() + gap.toNanos();
                        task.run();
                    });
                }
            }
        };
    }
}
