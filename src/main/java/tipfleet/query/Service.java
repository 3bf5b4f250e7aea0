package tipfleet.query;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.node.LowPriority;
import tipfleet.query.TipGate.Refused;
import tipfleet.store.DamagedDataException;

/** What all the event loops of one server share. Any thread may use it. */
final class Service {
    private static final Logger LOG = LoggerFactory.getLogger(Service.class);

    /** A client that finds a bug must not be able to fill the disk with its trace. */
    private static final int MAX_LOGGED_FAILURES = 100;

    /** Together the readers then weigh about as much as one event loop, and do not crowd out the imports. */
    private static final int READER_NICE = 7;

    final QueryLimits limits;
    final TipGate gate;
    final RpcHandler rpc;
    final DiskWatch disk;

    /** For JSON-RPC calls and metric scrapes. */
    final Workers workers = new Workers(new DefaultThreadFactory("rpc", true));

    /** For queries while the data is cold. */
    final Workers readers = new Workers(LowPriority.threads("reader", READER_NICE));

    final AtomicInteger connections = new AtomicInteger();
    final QueryMetrics metrics;
    volatile boolean draining;

    private final AtomicInteger failures = new AtomicInteger();

    Service(QueryLimits limits, TipGate gate, RpcHandler rpc, PrometheusRegistry registry, DiskWatch disk) {
        this.disk = disk;
        this.limits = limits;
        this.gate = gate;
        this.rpc = rpc;
        this.metrics = new QueryMetrics(registry, connections::get);
    }

    /** Reports a read that failed, and gives the refusal to send: another replica may well have the answer. */
    Refused failed(Throwable cause) {
        if (cause instanceof DamagedDataException damage) {
            gate.damaged(damage);
            return Refusals.DAMAGED;
        }
        if (failures.get() < MAX_LOGGED_FAILURES) {
            LOG.error(
                    "Request failed ({} of at most {} logged)", failures.incrementAndGet(), MAX_LOGGED_FAILURES, cause);
        }
        return Refusals.FAILED;
    }
}
