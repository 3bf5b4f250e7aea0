package tipfleet.serving.http;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.DuplexChannel;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.StreamSupport;
import tipfleet.runtime.net.Transport;
import tipfleet.runtime.os.SetupException;
import tipfleet.runtime.os.ShortSlices;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Backend;
import tipfleet.serving.answer.QueryMetrics;
import tipfleet.serving.api.RpcHandler;
import tipfleet.serving.usage.ClientQuotas;
import tipfleet.serving.usage.RequestMeter;

/**
 * The query port of a replica or a gateway.
 *
 * <p>A request goes from the socket through {@link RequestDecoder} into its {@link ClientConnection}, and from there to
 * its event loop's {@link Backend}. {@link Responses} writes the outcome.
 */
public final class QueryServer implements AutoCloseable {
    /** Time for a slow client to read a large answer. Those that read nothing are dropped by their time-out anyway. */
    private static final Duration STOP_GRACE = Duration.ofSeconds(15);

    /** Time for a client that has just connected to send its request. */
    private static final long LAST_REQUEST_MILLIS = 250;

    /** One read of tiny pipelined requests becomes at most some 900 queued ones. */
    static final int READ_BYTES = 16 << 10;

    final PortState port;

    private final Map<EventExecutor, Dispatcher> dispatchers = new LinkedHashMap<>();
    private final Channel listener;

    /** One with no file of quotas and no slow log. */
    public QueryServer(
            Listening listening,
            QueryLimits limits,
            RpcHandler rpc,
            QueryMetrics metrics,
            Function<EventLoop, ? extends Backend> backends,
            List<Upgrade> upgrades,
            EventLoopGroup loops) {
        this(listening, limits, rpc, new RequestMeter(new ClientQuotas(), null, metrics), backends, upgrades, loops);
    }

    /**
     * Begins to listen.
     *
     * @param rpc only words refusals
     * @param backends is called once for each loop, before this returns
     * @param loops may run nothing urgent if a backend reads from disk; the caller stops them after closing the server
     * @throws SetupException if the port cannot be bound
     */
    public QueryServer(
            Listening listening,
            QueryLimits limits,
            RpcHandler rpc,
            RequestMeter meter,
            Function<EventLoop, ? extends Backend> backends,
            List<Upgrade> upgrades,
            EventLoopGroup loops) {
        port = new PortState(limits.withinDescriptors(), rpc, meter, upgrades);
        List<EventExecutor> executors =
                StreamSupport.stream(loops.spliterator(), false).toList();
        for (EventExecutor loop : executors) {
            long share = port.limits.bufferedBytes() / executors.size();
            loop.execute(ShortSlices::forCallingThread);
            dispatchers.put(loop, new Dispatcher(port, backends.apply((EventLoop) loop), (EventLoop) loop, share));
        }
        dispatchers.values().forEach(port.links::add);
        try {
            listener = listening.start(loops, this::accept);
        } catch (SetupException e) {
            stopDispatchers();
            throw e;
        }
    }

    /** The port in use, which matters when the endpoint asked for any. */
    public int port() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    /** Guards against a {@link ConnectionFlood}. A replica's port does not, since it would refuse its gateways' links too. */
    public void refuseFloods() {
        listener.pipeline().addFirst(new ConnectionFlood(listener, port.metrics));
    }

    /** Names the other threads that its requests need, so that it sheds load when those are behind too. */
    public void dependOn(List<EventLoop> loops) {
        port.furtherLoops = List.copyOf(loops);
    }

    /** Whether the process has so lately been unable to keep up with the requests. Any thread may ask. */
    public boolean wasBehindWithin(long nanos) {
        return System.nanoTime() - port.behindNanos < nanos;
    }

    /** Has that loop, which must never read a disk, stand in while one of the port's is stuck. Close the result first. */
    public Standby standby(EventLoop loop) {
        return new Standby(loop, listener, dispatchers.keySet(), port);
    }

    /** Tells the tip stream that the gate may admit a new tip. Never blocks; any thread may call it. */
    public void tipChanged() {
        dispatchers.values().forEach(dispatcher -> dispatcher.execute(dispatcher::wakeStreams));
    }

    /** From now on, fails the readiness check and ends each connection with its answer, so that clients move away. */
    public void drain() {
        port.draining = true;
        dispatchers.values().forEach(dispatcher -> dispatcher.execute(dispatcher.upgraded::dismiss));
    }

    /** The same, but ends the WebSockets and event streams at an even pace over that time, so that their clients do not all arrive elsewhere at once. */
    public void drainOver(Duration time) {
        port.draining = true;
        long endNanos = System.nanoTime() + time.toNanos();
        dispatchers.values().forEach(dispatcher -> dispatcher.execute(() -> dispatcher.dismissUntil(endNanos)));
    }

    /**
     * Drains, refuses whatever comes, and ends the fleet's links, so that all behind the port can be closed. Answers that have been made still
     * go out, and the port goes on listening until {@link #giveWay}.
     */
    public void retire(Refused why) {
        port.retiredFor = why;
        drain();
        dispatchers.values().stream()
                .map(dispatcher -> dispatcher.upgraded.closeLinks())
                .toList()
                .forEach(Future::awaitUninterruptibly);
    }

    /** For the server that replaces a retired one. */
    public Listening socket() {
        return (loops, accepted) -> Transport.listenBeside(loops, listener, accepted);
    }

    /** Leaves the socket to that server, and closes like {@link #close}, but without waiting for slow readers. */
    public void giveWay() {
        listener.close().awaitUninterruptibly();
        dispatchers.forEach((loop, dispatcher) -> {
            var _ = loop.schedule(
                    () -> dispatcher.stop(STOP_GRACE.toNanos()), LAST_REQUEST_MILLIS, TimeUnit.MILLISECONDS);
        });
    }

    /** Drains, stops listening, finishes the requests that have arrived, and closes every connection. */
    @Override
    public void close() {
        drain();
        listener.close().awaitUninterruptibly();
        stopDispatchers();
    }

    private void accept(Channel channel) {
        accept(channel, Objects.requireNonNull(dispatchers.get(channel.eventLoop())));
    }

    static void accept(Channel channel, Dispatcher dispatcher) {
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        channel.config().setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(2048, 2048, READ_BYTES));
        dispatcher.accept((DuplexChannel) channel);
    }

    private void stopDispatchers() {
        dispatchers.values().stream()
                .map(dispatcher -> dispatcher.stop(STOP_GRACE.toNanos()))
                .toList()
                .forEach(CompletableFuture::join);
    }
}
