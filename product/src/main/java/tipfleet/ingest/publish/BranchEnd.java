package tipfleet.ingest.publish;

import java.time.Duration;

/**
 * Decides where a branch ends on a pipe, which may never end or pause. Belongs to one thread.
 *
 * <p>A ledger has a fork's blocks all at once, and most forks end above the head that they replace. So a branch that has
 * got there is whole once the burst is over. A lower one is given time for its next block.
 */
public final class BranchEnd {
    private static final Duration BURST = Duration.ofMillis(500);
    static final Duration PAUSE = Duration.ofSeconds(3);

    private long lastBlockNanos;
    private long outgrownNanos;
    private boolean outgrown;

    /** Notes a block, and whether it is held back on a branch that is higher than the head that it replaces. */
    public void blockCame(boolean outgrownHead, long nowNanos) {
        lastBlockNanos = nowNanos;
        outgrownNanos = outgrown ? outgrownNanos : nowNanos;
        outgrown = outgrownHead;
    }

    /** Whether the branch ends, given that every block which the ledger had by that time has come. The next block then begins anew. */
    public boolean isReached(long nowNanos) {
        boolean reached = nowNanos - lastBlockNanos >= PAUSE.toNanos()
                || (outgrown && nowNanos - outgrownNanos >= BURST.toNanos());
        outgrown &= !reached;
        return reached;
    }
}
