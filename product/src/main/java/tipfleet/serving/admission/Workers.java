package tipfleet.serving.admission;

import java.net.InetAddress;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import tipfleet.runtime.net.FairBudget;
import tipfleet.runtime.os.FairTurns;

/** Threads for work that may be too long for an event loop, with a bounded backlog. Clients share both fairly. */
public final class Workers {
    /** Room for 1,000 small jobs, or fewer with large bodies. */
    private static final int BACKLOG_BYTES = 16 << 20;

    private static final int JOB_BYTES = 16 << 10;

    private final FairBudget room = new FairBudget(BACKLOG_BYTES);
    private final FairTurns turns;
    private final Executor pool;

    private Workers(FairTurns turns, Executor pool) {
        this.turns = turns;
        this.pool = pool;
    }

    /** One client gets no more threads than that. Others have a reserve beside them. */
    public static Workers threads(int count, ThreadFactory factory) {
        FairTurns turns = new FairTurns(count);
        int size = turns.mostAtOnce();
        var pool = new ThreadPoolExecutor(size, size, 30, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), factory);
        // Idle threads end by themselves, so there is nothing to shut down, and no job is ever dropped with its pin.
        pool.allowCoreThreadTimeOut(true);
        return new Workers(turns, pool);
    }

    /** Runs the job, unless the backlog has no room for that client. */
    public boolean offer(InetAddress client, int bodyBytes, Runnable job) {
        int weight = Math.min(BACKLOG_BYTES, JOB_BYTES + bodyBytes);
        if (!room.tryTake(client, weight)) {
            return false;
        }
        turns.take(
                client,
                () -> pool.execute(() -> {
                    try {
                        job.run();
                    } finally {
                        room.add(client, -weight);
                        turns.release(client);
                    }
                }));
        return true;
    }
}
