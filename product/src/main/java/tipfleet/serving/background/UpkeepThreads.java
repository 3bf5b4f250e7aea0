package tipfleet.serving.background;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.runtime.os.LowPriority;
import tipfleet.storage.duty.TaskStep;
import tipfleet.storage.search.HistoryUnavailableException;
import tipfleet.storage.store.Upkeep;

/** Runs each of the store's background tasks on a thread of its own, and tries again after a failure. */
public final class UpkeepThreads implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(UpkeepThreads.class);
    private static final long IDLE_MILLIS = 1000;
    private static final long SHORTEST_WAIT_MILLIS = 5;
    private static final long LONGEST_WAIT_MILLIS = 320;

    /** A task that goes on failing says why again after this long, since the reason may have changed. */
    private static final long REMINDER_NANOS = 60_000_000_000L;

    private final String id;
    private final List<Worker> workers;
    private volatile boolean closed;

    public UpkeepThreads(String id, List<Upkeep.Task> tasks) {
        this.id = id;
        workers = tasks.stream().map(Worker::new).toList();
    }

    public void start() {
        workers.forEach(worker -> worker.thread.start());
    }

    /** Has every task look for work now. */
    public void wake() {
        workers.forEach(worker -> worker.news.release());
    }

    /** Whether some task's last step failed. */
    public boolean hasTrouble() {
        return workers.stream().anyMatch(worker -> worker.failing);
    }

    /** The processor time that all tasks have used. */
    public double cpuSeconds() {
        return workers.stream()
                        .mapToLong(worker -> Math.max(
                                0, ManagementFactory.getThreadMXBean().getThreadCpuTime(worker.thread.threadId())))
                        .sum()
                / 1e9;
    }

    @Override
    public void close() {
        closed = true;
        workers.forEach(worker -> worker.thread.interrupt());
        try {
            for (Worker worker : workers) {
                worker.thread.join();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private final class Worker {
        private final Upkeep.Task task;
        private final Thread thread;
        private final Semaphore news = new Semaphore(0);
        private volatile boolean failing;
        private long loggedNanos;

        Worker(Upkeep.Task task) {
            this.task = task;
            thread = LowPriority.threads(task.name(), Priorities.niceOf(task)).newThread(this::run);
        }

        private void run() {
            long waitMillis = SHORTEST_WAIT_MILLIS;
            try {
                while (!closed) {
                    TaskStep step = step();
                    if (failing) {
                        Thread.sleep(IDLE_MILLIS);
                    } else if (step != TaskStep.WORKED) {
                        boolean _ = news.tryAcquire(
                                step == TaskStep.IDLE ? IDLE_MILLIS : waitMillis, TimeUnit.MILLISECONDS);
                    }
                    news.drainPermits();
                    waitMillis = step == TaskStep.WAITING
                            ? Math.min(LONGEST_WAIT_MILLIS, 2 * waitMillis)
                            : SHORTEST_WAIT_MILLIS;
                }
            } catch (InterruptedException e) {
                LOG.debug("{}: the task `{}` has stopped", id, task.name());
            }
        }

        private TaskStep step() {
            try {
                TaskStep step = task.step();
                if (failing) {
                    LOG.info("{}: history's task `{}` works again", id, task.name());
                }
                failing = false;
                return step;
            } catch (IOException | HistoryUnavailableException e) {
                if (!closed && (!failing || System.nanoTime() - loggedNanos > REMINDER_NANOS)) {
                    loggedNanos = System.nanoTime();
                    LOG.warn("{}: history's task `{}` fails, and will be retried: {}", id, task.name(), e.getMessage());
                }
                failing = true;
                return TaskStep.IDLE;
            }
        }
    }
}
