package tipfleet.serving.usage;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.QueryMetrics;

/** Opens a {@link Bill} for each of one port's requests, and adds up what they waited for. Any thread may use it. */
public final class RequestMeter {
    public final QueryMetrics metrics;

    final ClientQuotas quotas;
    final LongAdder admitted = new LongAdder();
    final LongAdder overQuota = new LongAdder();

    private final @Nullable SlowLog slowLog;
    private final LongAdder proofNanos = new LongAdder();
    private final LongAdder replicaNanos = new LongAdder();
    private final LongAdder archiveNanos = new LongAdder();
    private final LongAdder upstreamNanos = new LongAdder();

    public RequestMeter(ClientQuotas quotas, @Nullable SlowLog slowLog, QueryMetrics metrics) {
        this.quotas = quotas;
        this.slowLog = slowLog;
        this.metrics = metrics;
    }

    /** Whether a quota, the slow log or the sender needs this request's own figures. */
    public boolean needsBill(Sender sender) {
        return needsWaits(sender) || quotas.counts(sender);
    }

    boolean needsWaits(Sender sender) {
        return slowLog != null || sender.wantsTiming();
    }

    public Bill open(Client client, Sender sender, Call call, Bill.Kind kind, long arrivedNanos) {
        return open(client, sender, call, kind, arrivedNanos, 1);
    }

    /** The bill's waits stand for so many requests in the metrics. */
    public Bill open(Client client, Sender sender, Call call, Bill.Kind kind, long arrivedNanos, int weight) {
        return new Bill(this, client, sender, call, kind, arrivedNanos, weight);
    }

    /** Adds a gateway's metrics. */
    public void describeIn(PrometheusRegistry registry) {
        quotas.describeIn(registry);
        CounterWithCallback.builder()
                .name("tipfleet_gateway_wait_seconds_total")
                .help("How long all requests together have waited for each part.")
                .labelNames("part")
                .callback(counter -> waitedNanos().forEach((part, nanos) -> counter.call(nanos / 1e9, part)))
                .register(registry);
    }

    Map<String, Long> waitedNanos() {
        return Map.of(
                "tip",
                proofNanos.sum(),
                "replica",
                replicaNanos.sum(),
                "archive",
                archiveNanos.sum(),
                "upstream",
                upstreamNanos.sum());
    }

    void ended(Bill bill, String outcome, long arrivedNanos) {
        if (bill.weight > 0) {
            addUp(bill);
        }
        if (slowLog != null) {
            slowLog.offer(bill, outcome, System.nanoTime() - arrivedNanos);
        }
    }

    private void addUp(Bill bill) {
        Waits waits = bill.waits;
        (bill.wasAdmitted() ? admitted : overQuota).add(bill.weight);
        if (waits.proofWasAwaited()) {
            metrics.waitedForGate(bill.weight, waits.proofNanos());
        }
        add(proofNanos, bill.weight * waits.proofNanos());
        add(replicaNanos, bill.weight * waits.replicaNanos());
        add(archiveNanos, bill.weight * waits.archiveNanos());
        add(upstreamNanos, bill.weight * waits.upstreamNanos());
    }

    private static void add(LongAdder sum, long nanos) {
        if (nanos > 0) {
            sum.add(nanos);
        }
    }
}
