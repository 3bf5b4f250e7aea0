package tipfleet.ingest.publish;

import java.time.Duration;

/**
 * Decides where a branch ends on a pipe, which may never end or pause. Belongs to one thread.
 *
 * <p>A ledger has a fork's blocks all at once. There are two signs that they have all come, and neither is proof: the branch has outgrown the
 * head, or {@link BlockTimes} finds a later block. With one sign the branch ends once the input is dry, or after {@link #LONGEST_TAIL}.
 * With both it ends at once, and with none it is given time for its next block.
 */
public final class BranchEnd {
    private static final Duration BURST = Duration.ofMillis(500);
    static final Duration PAUSE = Duration.ofSeconds(3);

    /** It ends before clients are warned. Only waits for input count, so no outage of the fleet cuts a fork that has come whole. */
    private static final Duration LONGEST_TAIL = Duration.ofSeconds(20);

    private long lastBlockNanos;
    private long signNanos;
    private long signPipeNanos;
    private boolean hasSign;

    /**
     * Notes a block, with the signs of the branch that it is held back on, and returns whether that ends with it.
     *
     * @param pipeNanos how long the reader had waited for input, in all, when this block came
     */
    public boolean blockCame(boolean outgrownHead, boolean madeLater, long pipeNanos, long nowNanos) {
        lastBlockNanos = nowNanos;
        if (!hasSign) {
            signNanos = nowNanos;
            signPipeNanos = pipeNanos;
        }
        hasSign = outgrownHead || madeLater;
        boolean reached =
                (outgrownHead && madeLater) || (hasSign && pipeNanos - signPipeNanos >= LONGEST_TAIL.toNanos());
        hasSign &= !reached;
        return reached;
    }

    /** Whether the branch ends, given that every block which the ledger had by that time has come. The next block then begins anew. */
    public boolean isReached(long nowNanos) {
        boolean reached =
                nowNanos - lastBlockNanos >= PAUSE.toNanos() || (hasSign && nowNanos - signNanos >= BURST.toNanos());
        hasSign &= !reached;
        return reached;
    }
}
