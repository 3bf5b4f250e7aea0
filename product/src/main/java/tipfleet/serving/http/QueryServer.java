package tipfleet.serving.http;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.DuplexChannel;
import io.netty.util.concurrent.EventExecutor;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.StreamSupport;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.net.Transport;
import tipfleet.runtime.os.SetupException;
import tipfleet.serving.admission.DiskWatch;
import tipfleet.serving.admission.TipGate;
import tipfleet.serving.api.RpcHandler;

/**
 * The query port of a replica or a gateway.
 *
 * <p>A request goes from the socket through {@link RequestDecoder} and {@link Router} into its {@link Connection}, and
 * from there to a {@link Backend}. A replica's is {@link Admissions}: the {@link TipGate} admits the request, {@link
 * Queries} answers it and {@link Responses} writes it, all on one event loop. While the {@link DiskWatch} finds the
 * data cold, other threads do the reading. A gateway's is {@link Forwarding}.
 */
public final class QueryServer implements AutoCloseable {
    /** Longer than the gate takes to decide, so only clients that do not read are cut off by a stop. */
    private static final Duration STOP_GRACE = Duration.ofSeconds(3);

    /** One read of tiny pipelined requests becomes at most some 900 queued ones. */
    private static final int READ_BYTES = 16 << 10;

    private final Service service;
    private final Map<EventExecutor, Dispatcher> dispatchers = new LinkedHashMap<>();
    private final Channel listener;

    QueryServer(Endpoint endpoint, Service service, Backend.Factory backends, EventLoopGroup loops) {
        this.service = service;
        List<EventExecutor> executors =
                StreamSupport.stream(loops.spliterator(), false).toList();
        for (EventExecutor loop : executors) {
            long share = service.limits.bufferedBytes() / executors.size();
            loop.execute(ShortSlices::forCallingThread);
            dispatchers.put(loop, new Dispatcher(service, backends, (EventLoop) loop, share));
        }
        try {
            listener = Transport.bind(loops, new InetSocketAddress(endpoint.host(), endpoint.port()), this::accept);
        } catch (SetupException e) {
            stopDispatchers();
            throw e;
        }
    }

    /**
     * Listens on the endpoint.
     *
     * @param loops may serve many replicas, but nothing urgent, as a read from disk blocks them; the caller stops them after closing the server
     * @throws SetupException if the port cannot be bound
     */
    public static QueryServer start(
            Endpoint endpoint,
            QueryLimits limits,
            TipGate gate,
            RpcHandler rpc,
            PrometheusRegistry registry,
            EventLoopGroup loops) {
        return new QueryServer(
                endpoint, new Service(limits, rpc, registry), new SnapshotSource(gate, DiskWatch.ofKernel()), loops);
    }

    /**
     * Listens on the endpoint, and forwards every request that needs a tip.
     *
     * @param forwarders is called once for each loop, before this returns
     * @param rpc only words refusals
     * @throws SetupException if the port cannot be bound
     */
    public static QueryServer forwarding(
            Endpoint endpoint,
            QueryLimits limits,
            Function<EventLoop, Forwarder> forwarders,
            RpcHandler rpc,
            PrometheusRegistry registry,
            EventLoopGroup loops) {
        Backend.Factory backends = (loop, responder) -> new Forwarding(forwarders.apply(loop), responder);
        return new QueryServer(endpoint, new Service(limits, rpc, registry), backends, loops);
    }

    /** The port in use, which matters when the endpoint asked for any. */
    public int port() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    /** Tells the tip stream that the gate may admit a new tip. Never blocks; any thread may call it. */
    public void tipChanged() {
        dispatchers.values().forEach(dispatcher -> dispatcher.execute(dispatcher::wakeStreams));
    }

    /** Fails the readiness check from now on, so that balancers move away, but still answers queries. */
    public void drain() {
        service.draining = true;
    }

    /** Drains, stops listening, finishes the requests that have arrived, and closes every connection. */
    @Override
    public void close() {
        drain();
        listener.close().awaitUninterruptibly();
        stopDispatchers();
    }

    private void accept(Channel channel) {
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        channel.config().setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(2048, 2048, READ_BYTES));
        Objects.requireNonNull(dispatchers.get(channel.eventLoop())).accept((DuplexChannel) channel);
    }

    private void stopDispatchers() {
        dispatchers.values().stream()
                .map(dispatcher -> dispatcher.stop(STOP_GRACE.toNanos()))
                .toList()
                .forEach(CompletableFuture::join);
    }
}
