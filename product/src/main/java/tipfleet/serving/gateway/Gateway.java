package tipfleet.serving.gateway;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.Future;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.poll.PollResult;
import tipfleet.runtime.net.Network;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.serving.answer.Backend;
import tipfleet.serving.answer.QueryMetrics;
import tipfleet.serving.http.QueryServer;
import tipfleet.serving.http.Upgrade;
import tipfleet.serving.rpc.JsonRpc;

/** A running gateway: a query port with a {@link Forwarder} for each event loop in place of snapshots. */
public final class Gateway implements AutoCloseable {
    /** With no requests, polls this often keep readiness and the tip streams up to date. */
    private static final long IDLE_POLL_MILLIS = 50;

    /**
     * What a gateway can be given besides its own routes.
     *
     * @param backend makes a loop's backend, which may answer some calls itself and leave the rest to the forwarder
     * @param upgrades other protocols on its port
     */
    public record Extensions(BiFunction<EventLoop, Forwarder, Backend> backend, List<Upgrade> upgrades) {
        public static final Extensions NONE = new Extensions((_, forwarder) -> forwarder, List.of());
    }

    private final GatewaySettings settings;
    private final ReplicaPool replicas;
    private final KeyRouter router;
    private final QueryServer server;
    private final List<Future<?>> timers;
    private PollResult announced = PollResult.NONE;

    /**
     * Listens at once, and is ready when a poll has found a tip and one of its replicas is ready.
     *
     * @param loops the caller stops them after closing the gateway
     */
    public Gateway(
            GatewaySettings settings, Network network, TipProofs polls, Extensions extensions, EventLoopGroup loops) {
        this.settings = settings;
        replicas = new ReplicaPool(network, loops);
        router = new KeyRouter(replicas, network.fleet()::id);
        var registry = new PrometheusRegistry();
        network.describeIn(registry);
        List<Forwarder> forwarders = new CopyOnWriteArrayList<>();
        var metrics = new GatewayMetrics(registry, replicas, forwarders);
        server = new QueryServer(
                settings.endpoint(),
                settings.limits(),
                new JsonRpc(),
                new QueryMetrics(registry),
                loop -> {
                    forwarders.add(new Forwarder(loop, polls, replicas, router, metrics));
                    return extensions.backend().apply(loop, forwarders.getLast());
                },
                extensions.upgrades(),
                loops);
        polls.onResult(() -> announce(polls.latest()));
        Runnable check = Lifecycle.orCrash(() -> replicas.check(System.nanoTime()));
        timers = List.of(
                loops.scheduleWithFixedDelay(check, 0, Forwarder.SWEEP_MILLIS, TimeUnit.MILLISECONDS),
                loops.scheduleWithFixedDelay(polls::ticket, 0, IDLE_POLL_MILLIS, TimeUnit.MILLISECONDS));
    }

    /** The port in use, which matters when the settings asked for any. */
    public int port() {
        return server.port();
    }

    /** Gives the replicas' query ports. It fails no request. Any thread may call it. */
    public void setReplicas(List<Endpoint> endpoints) {
        replicas.setReplicas(endpoints);
    }

    /** From now on, routes by key among the owners that these live replicas make. Any thread may call it. */
    public void routeByKey(List<String> replicaIds) {
        router.setLiveReplicas(replicaIds);
    }

    /** Turns unready, answers for the drain time, and then finishes the requests that have arrived. */
    @Override
    public void close() {
        server.drain();
        try {
            Thread.sleep(settings.drainTime());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        server.close();
        timers.forEach(timer -> timer.cancel(false));
        router.close();
        replicas.close();
    }

    /** Runs on the polling loop. */
    private void announce(PollResult result) {
        if (!Objects.equals(result.tip(), announced.tip())) {
            announced = result;
            server.tipChanged();
        }
    }
}
