package tipfleet.ingest.feed;

import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.Chain;

/** Keeps {@link SettledHashes} up with the chain. It wakes at once, before the chain forgets an entry. Belongs to one thread. */
final class HashIndexer {
    private static final Logger LOG = LoggerFactory.getLogger(HashIndexer.class);
    private static final Duration REST = Duration.ofSeconds(1);

    private final Registrar registrar;
    private final SettledHashes hashes;
    private boolean failing;

    HashIndexer(Registrar registrar, SettledHashes hashes) {
        this.registrar = registrar;
        this.hashes = hashes;
    }

    /** Returns how long to rest. */
    Duration round() throws InterruptedException {
        Chain chain = registrar.await(REST, current -> current);
        if (chain != null && extend(chain)) {
            registrar.await(REST, next -> next.settledCount() == chain.settledCount() ? null : next);
            return Duration.ZERO;
        }
        return chain == null ? Duration.ZERO : REST;
    }

    private boolean extend(Chain chain) {
        try {
            hashes.extend(chain);
            failing = false;
        } catch (IOException e) {
            if (!failing && !Thread.currentThread().isInterrupted()) {
                LOG.warn(
                        "cannot index the settled hashes, so others must vouch for new blocks meanwhile: {}",
                        e.toString());
            }
            failing = true;
        }
        return !failing;
    }
}
