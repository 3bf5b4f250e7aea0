package tipfleet.serving.http;

import io.netty.util.concurrent.EventExecutor;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.RejectedExecutionException;

/**
 * Tells whether an event loop is stuck: it has a task to run, and uses no processor time. A loop that is only busy does use
 * some. It counts looks and not seconds, so a pause of the whole process counts once. One thread owns it.
 */
final class LoopWatch {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final EventExecutor loop;
    private final long threadId;
    private volatile boolean answered = true;
    private long cpuNanos;
    private int stillLooks;

    /** Waits for the loop, which must not be stuck yet. */
    LoopWatch(EventExecutor loop) {
        this.loop = loop;
        threadId = loop.submit(() -> Thread.currentThread().threadId())
                .syncUninterruptibly()
                .getNow();
    }

    /** How many looks in a row have found the loop stuck, with this one. */
    int look() {
        if (answered) {
            stillLooks = 0;
            ask();
        } else {
            long before = cpuNanos;
            cpuNanos = THREADS.getThreadCpuTime(threadId);
            stillLooks = cpuNanos == before ? stillLooks + 1 : 0;
        }
        return stillLooks;
    }

    private void ask() {
        answered = false;
        try {
            loop.execute(() -> answered = true);
        } catch (RejectedExecutionException _) {
            answered = true;
        }
    }
}
