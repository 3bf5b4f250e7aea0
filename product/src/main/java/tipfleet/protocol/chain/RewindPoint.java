package tipfleet.protocol.chain;

import org.jspecify.annotations.Nullable;

/** The entry after which a generation's rewind cut the settled log, and the log's hash up to there. */
public record RewindPoint(
        int generation, Settled base, @Nullable LogHash logHash) {
    public long settledCount() {
        return base.sequence() + 1;
    }
}
