package tipfleet.ingest.publish;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends the reports of a {@link StreamPosition}. Its rounds need a thread of their own: the stream's may be waiting for a feed. */
final class ForkReporter {
    private static final Logger LOG = LoggerFactory.getLogger(ForkReporter.class);
    private static final Duration INTERVAL = Duration.ofMillis(500);

    /** A head that moved after the stream's last line is most often only ahead of it, so the stream gets 10 s to catch up. */
    private static final int ROUNDS_TO_CATCH_UP = 20;

    private final FeedClient client;
    private final AtomicReference<@Nullable ForkReport> warnedOf = new AtomicReference<>();

    // These belong to the rounds' thread.
    private @Nullable StreamPosition given;
    private @Nullable StreamPosition watched;
    private @Nullable ForkReport standing;
    private int rounds;

    /** It asks each feed only once, so that a stream which has run out of patience ends. */
    ForkReporter(FeedClient client) {
        this.client = client.withNoPatience();
    }

    void reportNow(StreamPosition position) throws InterruptedException {
        try {
            LedgerView view = client.ledger();
            ForkReport report = position.seenIn(view).report(view);
            if (report != null && !position.isOvertaken(view)) {
                send(report, position);
            }
        } catch (IOException e) {
            LOG.debug("cannot tell the fleet that a fork is on its way: {}", e.getMessage());
        }
    }

    /**
     * Reports a fork that has lasted long enough. Returns how long to rest.
     *
     * @param position null if the stream's blocks are only to be staged
     */
    Duration round(@Nullable StreamPosition position) throws InterruptedException {
        StreamPosition known = position != null && position.equals(given) ? watched : position;
        if (known == null) {
            standing = null;
            return INTERVAL;
        }
        try {
            LedgerView view = client.ledger();
            given = position;
            watched = known.seenIn(view);
            ForkReport report = watched.report(view);
            rounds = report != null && report.isOfForkIn(standing) ? rounds + 1 : 0;
            standing = report;
            if (report != null && rounds >= (watched.isOvertaken(view) ? ROUNDS_TO_CATCH_UP : 1)) {
                send(report, watched);
            }
        } catch (IOException e) {
            LOG.debug("cannot tell the fleet that a fork is on its way: {}", e.getMessage());
        }
        return INTERVAL;
    }

    /** Only the operator can know that a pipe was a replay, so each known rival gets one warning. */
    private void send(ForkReport report, StreamPosition position) throws IOException, InterruptedException {
        client.reportFork(report);
        if (position.rests()
                && position.kind() != StreamPosition.Kind.NEW
                && !report.isOfForkIn(warnedOf.getAndSet(report))) {
            LOG.warn(
                    "The pipe stopped on block {}:{}, off the head's branch, so the fleet was told that the ledger may be there."
                            + " If the head stays for 30 s, queries are refused until the next block. If this is only a replay, let it"
                            + " finish, and post {\"head\": \"{}\", \"lost\": false, \"turn\": TURN} to a feed's /v1/ledger/head,"
                            + " with the turn from /v1/ledger",
                    position.last().height(),
                    position.last().hash(),
                    report.head());
        }
    }
}
