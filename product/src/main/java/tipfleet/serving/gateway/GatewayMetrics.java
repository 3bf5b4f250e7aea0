package tipfleet.serving.gateway;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleSupplier;
import tipfleet.runtime.os.Metrics;

/** What the gateway adds to the query port's metrics. */
final class GatewayMetrics {
    private static final String PREFIX = "tipfleet_gateway_";

    private final PrometheusRegistry registry;

    GatewayMetrics(PrometheusRegistry registry) {
        this.registry = registry;
    }

    void describe(Hub hub) {
        Forwarder forwarder = hub.forwarder;
        ReplicaPool pool = forwarder.pool;
        counter("hedges_total", "Attempts sent because an earlier one was late.", forwarder.hedges);
        counter("cache_hits_total", "Requests answered without asking a replica.", forwarder.cacheHits);
        counter(
                "retries_total",
                "Attempts sent because the earlier ones were refused, broke or fell silent.",
                forwarder.retries);
        counter("link_bytes_total", "Bytes from replicas.", pool.linkBytes);
        counter("cross_zone_bytes_total", "Bytes from replicas of other zones.", pool.crossZoneBytes);
        gauge(
                "replicas",
                "Replicas that it links to.",
                () -> hub.replicas.share().linked().size());
        gauge(
                "queued_calls",
                "Calls that wait for room at a replica.",
                () -> pool.summary().queued());
        gauge(
                "replicas_ready",
                "Replicas in the rotation.",
                () -> pool.summary().serving());
        gauge("load_ratio", "Its part of the requests of its zone's gateways.", hub.replicas::partOfLoad);
        gauge("hedge_delay_seconds", "When an attempt is late.", () -> forwarder.hedgeDelayNanos / 1e9);
    }

    private void counter(String name, String help, LongAdder count) {
        Metrics.counter(registry, PREFIX + name, help, count::sum);
    }

    private void gauge(String name, String help, DoubleSupplier value) {
        Metrics.gauge(registry, PREFIX + name, help, value);
    }
}
