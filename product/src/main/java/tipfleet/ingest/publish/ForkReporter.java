package tipfleet.ingest.publish;

import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;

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
    private volatile @Nullable BlockHeader newest;
    private @Nullable ForkReport seen;

    /** The last report of an unended branch. */
    private volatile @Nullable ForkReport unended;

    /** The last branch of new blocks that was reported. It belongs to the stream's thread. */
    private @Nullable ForkReport newRival;

    ForkReporter(FeedClient client) {
        this.client = client;
    }

    /** @param fork null if there is none any more */
    void waitsFor(@Nullable ForkReport fork) {
        newest = null;
        begun = fork;
    }

    /** @param block the newest of the fork, if the ledger is on it and its end may never come */
    void standsOn(@Nullable BlockHeader block) {
        newest = block;
    }

    /** The stream stands on a block that the fleet has left. That may be a replay, so it is reported only if the stream rests there. */
    void standsOnLeft(BlockHeader block, Hash head) {
        begun = new ForkReport(head, block.height(), block.hash(), block.parent(), true, null, null);
        newest = block;
    }

    /** Reports a fork of new blocks without waiting for a round. That is done once for each fork, unless it is asked for {@code again}. */
    void reportNew(boolean again) throws InterruptedException {
        ForkReport fork = begun;
        if (fork != null && (again || !fork.equals(newRival))) {
            newRival = fork;
            reportNow();
        }
    }

    boolean hasReportedRivalOf(Hash head) {
        ForkReport last = unended;
        return last != null && last.head().equals(head);
    }

    boolean hasReportedNewRivalOf(Hash head) {
        return newRival != null && newRival.head().equals(head);
    }

    /** The stream is about to say where the ledger stands, which replaces its reports. */
    void ends() {
        newest = null;
        unended = null;
        newRival = null;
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
        BlockHeader last = newest;
        try {
            if (fork != null) {
                if (last != null) {
                    fork = fork.reaching(last);
                    unended = fork;
                }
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
