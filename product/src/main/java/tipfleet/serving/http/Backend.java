package tipfleet.serving.http;

import io.netty.channel.EventLoop;

/** What stands behind the port on one event loop: a replica's own snapshots, or other replicas. */
interface Backend extends Answerer {
    /** Whether a query would be answered now. */
    boolean ready();

    /** Frees what it holds. Nothing may be answered afterwards. */
    default void release() {}

    /** Makes each loop's backend. */
    interface Factory {
        Backend create(EventLoop loop, Responder responder);
    }
}
