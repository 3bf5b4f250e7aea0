package tipfleet.ingest.feed;

import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.Chain;
import tipfleet.runtime.os.Lifecycle;

/** Keeps {@link SettledHashes} up with the chain, on a thread of its own. It wakes at once, before the chain forgets an entry. */
final class HashIndexer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HashIndexer.class);
    private static final Duration REST = Duration.ofSeconds(1);

    private final Registrar registrar;
    private final SettledHashes hashes;
    private final Thread thread;
    private boolean failing;

    HashIndexer(Registrar registrar, SettledHashes hashes) {
        this.registrar = registrar;
        this.hashes = hashes;
        thread = Thread.ofPlatform().name("indexer").daemon().start(Lifecycle.orCrash(this::run));
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void run() {
        try {
            while (true) {
                Chain chain = registrar.await(REST, current -> current);
                if (chain != null && extend(chain)) {
                    registrar.await(REST, next -> next.settledCount() == chain.settledCount() ? null : next);
                } else {
                    Thread.sleep(chain == null ? Duration.ZERO : REST);
                }
            }
        } catch (InterruptedException e) {
            LOG.debug("the feed is stopping");
        }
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
