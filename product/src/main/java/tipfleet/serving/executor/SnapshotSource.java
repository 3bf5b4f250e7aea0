package tipfleet.serving.executor;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import tipfleet.runtime.os.Headroom;
import tipfleet.runtime.os.LowPriority;
import tipfleet.runtime.os.ShortSlices;
import tipfleet.serving.admission.CostlyPace;
import tipfleet.serving.admission.ImportsFirst;
import tipfleet.serving.admission.RefusalException;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.admission.Workers;
import tipfleet.serving.answer.QueryMetrics;
import tipfleet.serving.api.RpcHandler;
import tipfleet.serving.query.StepOutlines;
import tipfleet.storage.search.HistoryUnavailableException;
import tipfleet.storage.store.DamagedDataException;

/** What all of a replica's event loops share in order to answer from its snapshots. Any thread may use it. */
public final class SnapshotSource {
    /** Together the readers then weigh about as much as one event loop, and do not crowd out the imports. */
    private static final int READER_NICE = 7;

    /** Far below the imports, so that no client can make a replica late with a block. */
    private static final int COSTLY_NICE = 15;

    final TipGate gate;
    public final RpcHandler rpc;

    final boolean serveLost;
    final int cores;
    public final QueryMetrics metrics;

    /** For batches of JSON-RPC calls. */
    final Workers readers;

    /**
     * For queries that must open a file, or whose disk is slow or cannot fetch without a thread. They wake for microseconds after each
     * read, and must not wait for an import then.
     */
    public final Workers diskReaders = Workers.threads(16, ShortSlices.threads("disk"));

    /** Each may hold the largest answer. */
    final Workers costly = Workers.threads(2, LowPriority.threads("costly", COSTLY_NICE));

    final StepOutlines outlines = new StepOutlines();
    final CostlyPace costlyPace;
    final SuspendedCalls suspended;
    final WaitMetrics waits;
    final AtomicInteger hungReads = new AtomicInteger();

    private final Duration queueDelay;
    private final Map<EventLoop, SnapshotBackend> backends = new ConcurrentHashMap<>();

    public final ImportsFirst importsFirst;

    /** @param queueDelay how long requests may keep queueing for the processor before the excess is refused */
    public SnapshotSource(TipGate gate, RpcHandler rpc, QueryMetrics metrics, Duration queueDelay, boolean serveLost) {

        this(
                gate,
                rpc,
                metrics,
                queueDelay,
                serveLost,
                Runtime.getRuntime().availableProcessors(),
                SuspendedCalls.usualPlaces());
    }

    SnapshotSource(
            TipGate gate,
            RpcHandler rpc,
            QueryMetrics metrics,
            Duration queueDelay,
            boolean serveLost,
            int cores,
            int places) {
        this.cores = cores;
        suspended = new SuspendedCalls(places);
        waits = new WaitMetrics(metrics);

        costlyPace = new CostlyPace(cores, System.nanoTime());
        importsFirst = new ImportsFirst(
                () -> Math.min(cores, Headroom.obtainableCores()), backends.keySet(), System::nanoTime);
        readers = Workers.threads(Math.max(4, cores), LowPriority.threads("reader", READER_NICE));
        this.gate = gate;
        this.rpc = rpc;

        this.metrics = metrics;
        this.queueDelay = queueDelay;
        this.serveLost = serveLost;
    }

    public SnapshotBackend backendOf(EventLoop loop) {
        SnapshotBackend known = backends.get(loop);
        return known != null ? known : backends.computeIfAbsent(loop, _ -> new SnapshotBackend(this, loop, queueDelay));
    }

    /** Whether a read from this replica's disk has been stuck for seconds, and still is. */
    public boolean isHung() {
        return hungReads.get() > 0;
    }

    /** Reports a read that failed, and gives the refusal to send: another replica may well have the answer. */
    Refused failed(RuntimeException cause) {
        if (cause instanceof RefusalException refusal) {
            return refusal.refused;
        }
        if (cause instanceof DamagedDataException damage) {
            gate.damaged(damage);
            return Refusals.DAMAGED;
        }
        return cause instanceof HistoryUnavailableException ? Refusals.NO_HISTORY : metrics.failed(cause);
    }
}
