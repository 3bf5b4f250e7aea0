package tipfleet.runtime.os;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Info;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.function.DoubleSupplier;

/** Short forms of what every node does with its Prometheus registry. Metric names start with {@code tipfleet_}. */
public final class Metrics {
    public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

    private Metrics() {}

    /** Registers a gauge that is read, on any thread, when the node is scraped. */
    public static void gauge(PrometheusRegistry registry, String name, String help, DoubleSupplier value) {
        GaugeWithCallback.builder()
                .name(name)
                .help(help)
                .callback(gauge -> gauge.call(value.getAsDouble()))
                .register(registry);
    }

    /** Registers a counter that is read, on any thread, when the node is scraped. */
    public static void counter(PrometheusRegistry registry, String name, String help, DoubleSupplier value) {
        CounterWithCallback.builder()
                .name(name)
                .help(help)
                .callback(counter -> counter.call(value.getAsDouble()))
                .register(registry);
    }

    /** Registers the release that this node runs. */
    public static void version(PrometheusRegistry registry) {
        Info.builder()
                .name("tipfleet_build_info")
                .help("The release that this node runs.")
                .labelNames("version")
                .register(registry)
                .setLabelValues(
                        Objects.requireNonNullElse(Metrics.class.getPackage().getImplementationVersion(), "unknown"));
    }

    /** Registers the room left for the node's data. */
    public static void diskFree(PrometheusRegistry registry, DataDirectory data) {
        gauge(registry, "tipfleet_disk_free_bytes", "Bytes left on the data folder's file system.", data::freeBytes);
    }

    /** The body of {@code GET /metrics}. */
    public static byte[] text(PrometheusRegistry registry) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(out, registry.scrape());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return out.toByteArray();
    }
}
