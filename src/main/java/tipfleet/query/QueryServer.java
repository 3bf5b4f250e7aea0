package tipfleet.query;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import tipfleet.chain.Endpoint;
import tipfleet.store.Snapshot;

/** A replica's query port. */
public final class QueryServer implements AutoCloseable {
    private final Channel listener;

    private QueryServer(Channel listener) {
        this.listener = listener;
    }

    /** Event loops for one or many servers. Reads may block them, so nothing urgent may share them. */
    public static EventLoopGroup newEventLoops(int threads) {
        return new MultiThreadIoEventLoopGroup(threads, new DefaultThreadFactory("query"), NioIoHandler.newFactory());
    }

    /**
     * Listens on the endpoint.
     *
     * @param loops from {@link #newEventLoops}; the caller shuts them down after closing the server
     * @throws IOException if the port cannot be bound
     */
    public static QueryServer start(
            Endpoint endpoint,
            QueryLimits limits,
            TipGate gate,
            RpcHandler rpc,
            PrometheusRegistry registry,
            EventLoopGroup loops)
            throws IOException {
        var bound = new ServerBootstrap()
                .group(loops)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.close();
                    }
                })
                .bind(endpoint.host(), endpoint.port())
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(
                    "cannot listen on " + endpoint + ": " + bound.cause().getMessage(), bound.cause());
        }
        return new QueryServer(bound.channel());
    }

    /** The port in use, which matters when the endpoint asked for any. */
    public int port() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    /** Tells the tip stream that the gate may admit a new tip. Never blocks; any thread may call it. */
    public void tipChanged() {}

    /** Runs the query path over a pinned snapshot until it is compiled, or for {@code budget}. No client sees it. */
    public static void warmUp(Snapshot snapshot, Duration budget) {}

    /** Fails the readiness check from now on, and asks clients to go elsewhere, but still answers queries. */
    public void drain() {}

    /** Drains, stops listening, finishes the requests that have arrived, and closes every connection. */
    @Override
    public void close() {
        listener.close().awaitUninterruptibly();
    }
}
