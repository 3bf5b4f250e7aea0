package tipfleet.serving.answer;

import io.netty.channel.EventLoop;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/** Hands work to an event loop. */
public final class Loops {
    private Loops() {}

    /** Runs the task after the loop's next look at its sockets. A chain of ordinary tasks would keep the loop from them. */
    public static void afterNextPoll(EventLoop loop, Runnable task) {
        loop.schedule(task, 1, TimeUnit.NANOSECONDS);
    }

    /** Runs the task on the loop, unless the loop has shut down. Any thread may call it. */
    public static boolean offer(EventLoop loop, Runnable task) {
        try {
            loop.execute(task);
            return true;
        } catch (RejectedExecutionException e) {
            return false;
        }
    }
}
