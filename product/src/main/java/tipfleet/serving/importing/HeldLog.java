package tipfleet.serving.importing;

import java.time.Instant;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.message.Holdings;

/**
 * Logs each block that this replica comes to hold. By that line, word for word, {@code tipfleet check} tells a slow
 * import from a tip that was held back. It has a time of its own, which a step of the wall clock does not move.
 */
final class HeldLog {
    private static final Logger LOG = LoggerFactory.getLogger(HeldLog.class);

    private final String id;
    private final Instant started = Instant.now();
    private final long startedNanos = System.nanoTime();
    private long loggedOrder;

    HeldLog(String id) {
        this.id = id;
    }

    void update(Importer.Progress progress) {
        Holdings holdings = progress.holdings();
        if (holdings == null || holdings.newest() == loggedOrder) {
            return;
        }
        loggedOrder = holdings.newest();
        for (Registered entry : progress.chain().blocks()) {
            if (entry.order() == loggedOrder && !entry.skipped()) {
                Instant now = started.plusNanos(System.nanoTime() - startedNanos);
                LOG.info("{}: holds {}:{} since {}", id, entry.height(), entry.hash(), now);
            }
        }
    }
}
