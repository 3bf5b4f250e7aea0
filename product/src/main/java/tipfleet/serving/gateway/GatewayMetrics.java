package tipfleet.serving.gateway;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import tipfleet.runtime.os.Metrics;

/** What the gateway adds to the query port's metrics. */
final class GatewayMetrics {
    private static final String PREFIX = "tipfleet_gateway_";

    private final PrometheusRegistry registry;
    private final Hubs hubs;

    GatewayMetrics(PrometheusRegistry registry, Hubs hubs) {
        this.hubs = hubs;
        this.registry = registry;
    }

    void describe() {
        Forwarder first = hubs.first.forwarder;
        counter("hedges_total", "Attempts sent because an earlier one was late.", hub -> hub.hedges);
        counter("cache_hits_total", "Requests answered without asking a replica.", hub -> hub.cacheHits);
        counter(
                "retries_total",
                "Attempts sent because the earlier ones were refused, broke or fell silent.",
                hub -> hub.retries);
        counter("link_bytes_total", "Bytes from replicas.", hub -> hub.pool.linkBytes);
        counter("cross_zone_bytes_total", "Bytes from replicas of other zones.", hub -> hub.pool.crossZoneBytes);
        gauge(
                "replicas",
                "Replicas that it links to.",
                () -> hubs.replicas.share().linked().size());
        gauge(
                "queued_calls",
                "Calls that wait for room at a replica.",
                () -> hubs.sum(hub -> hub.pool.summary().queued()));
        gauge(
                "replicas_ready",
                "Replicas in the rotation.",
                () -> first.pool.summary().serving());
        gauge("load_ratio", "Its part of the requests of its zone's gateways.", hubs.replicas::partOfLoad);
        gauge("hedge_delay_seconds", "When an attempt is late.", () -> first.hedgeDelayNanos / 1e9);
        gauge("hubs", "Threads that send calls to replicas.", hubs::inUse);
    }

    private void counter(String name, String help, Function<Forwarder, LongAdder> count) {
        Metrics.counter(
                registry,
                PREFIX + name,
                help,
                () -> hubs.sum(hub -> count.apply(hub).sum()));
    }

    private void gauge(String name, String help, DoubleSupplier value) {
        Metrics.gauge(registry, PREFIX + name, help, value);
    }
}
