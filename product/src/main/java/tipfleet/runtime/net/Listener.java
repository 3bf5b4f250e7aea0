package tipfleet.runtime.net;

import io.netty.channel.group.ChannelGroup;
import java.util.concurrent.TimeUnit;
import tipfleet.protocol.chain.Endpoint;

/** An open port and the connections that it has accepted. */
public final class Listener implements AutoCloseable {
    private final Endpoint endpoint;
    private final ChannelGroup channels;

    Listener(Endpoint endpoint, ChannelGroup channels) {
        this.endpoint = endpoint;
        this.channels = channels;
    }

    /** How other nodes reach it. */
    public Endpoint endpoint() {
        return endpoint;
    }

    /** Must not be called on one of the listener's event loops. */
    @Override
    public void close() {
        channels.close().awaitUninterruptibly(2, TimeUnit.SECONDS);
    }
}
