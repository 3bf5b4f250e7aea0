package tipfleet.serving.gateway;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import tipfleet.runtime.net.Transport;
import tipfleet.serving.balance.ReplicaAddress;
import tipfleet.serving.http.QueryServer;
import tipfleet.serving.rpc.JsonRpc;

/** A running gateway: a replica's query port, with an {@link Upstream} for each event loop in place of snapshots. */
public final class Gateway implements AutoCloseable {
    private final GatewaySettings settings;
    private final List<Upstream> upstreams = new CopyOnWriteArrayList<>();
    private final EventLoopGroup loops;
    private final QueryServer server;

    /** Listens at once, and is ready when one of the replicas has passed a health check. */
    public Gateway(GatewaySettings settings, List<ReplicaAddress> replicas) {
        this.settings = settings;
        var registry = new PrometheusRegistry();
        var metrics = new GatewayMetrics(registry, () -> upstreams.stream().map(Upstream::reading));
        loops = Transport.eventLoops("gateway", settings.threads());
        try {
            server = QueryServer.forwarding(
                    settings.endpoint(),
                    settings.limits(),
                    loop -> addUpstream(loop, replicas, metrics),
                    new JsonRpc(),
                    registry,
                    loops);
        } catch (RuntimeException e) {
            Transport.stop(loops);
            throw e;
        }
    }

    /** The port in use, which matters when the settings asked for any. */
    public int port() {
        return server.port();
    }

    /** Fails no request. The list must not be empty. Any thread may call it. */
    public void setReplicas(List<ReplicaAddress> replicas) {
        upstreams.forEach(upstream -> upstream.setReplicas(replicas));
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
        Transport.stop(loops);
    }

    private Upstream addUpstream(EventLoop loop, List<ReplicaAddress> replicas, GatewayMetrics metrics) {
        var upstream = new Upstream(loop, settings.threads(), replicas, metrics);
        upstreams.add(upstream);
        return upstream;
    }
}
