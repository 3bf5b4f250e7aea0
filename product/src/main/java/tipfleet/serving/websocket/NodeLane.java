package tipfleet.serving.websocket;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import tipfleet.serving.answer.CallDeadline;

/**
 * One WebSocket's calls that may wait for an upstream node. They run beside its other work, which a silent node must not
 * hold up. They run one at a time, so the node gets sends in the client's order, and a socket takes one of its places.
 */
final class NodeLane {
    /** The time after which a node that has not answered a call is given up. */
    private static final long SILENT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Either must lead to one call of {@link #ended}, which may not come before it returns. */
    private record Waiting(Runnable start, Runnable refuse) {}

    private final RunningTime time;
    private final Queue<Waiting> waiting = new ArrayDeque<>();
    private boolean running;
    private long startedNanos;

    /** So many of the waiting calls have sat through the node's silence, and do not wait for it again. */
    private int overdue;

    NodeLane(RunningTime time) {
        this.time = time;
    }

    void add(Runnable start, Runnable refuse) {
        waiting.add(new Waiting(start, refuse));
        if (!running) {
            ended();
        }
    }

    void ended() {
        overdue = hasRun(SILENT_NANOS) ? waiting.size() : overdue;
        Waiting next = waiting.poll();
        running = next != null;
        startedNanos = time.nowNanos();
        if (next != null && overdue > 0) {
            overdue--;
            next.refuse().run();
        } else if (next != null) {
            next.start().run();
        }
    }

    boolean hasWaiting() {
        return !waiting.isEmpty();
    }

    /** Whether it has not moved for longer than the socket's other calls may be left unread. */
    boolean isStuck() {
        return hasRun(CallDeadline.PATIENCE_NANOS);
    }

    boolean isEmpty() {
        return !running;
    }

    /** Drops the calls that have not started. */
    void clear() {
        waiting.clear();
    }

    private boolean hasRun(long nanos) {
        return running && time.nowNanos() - startedNanos >= nanos;
    }
}
