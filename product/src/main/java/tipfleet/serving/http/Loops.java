package tipfleet.serving.http;

import io.netty.channel.EventLoop;
import java.util.concurrent.RejectedExecutionException;

/** Hands work to an event loop that may have been stopped. */
final class Loops {
    private Loops() {}

    /** Runs the task on the loop, unless the loop has shut down. Any thread may call it. */
    static boolean offer(EventLoop loop, Runnable task) {
        try {
            loop.execute(task);
            return true;
        } catch (RejectedExecutionException e) {
            return false;
        }
    }
}
