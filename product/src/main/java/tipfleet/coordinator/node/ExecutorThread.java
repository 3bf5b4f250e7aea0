package tipfleet.coordinator.node;

import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.coordinator.raft.TaskThread;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.runtime.os.MonotonicClock;

/** A single-threaded executor whose failed task ends the process, and which drops tasks once it has been stopped. */
record ExecutorThread(ScheduledExecutorService executor) implements TaskThread {
    private static final Logger LOG = LoggerFactory.getLogger(ExecutorThread.class);

    @Override
    public long nanos() {
        return MonotonicClock.nanos();
    }

    @Override
    public void schedule(Runnable task, long delayNanos) {
        try {
            if (delayNanos > 0) {
                executor.schedule(Lifecycle.orCrash(task), delayNanos, TimeUnit.NANOSECONDS);
            } else {
                executor.execute(Lifecycle.orCrash(task));
            }
        } catch (RejectedExecutionException e) {
            LOG.debug("dropped a task, since the node is stopping", e);
        }
    }
}
