package tipfleet.serving.http;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.admission.Workers;
import tipfleet.serving.api.RpcHandler;

/** What all the event loops of one server share. Any thread may use it. */
final class Service {
    private static final Logger LOG = LoggerFactory.getLogger(Service.class);

    /** A client that finds a bug must not be able to fill the disk with its trace. */
    private static final int MAX_LOGGED_FAILURES = 100;

    final QueryLimits limits;
    final RpcHandler rpc;

    /** Apart from all other work, so that a busy server can still be watched. */
    final Workers scrapers = new Workers(new DefaultThreadFactory("metrics", true));

    final AtomicInteger connections = new AtomicInteger();
    final QueryMetrics metrics;
    volatile boolean draining;

    private final AtomicInteger failures = new AtomicInteger();

    Service(QueryLimits limits, RpcHandler rpc, PrometheusRegistry registry) {
        this.limits = limits;
        this.rpc = rpc;
        this.metrics = new QueryMetrics(registry, connections::get);
    }

    /** Reports a bug, and gives the refusal to send: another replica may well have the answer. */
    Refused failed(Throwable cause) {
        if (failures.get() < MAX_LOGGED_FAILURES) {
            LOG.error(
                    "Request failed ({} of at most {} logged)", failures.incrementAndGet(), MAX_LOGGED_FAILURES, cause);
        }
        return Refusals.FAILED;
    }
}
