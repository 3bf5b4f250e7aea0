package tipfleet.serving.gateway;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import tipfleet.runtime.os.Metrics;

/** What the gateway adds to the query port's metrics. Any thread may use it. */
final class GatewayMetrics {
    /** How one event loop sees the replicas. */
    record Reading(int listed, int serving, long hedgeDelayMicros) {
        static final Reading NONE = new Reading(0, 0, 0);
    }

    final Counter hedges;
    final Counter retries;

    private final PrometheusRegistry registry;
    private final Supplier<Stream<Reading>> readings;

    GatewayMetrics(PrometheusRegistry registry, Supplier<Stream<Reading>> readings) {
        this.registry = registry;
        this.readings = readings;
        hedges = counter("hedges_total", "Attempts sent because an earlier one was late.");
        retries =
                counter("retries_total", "Attempts sent because the earlier ones were refused, broke or fell silent.");
        mean("replicas", "Replicas listed.", Reading::listed);
        mean("replicas_ready", "Replicas in the rotation.", Reading::serving);
        mean("hedge_delay_seconds", "When an attempt is late.", reading -> reading.hedgeDelayMicros() / 1e6);
    }

    private Counter counter(String name, String help) {
        return Counter.builder()
                .name("tipfleet_gateway_" + name)
                .help(help)
                .withoutExemplars()
                .register(registry);
    }

    private void mean(String name, String help, ToDoubleFunction<Reading> value) {
        Metrics.gauge(
                registry,
                "tipfleet_gateway_" + name,
                help,
                () -> readings.get().mapToDouble(value).average().orElse(0));
    }
}
