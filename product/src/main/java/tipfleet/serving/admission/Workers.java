package tipfleet.serving.admission;

import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Threads for work that may be too long for an event loop, with a bounded backlog. */
public final class Workers {
    /** Room for 1,000 small jobs, or fewer with large bodies. */
    private static final int BACKLOG_BYTES = 16 << 20;

    private static final int JOB_BYTES = 16 << 10;

    private final Semaphore room = new Semaphore(BACKLOG_BYTES);
    private final Executor pool;

    private Workers(Executor pool) {
        this.pool = pool;
    }

    public static Workers threads(int count, ThreadFactory factory) {
        var pool = new ThreadPoolExecutor(count, count, 30, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), factory);
        // Idle threads end by themselves, so there is nothing to shut down, and no job is ever dropped with its pin.
        pool.allowCoreThreadTimeOut(true);
        return new Workers(pool);
    }

    /** Runs each job on a thread of its own, for jobs that mostly wait for other machines. */
    public static Workers virtualThreads() {
        return new Workers(Thread::startVirtualThread);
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
