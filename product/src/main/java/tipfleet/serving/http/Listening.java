package tipfleet.serving.http;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.net.Transport;

/** Gives a {@link QueryServer} its socket. */
@FunctionalInterface
public interface Listening {
    static Listening on(Endpoint endpoint) {
        return (loops, accepted) ->
                Transport.bind(loops, new InetSocketAddress(endpoint.host(), endpoint.port()), accepted);
    }

    /** Returns the listening channel. */
    Channel start(EventLoopGroup loops, Consumer<Channel> accepted);
}
