package tipfleet.serving.importing;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.Tip;
import tipfleet.runtime.os.Metrics;

/** Tells the operator how importing goes: in metrics, in the log, and in a line for the fleet's status. */
public final class ProgressReport {
    private static final Logger LOG = LoggerFactory.getLogger(ProgressReport.class);

    private final ImportLog log;
    private final HeldLog held;
    private volatile Importer.Progress latest = Importer.Progress.NONE;

    public ProgressReport(String id, PrometheusRegistry registry) {
        log = new ImportLog(line -> LOG.info("{}: {}", id, line), System.nanoTime());
        held = new HeldLog(id);
        Metrics.gauge(registry, "tipfleet_replica_tip_height", "The height of the last tip heard of.", this::height);
        Metrics.gauge(
                registry,
                "tipfleet_retained_bytes",
                "Block files that have not settled here yet.",
                () -> latest.retainedBytes());
        Metrics.gauge(
                registry,
                "tipfleet_replica_unapplied_blocks",
                "Settled blocks still to be copied or stored.",
                () -> latest.chain().settledCount() - latest.applied());
        Metrics.gauge(
                registry,
                "tipfleet_replica_damaged_blocks",
                "Stored blocks whose files must be fetched again.",
                () -> latest.damagedBlocks());
        Metrics.gauge(
                registry,
                "tipfleet_replica_import_trouble",
                "1 while the disk or the peers keep this replica from importing; its log says why.",
                () -> latest.trouble() == null ? 0 : 1);
    }

    /** Returns the line for the fleet's status, or null when all is well. One thread calls this. */
    public @Nullable String update(Importer.Progress progress) {
        latest = progress;
        log.update(progress, System.nanoTime());
        held.update(progress);
        return progress.status();
    }

    /** Whether the store knows every block of the final chain, so that a miss means that there is no such block. */
    public boolean hasAllHistory() {
        Importer.Progress progress = latest;
        return progress.holdings() != null && progress.chain().root() != null;
    }

    private double height() {
        Tip tip = latest.chain().tip();
        return tip == null ? Double.NaN : tip.block().height();
    }
}
