package tipfleet.serving.answer;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.runtime.os.Metrics;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.Status;
import tipfleet.serving.query.Read;

/** The query port's metrics. Every label comes from a fixed set, never from a client. Any thread may call it. */
public final class QueryMetrics {
    private static final Logger LOG = LoggerFactory.getLogger(QueryMetrics.class);

    /** A client that finds a bug must not be able to fill the disk with its trace. */
    private static final int MAX_LOGGED_FAILURES = 100;

    private static final String OTHER = "other";
    private static final String HEALTH = "health";
    private static final int STATUSES = Status.values().length;

    private final PrometheusRegistry registry;
    private final Counter responses;
    private final Counter refusals;
    private final Counter dropped;
    private final Histogram gateWait;

    private final Histogram durations;

    /** By label, so that counting a response builds no text. */
    private final Map<String, RouteMetrics> routes = new ConcurrentHashMap<>();

    /** The same for parsed JSON-RPC calls, by their reads' labels. */
    private final Map<String, RouteMetrics> rpcRoutes = new ConcurrentHashMap<>();

    private final AtomicInteger failures = new AtomicInteger();

    /** The port's open connections. */
    public final AtomicInteger connections = new AtomicInteger();

    /** Requests that were refused because this process's own threads were behind. */
    public final LongAdder shed = new LongAdder();

    public QueryMetrics(PrometheusRegistry registry) {
        this.registry = registry;
        responses = counter("tipfleet_query_responses_total", "Responses sent", "route", "status");
        refusals = counter("tipfleet_query_refusals_total", "Retryable refusals", "reason");
        dropped = counter("tipfleet_query_dropped_connections_total", "Connections closed for a limit", "reason");
        gateWait = Histogram.builder()
                .name("tipfleet_query_gate_wait_seconds")
                .help("How long requests waited for the tip to be confirmed")
                .classicOnly()
                .classicUpperBounds(0.001, 0.002, 0.005, 0.02, 0.1, 1)
                .withoutExemplars()
                .register(registry);
        Metrics.gauge(registry, "tipfleet_query_connections", "Open connections", connections::get);
        Metrics.counter(registry, "tipfleet_query_shed_total", "Requests refused for lack of time here", shed::sum);
        durations = Histogram.builder()
                .name("tipfleet_query_duration_seconds")
                .help("From a request's arrival until its response was ready to send")
                .labelNames("route")
                .classicOnly()
                .classicUpperBounds(0.0005, 0.001, 0.002, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1, 5)
                .withoutExemplars()
                .register(registry);
        routes.put(OTHER, new RouteMetrics(OTHER));
    }

    public void responded(Route route, Status status, long arrivedNanos) {
        Read<?> read = route instanceof Route.Gated gated ? gated.read() : null;
        boolean parsedRpc = read != null && route instanceof Route.Rpc;
        Map<String, RouteMetrics> known = parsedRpc ? rpcRoutes : routes;
        String label = read != null ? read.label() : labelOf(route);
        RouteMetrics metrics = known.get(label);
        if (metrics == null) {
            metrics = known.computeIfAbsent(label, _ -> new RouteMetrics(parsedRpc ? "rpc_" + label : label));
        }
        metrics.count(status, System.nanoTime() - arrivedNanos);
    }

    public void refused(Refused refused) {
        refusals.labelValues(refused.code()).inc();
    }

    /** Reports a bug, and gives the refusal to send: another replica may well have the answer. */
    public Refused failed(Throwable cause) {
        if (failures.get() < MAX_LOGGED_FAILURES) {
            LOG.error(
                    "Request failed ({} of at most {} logged)", failures.incrementAndGet(), MAX_LOGGED_FAILURES, cause);
        }
        return Refusals.FAILED;
    }

    public void waitedForGate(int requests, long nanos) {
        for (int i = 0; i < requests; i++) {
            gateWait.observe(nanos / 1e9);
        }
    }

    public void dropped(String reason) {
        dropped(reason, 1);
    }

    public void dropped(String reason, int connections) {
        dropped.labelValues(reason).inc(connections);
    }

    /** How many refusals there have been with each code. */
    public Map<String, Double> refusalCounts() {
        return refusals.collect().getDataPoints().stream()
                .collect(Collectors.toMap(point -> point.getLabels().getValue(0), point -> point.getValue()));
    }

    /** How many queries have been answered within each bound, in seconds, and not within the one before. */
    public SortedMap<Double, Long> durationCounts() {
        SortedMap<Double, Long> counts = new TreeMap<>();
        durations.collect().getDataPoints().stream()
                .filter(point ->
                        !Set.of(OTHER, HEALTH).contains(point.getLabels().getValue(0)))
                .flatMap(point -> point.getClassicBuckets().stream())
                .forEach(bucket -> counts.merge(bucket.getUpperBound(), bucket.getCount(), Long::sum));
        return counts;
    }

    /** Everything in the replica's registry, as Prometheus text. */
    public byte[] scrape() {
        return Metrics.text(registry);
    }

    public Counter counter(String name, String help, String... labels) {
        return Counter.builder()
                .name(name)
                .help(help)
                .labelNames(labels)
                .withoutExemplars()
                .register(registry);
    }

    public static String labelOf(Route route) {
        return switch (route) {
            case Route.Rpc _ -> "rpc";
            case Route.Translated translated -> translated.label();
            case Route.Stream _ -> "stream";
            case Route.Live _, Route.Ready _ -> HEALTH;
            default -> OTHER;
        };
    }

    private final class RouteMetrics {
        private final String label;
        private final DistributionDataPoint duration;
        private final AtomicReferenceArray<CounterDataPoint> byStatus = new AtomicReferenceArray<>(STATUSES);

        RouteMetrics(String label) {
            this.label = label;
            duration = durations.labelValues(label);
        }

        void count(Status status, long nanos) {
            @SuppressWarnings("EnumOrdinal") // A table that lives and dies with this process.
            int slot = status.ordinal();
            CounterDataPoint point = byStatus.get(slot);
            if (point == null) {
                point = responses.labelValues(label, Integer.toString(status.code));
                byStatus.set(slot, point);
            }
            point.inc();
            duration.observe(nanos / 1e9);
        }
    }
}
