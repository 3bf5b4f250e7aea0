package tipfleet.serving.http;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntSupplier;
import tipfleet.runtime.os.Metrics;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.Status;

/** The query port's metrics. Every label comes from a fixed set, never from a client. Any thread may call it. */
final class QueryMetrics {
    private static final int STATUSES = Status.values().length;

    private final PrometheusRegistry registry;
    private final Counter responses;
    private final Counter refusals;
    private final Counter dropped;
    private final Histogram gateWait;

    /** By route and status, so that counting a response looks up no labels. */
    private final AtomicReferenceArray<CounterDataPoint> responsePoints =
            new AtomicReferenceArray<>(RouteLabel.values().length * STATUSES);

    QueryMetrics(PrometheusRegistry registry, IntSupplier connections) {
        this.registry = registry;
        responses = counter("tipfleet_query_responses_total", "Responses sent", "route", "status");
        refusals = counter("tipfleet_query_refusals_total", "Retryable refusals", "reason");
        dropped = counter("tipfleet_query_dropped_connections_total", "Connections closed for a limit", "reason");
        gateWait = Histogram.builder()
                .name("tipfleet_query_gate_wait_seconds")
                .help("How long requests that found no running lease waited for the tip to be confirmed")
                .classicOnly()
                .classicUpperBounds(0.001, 0.002, 0.005, 0.02, 0.1, 1)
                .withoutExemplars()
                .register(registry);
        Metrics.gauge(registry, "tipfleet_query_connections", "Open connections", connections::getAsInt);
    }

    void responded(Route route, Status status) {
        RouteLabel label = RouteLabel.of(route);
        @SuppressWarnings("EnumOrdinal") // A table that lives and dies with this process.
        int slot = label.ordinal() * STATUSES + status.ordinal();
        CounterDataPoint point = responsePoints.get(slot);
        if (point == null) {
            point = responses.labelValues(label.name().toLowerCase(Locale.ROOT), Integer.toString(status.code));
            responsePoints.set(slot, point);
        }
        point.inc();
    }

    void refused(Refused refused) {
        refusals.labelValues(refused.code()).inc();
    }

    void waitedForGate(int requests, long nanos) {
        for (int i = 0; i < requests; i++) {
            gateWait.observe(nanos / 1e9);
        }
    }

    void dropped(String reason) {
        dropped.labelValues(reason).inc();
    }

    /** Everything in the replica's registry, as Prometheus text. */
    byte[] scrape() {
        return Metrics.text(registry);
    }

    private Counter counter(String name, String help, String... labels) {
        return Counter.builder()
                .name(name)
                .help(help)
                .labelNames(labels)
                .withoutExemplars()
                .register(registry);
    }

    private enum RouteLabel {
        TIP,
        BLOCK,
        BLOCK_TRANSACTIONS,
        TRANSACTION,
        BALANCE,
        BALANCES,
        HISTORY,
        RPC,
        STREAM,
        HEALTH,
        OTHER;

        static RouteLabel of(Route route) {
            return switch (route) {
                case Route.TipHeader _ -> TIP;
                case Route.Header _ -> BLOCK;
                case Route.BlockTransactions _ -> BLOCK_TRANSACTIONS;
                case Route.TransactionByHash _ -> TRANSACTION;
                case Route.Balance _ -> BALANCE;
                case Route.Balances _ -> BALANCES;
                case Route.History _ -> HISTORY;
                case Route.Rpc _ -> RPC;
                case Route.Stream _ -> STREAM;
                case Route.Live _, Route.Ready _ -> HEALTH;
                default -> OTHER;
            };
        }
    }
}
