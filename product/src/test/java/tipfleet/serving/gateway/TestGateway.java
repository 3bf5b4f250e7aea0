package tipfleet.serving.gateway;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.hedge.Hedging;
import tipfleet.protocol.poll.PollResult;
import tipfleet.protocol.poll.TipId;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.net.Transport;
import tipfleet.serving.answer.Backend;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.CallDeadline;
import tipfleet.serving.http.QueryLimits;
import tipfleet.serving.http.TestServer;
import tipfleet.serving.http.TrustedProxies;
import tipfleet.serving.http.Wire;
import tipfleet.serving.upstream.Upstream;
import tipfleet.serving.usage.ClientQuotas;
import tipfleet.serving.usage.SlowLog;
import tipfleet.serving.websocket.WebSocketUpgrade;

/** A real gateway on a free port, whose polls the test answers. */
public final class TestGateway implements AutoCloseable, TipProofs {
    /** An address that it trusts as a proxy's. */
    public static final String PROXY = "127.0.0.9";

    /** What the next poll finds. Null is a coordinator with no quorum. */
    public volatile Supplier<TipId> tip;

    /** While it is set, no poll returns. */
    public volatile boolean holdingPolls;

    public final Gateway gateway;
    public final ClientQuotas quotas = new ClientQuotas();

    /** Every request counts as slow. */
    public final List<String> slowLines = new CopyOnWriteArrayList<>();

    final PauselessClock clock = new PauselessClock();

    private final EventLoopGroup loops;
    private final EventLoop hub;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final AtomicLong nextPoll = new AtomicLong(1);
    private volatile PollResult latest = PollResult.NONE;

    public TestGateway(int threads, Supplier<TipId> tip, Endpoint... replicas) {
        this(threads, TestServer.NETWORK, tip, replicas);
    }

    /** With no replicas, it waits for a roster. */
    public TestGateway(int threads, Network network, Supplier<TipId> tip, Endpoint... replicas) {
        this(threads, network, false, (_, fleet) -> fleet, tip, replicas);
    }

    private TestGateway(
            int threads,
            Network network,
            boolean serveLost,
            BiFunction<EventLoop, Backend, Backend> front,
            Supplier<TipId> tip,
            Endpoint... replicas) {
        this.tip = tip;
        loops = Transport.eventLoops("test-gateway", threads);
        hub = (threads == 1 ? loops : Transport.eventLoops("test-hub", 1)).next();
        var settings = new GatewaySettings(
                "127.0.0.1",
                0,
                1,
                GatewaySettings.DEFAULT_CONNECTIONS,
                QueryLimits.DEFAULT.idleTimeout(),
                Duration.ZERO,
                serveLost,
                TrustedProxies.parse(List.of("127.0.0.8/30")));
        var extensions = new Gateway.Extensions(
                (loop, fleet) -> front.apply(loop, byOurClock(fleet)),
                List.of(new WebSocketUpgrade()),
                quotas,
                new SlowLog(Duration.ZERO, slowLines::add));
        gateway = new Gateway(settings, network, this, extensions, null, loops, hub, clock);
        if (replicas.length > 0) {
            gateway.setReplicas(List.of(replicas));
        }
        loops.scheduleWithFixedDelay(this::poll, 0, 1, TimeUnit.MILLISECONDS);
    }

    public static TestGateway inFrontOf(TestServer replica) {
        return inFrontOf(replica, false);
    }

    public static TestGateway inFrontOf(TestServer replica, boolean serveLost) {
        return inFrontOf(replica, serveLost, (_, fleet) -> fleet);
    }

    public static TestGateway inFrontOf(TestServer replica, Upstream node) {
        return inFrontOf(replica, false, (loop, fleet) -> node.inFrontOf(fleet, loop));
    }

    private static TestGateway inFrontOf(
            TestServer replica, boolean serveLost, BiFunction<EventLoop, Backend, Backend> backend) {
        TestGateway front = new TestGateway(
                1,
                TestServer.NETWORK,
                serveLost,
                backend,
                () -> TipId.of(1, replica.gate.tip()),
                new Endpoint("127.0.0.1", replica.server.port()));
        front.awaitReady(1);
        return front;
    }

    public int port() {
        return gateway.port();
    }

    public Wire.Response send(String request) throws IOException {
        try (Wire wire = new Wire(port())) {
            return wire.send(request).read();
        }
    }

    public void awaitReady(int replicas) {
        TestServer.eventually().until(() -> metric("replicas_ready") == replicas);
    }

    /** Holds the hub's thread until the result is closed. With one thread, that is the whole gateway. */
    public AutoCloseable stall() {
        Semaphore pause = new Semaphore(0);
        hub.execute(pause::acquireUninterruptibly);
        TestServer.eventually().until(pause::hasQueuedThreads);
        return pause::release;
    }

    void fillBudget() {
        hub.submit(() -> gateway.hubs.first.budget().earn(1_000_000)).syncUninterruptibly();
    }

    /** Makes the hub believe that answers have been slow enough for this delay. */
    void hedgeAfter(long nanos) {
        Hedging hedging = gateway.hubs.first.forwarder.hedging;
        hub.submit(() -> {
                    while (hedging.delayNanos() < nanos) {
                        hedging.answered(nanos);
                    }
                })
                .syncUninterruptibly();
    }

    public double metric(String name) throws IOException {
        String prefix = "tipfleet_gateway_" + name + " ";
        return send(Wire.request("GET", "/metrics"))
                .body()
                .lines()
                .filter(line -> line.startsWith(prefix))
                .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
                .findFirst()
                .orElseThrow();
    }

    @Override
    public long ticket() {
        return nextPoll.get();
    }

    @Override
    public PollResult latest() {
        return latest;
    }

    @Override
    public void onResult(Runnable listener) {
        listeners.add(listener);
    }

    @Override
    public void close() {
        holdingPolls = false;
        gateway.close();
        Transport.stop(hub.parent());
        Transport.stop(loops);
    }

    /** The port has dated each call by the real clock. */
    private Backend byOurClock(Backend replicas) {
        InvocationHandler redating = (_, method, arguments) -> {
            if (arguments != null && arguments[0] instanceof Call call) {
                arguments[0] = new Call(
                        call.route(),
                        call.target(),
                        call.position(),
                        call.body(),
                        call.client(),
                        CallDeadline.since(clock.getAsLong()),
                        call.trace());
            }
            return method.invoke(replicas, arguments);
        };
        return (Backend)
                Proxy.newProxyInstance(Backend.class.getClassLoader(), new Class<?>[] {Backend.class}, redating);
    }

    private void poll() {
        if (!holdingPolls) {
            latest = new PollResult(nextPoll.getAndIncrement(), tip.get());
            listeners.forEach(Runnable::run);
        }
    }
}
