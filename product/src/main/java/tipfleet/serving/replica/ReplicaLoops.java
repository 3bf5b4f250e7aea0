package tipfleet.serving.replica;

import io.netty.channel.EventLoopGroup;
import tipfleet.runtime.net.Transport;
import tipfleet.serving.background.Priorities;

/** A replica's event loops. They are apart so that neither block bytes nor a cold read can delay a renewal. */
public record ReplicaLoops(EventLoopGroup control, EventLoopGroup relay, EventLoopGroup queries)
        implements AutoCloseable {
    /** Loops for one replica, or for many in one process. */
    public static ReplicaLoops create(int controlThreads, int relayThreads, int queryThreads) {
        return new ReplicaLoops(
                Transport.eventLoops("control", controlThreads),
                Transport.lowPriorityLoops("relay", relayThreads, Priorities.IMPORT_NICE),
                Transport.eventLoops("query", queryThreads));
    }

    @Override
    public void close() {
        Transport.stop(queries);
        Transport.stop(relay);
        Transport.stop(control);
    }
}
