package tipfleet.serving.admission;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Threads for work that may be too long for an event loop, with a bounded backlog. */
public final class Workers {
    /** Each may hold the largest answer. */
    private static final int THREADS = 4;

    /** Room for 1,000 small jobs, or 60 with the largest default body. */
    private static final int BACKLOG_BYTES = 16 << 20;

    private static final int JOB_BYTES = 16 << 10;

    private final Semaphore room = new Semaphore(BACKLOG_BYTES);
    private final Executor pool;

    public Workers(ThreadFactory factory) {
        var threads =
                new ThreadPoolExecutor(THREADS, THREADS, 30, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), factory);
        // Idle threads end by themselves, so there is nothing to shut down, and no job is ever dropped with its pin.
        threads.allowCoreThreadTimeOut(true);
        pool = threads;
    }

    /** Runs each job on a virtual thread of its own, for jobs that mostly wait for other machines. */
    public Workers() {
        pool = Executors.newVirtualThreadPerTaskExecutor();
    }

    /** Runs the job, unless the backlog is full. */
    public boolean offer(int bodyBytes, Runnable job) {
        int weight = Math.min(BACKLOG_BYTES, JOB_BYTES + bodyBytes);
        if (!room.tryAcquire(weight)) {
            return false;
        }
        pool.execute(() -> {
            try {
                job.run();
            } finally {
                room.release(weight);
            }
        });
        return true;
    }
}
