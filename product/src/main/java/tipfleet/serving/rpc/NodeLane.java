package tipfleet.serving.rpc;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * One WebSocket's calls that may wait for an upstream node. They run beside its other work, which a silent node must not
 * hold up, and a few at once. One that sends a transaction runs alone, so the node gets those in the client's order.
 */
final class NodeLane {
    private static final int MOST_RUNNING = 8;
    private static final int MOST_WAITING = 64;

    private record Waiting(boolean alone, Runnable start) {}

    private final Queue<Waiting> waiting = new ArrayDeque<>();
    private int running;
    private boolean runningAlone;

    /** {@code start} must lead to one call of {@link #ended}, which may not come before it returns. */
    void add(boolean alone, Runnable start) {
        waiting.add(new Waiting(alone, start));
        startNext();
    }

    void ended() {
        running--;
        startNext();
    }

    /** Whether the socket should not be read. */
    boolean isFull() {
        return waiting.size() >= MOST_WAITING;
    }

    boolean isEmpty() {
        return running == 0;
    }

    /** Drops the calls that have not started. */
    void clear() {
        waiting.clear();
    }

    private void startNext() {
        while (!waiting.isEmpty()
                && (running == 0
                        || (running < MOST_RUNNING
                                && !runningAlone
                                && !waiting.element().alone()))) {
            Waiting next = waiting.remove();
            running++;
            runningAlone = next.alone();
            next.start().run();
        }
    }
}
