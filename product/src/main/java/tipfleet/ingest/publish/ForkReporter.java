package tipfleet.ingest.publish;

import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the fleet of a fork that a stream has begun and not ended, since staged blocks may be mere rivals. It needs a thread of its own:
 * the stream's may be waiting for a feed.
 */
final class ForkReporter {
    private static final Logger LOG = LoggerFactory.getLogger(ForkReporter.class);
    private static final Duration INTERVAL = Duration.ofMillis(500);

    private final FeedClient client;
    private volatile @Nullable ForkReport begun;
    private volatile boolean wanted;
    private @Nullable ForkReport seen;

    ForkReporter(FeedClient client) {
        this.client = client;
    }

    /** @param fork null if there is none any more */
    void waitsFor(@Nullable ForkReport fork) {
        begun = fork;
    }

    /** Whether the stream's newest line of blocks is to be the head, and not only staged. */
    void setWanted(boolean asHead) {
        wanted = asHead;
    }

    boolean hasBegun() {
        return begun != null;
    }

    /** It asks each feed only once, so that a stream which has run out of patience ends. */
    void reportNow() throws InterruptedException {
        ForkReport fork = begun;
        try {
            if (fork != null) {
                FeedClient once = client.withNoPatience();
                once.reportFork(fork.inTurn(once.ledger().turn()));
            }
        } catch (IOException e) {
            LOG.debug("cannot tell the fleet that a fork is on its way: {}", e.getMessage());
        }
    }

    /** Reports a fork that has lasted since the last round. Returns how long to rest. */
    Duration round() throws InterruptedException {
        ForkReport fork = wanted ? begun : null;
        if (fork != null && fork.equals(seen)) {
            reportNow();
        }
        seen = fork;
        return INTERVAL;
    }
}
