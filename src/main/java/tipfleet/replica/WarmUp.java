package tipfleet.replica;

import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.chain.Tip;
import tipfleet.query.QueryServer;
import tipfleet.store.BlockStore;
import tipfleet.store.Snapshot;

/**
 * Keeps a replica out of a fleet that is already serving until its query path is compiled. A cold JVM answers so
 * slowly that its share of a busy fleet's requests would queue for seconds.
 */
final class WarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    private final BlockStore store;
    private final Duration budget;
    private volatile boolean done;
    private boolean started;
    private long startNanos;

    WarmUp(BlockStore store, Duration budget) {
        this.store = store;
        this.budget = budget;
        done = budget.isZero();
    }

    /** Whether these holdings may be reported. Starts warming up as soon as the tip is held. One thread calls this. */
    boolean allows(Importer.Progress progress) {
        if (done || progress.chain().version() == 0) {
            return true;
        }
        if (started) {
            // A warm-up that is starved of the processor must not keep the replica out.
            return System.nanoTime() - startNanos > budget.toNanos();
        }
        Tip tip = progress.chain().tip();
        if (tip == null) {
            // A new fleet has nothing to warm up on, and nobody to take this replica's requests meanwhile.
            done = true;
            return true;
        }
        Snapshot snapshot =
                progress.holdings() == null ? null : store.pin(tip.block().hash(), tip.finalHeight());
        if (snapshot != null) {
            started = true;
            startNanos = System.nanoTime();
            Thread.ofPlatform().daemon().name("warm-up").start(() -> run(snapshot));
        }
        return false;
    }

    private void run(Snapshot snapshot) {
        try (snapshot) {
            QueryServer.warmUp(snapshot, budget);
        } catch (RuntimeException e) {
            LOG.warn("the warm-up ended early, so the first queries will be slow: {}", e.toString());
        }
        done = true;
    }
}
