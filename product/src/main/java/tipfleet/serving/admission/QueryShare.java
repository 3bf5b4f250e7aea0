package tipfleet.serving.admission;

import static tipfleet.protocol.Timing.MILLISECOND;
import static tipfleet.protocol.Timing.SECOND;

import java.util.List;
import java.util.function.BooleanSupplier;
import tipfleet.protocol.ledger.Hash;

/**
 * The share of its processor time that a replica leaves to queries while it lacks blocks. Pure and immutable.
 *
 * <p>Each kind of lack limits queries for a stretch of time. That ends when no block has come for long, since the block is then lost or the
 * disk full, and queries are not the cause.
 */
public record QueryShare(Lacks lacks, Stretch tip, Stretch branch, Stretch head, Backlog backlog) {
    /** What {@link #nanosUntilLimit} returns if no limit is to come. */
    public static final long NEVER = Long.MAX_VALUE;

    public static final QueryShare UNLIMITED =
            new QueryShare(Lacks.NONE, Stretch.NONE, Stretch.NONE, Stretch.NONE, new Backlog(0, 0, 0, 1));

    /** The leader benches a replica up to 0.4 s after it has chosen a block that the replica lacks. Refusals must then be prompt. */
    static final double TIP_SHARE = 0.15;

    private static final long TIP_FROM_NANOS = 30 * MILLISECOND;
    private static final long TIP_UNTIL_NANOS = 500 * MILLISECOND;

    static final double USUAL_SHARE = 0.4;

    /** A fork's blocks come in a burst, and the lateness with each adds up. A small machine stores two of them in under 3 s. */
    private static final long BRANCH_FROM_NANOS = 50 * MILLISECOND;

    private static final long BRANCH_UNTIL_NANOS = 3 * SECOND;

    /** Every replica lacks the newest block for a while. */
    private static final long HEAD_FROM_NANOS = SECOND;

    private static final long HEAD_UNTIL_NANOS = 30 * SECOND;

    /** Two of the ledger's blocks, so that a replica which gains on it at all shows that in one period. */
    private static final long BACKLOG_PERIOD_NANOS = 4 * SECOND;

    /** With less, a loop's sleep for one step of work would be taken for silence. */
    private static final double LEAST_SHARE = 0.1;

    /**
     * What a replica lacks.
     *
     * @param tip the block that the leader has chosen, since the other replicas hold it
     * @param branch staged blocks, and those below the head
     * @param head the blocks of the head's branch, oldest first
     */
    public record Lacks(boolean tip, List<Hash> branch, List<Hash> head) {
        public static final Lacks NONE = new Lacks(false, List.of(), List.of());

        boolean isEmpty() {
            return !tip && branch.isEmpty() && head.isEmpty();
        }
    }

    /** When one kind of lack limits queries. */
    record Stretch(boolean lacking, long fromNanos, long untilNanos) {
        static final Stretch NONE = new Stretch(false, 0, 0);

        /** Progress puts off the end. */
        Stretch after(boolean lackingNow, boolean progressed, long delayNanos, long lengthNanos, long nowNanos) {
            if (!lackingNow) {
                return NONE;
            }
            return lacking && !progressed
                    ? this
                    : new Stretch(true, isOver(nowNanos) ? nowNanos + delayNanos : fromNanos, nowNanos + lengthNanos);
        }

        boolean isInForce(long nowNanos, boolean overloaded) {
            return !isOver(nowNanos) && (overloaded || nowNanos - fromNanos >= 0);
        }

        long nanosUntilLimit(long nowNanos) {
            return isOver(nowNanos) ? NEVER : Math.max(0, fromNanos - nowNanos);
        }

        private boolean isOver(long nowNanos) {
            return !lacking || nowNanos - untilNanos >= 0;
        }
    }

    /**
     * Halves the share after each period in which the replica has not gained on the ledger, and doubles it after the others. A period is judged by
     * the fewest blocks that were missing in it, since their number also rises and falls with each block.
     */
    record Backlog(long periodNanos, int fewestBefore, int fewest, double share) {
        Backlog after(int missing, long nowNanos) {
            if (missing == 0 || fewest == 0) {
                return new Backlog(nowNanos, missing, missing, USUAL_SHARE);
            }
            int least = Math.min(fewest, missing);
            if (nowNanos - periodNanos < BACKLOG_PERIOD_NANOS) {
                return new Backlog(periodNanos, fewestBefore, least, share);
            }
            double next = Math.clamp(least < fewestBefore ? 2 * share : share / 2, LEAST_SHARE, USUAL_SHARE);
            return new Backlog(nowNanos, least, missing, next);
        }
    }

    /** The limits once the replica is known to lack this. */
    public QueryShare after(Lacks now, long nowNanos) {
        boolean oldestStored =
                !lacks.head().isEmpty() && !now.head().contains(lacks.head().getFirst());
        return new QueryShare(
                now,
                tip.after(now.tip(), false, TIP_FROM_NANOS, TIP_UNTIL_NANOS, nowNanos),
                branch.after(
                        !now.branch().isEmpty(),
                        !now.branch().equals(lacks.branch()),
                        BRANCH_FROM_NANOS,
                        BRANCH_UNTIL_NANOS,
                        nowNanos),
                head.after(!now.head().isEmpty(), oldestStored, HEAD_FROM_NANOS, HEAD_UNTIL_NANOS, nowNanos),
                backlog.after(now.head().size(), nowNanos));
    }

    /**
     * The share, or 1 if there is no limit.
     *
     * @param overloaded whether limits begin at once
     * @param busy whether the processor has had little idle time just now. If it has had more, queries are not why a block is late. That is
     *     known only after a quarter of a second, which is too late for the tip
     */
    public double at(long nowNanos, boolean overloaded, BooleanSupplier busy) {
        double share = head.isInForce(nowNanos, overloaded)
                ? backlog.share()
                : branch.isInForce(nowNanos, overloaded) ? USUAL_SHARE : 1;
        return Math.min(
                tip.isInForce(nowNanos, overloaded) ? TIP_SHARE : 1, share < 1 && busy.getAsBoolean() ? share : 1);
    }

    /** How long it is until a limit can be in force without an overload, or {@link #NEVER}. */
    public long nanosUntilLimit(long nowNanos) {
        return Math.min(
                tip.nanosUntilLimit(nowNanos),
                Math.min(branch.nanosUntilLimit(nowNanos), head.nanosUntilLimit(nowNanos)));
    }
}
