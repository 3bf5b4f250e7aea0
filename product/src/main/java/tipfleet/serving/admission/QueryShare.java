package tipfleet.serving.admission;

import static tipfleet.protocol.Timing.MILLISECOND;
import static tipfleet.protocol.Timing.SECOND;

import java.util.List;
import java.util.function.BooleanSupplier;
import tipfleet.protocol.ledger.Hash;

/**
 * The share of its processor time that a replica leaves to queries while it lacks blocks. Pure and immutable.
 *
 * <p>Each kind of lack limits queries after a delay, which depends on {@link Asked how the replica is asked}. It stops doing so when no block has
 * come for long, since the block is then lost or the disk full, and queries are not the cause.
 */
public record QueryShare(Lacks lacks, Stretch tip, Stretch branch, Stretch head, Backlog backlog) {
    /** What {@link #nanosUntilLimit} returns if no limit is to come. */
    public static final long NEVER = Long.MAX_VALUE;

    public static final QueryShare UNLIMITED =
            new QueryShare(Lacks.NONE, Stretch.NONE, Stretch.NONE, Stretch.NONE, new Backlog(0, 0, 0, 0));

    /** The leader benches a replica up to 0.4 s after it has chosen a block that the replica lacks. Refusals must then be prompt. */
    static final double TIP_SHARE = 0.15;

    static final double USUAL_SHARE = 0.4;

    private static final long TIP_LENGTH_NANOS = 500 * MILLISECOND;

    /** A small machine stores two of a fork's blocks in less. */
    private static final long BRANCH_LENGTH_NANOS = 3 * SECOND;

    private static final long HEAD_LENGTH_NANOS = 30 * SECOND;

    /** Two of the ledger's blocks, so that a replica which falls behind at all soon shows that in one period. */
    private static final long BACKLOG_PERIOD_NANOS = 4 * SECOND;

    /** Steps down to a share of 10%. With less, a loop's sleep for one step of work would be taken for silence. */
    private static final int MOST_STEPS = 3;

    /** Who sends most of the queries, and how long each kind of lack lasts before it limits them. */
    public enum Asked {
        /**
         * Gateways load all replicas alike, so a fork's burst makes all of them late together, and benches none. They also go round one that is
         * benched. So their calls give way only once the tip itself is at stake.
         */
        BY_GATEWAYS(200 * MILLISECOND, NEVER, 2 * SECOND),

        /** Its peers may be idle, and its clients are refused if it is benched. In a fork's burst, the lateness with each block adds up. */
        DIRECTLY(30 * MILLISECOND, 50 * MILLISECOND, SECOND),

        /** Its own clients leave no idle time, so an import takes its time from them sooner or later. */
        BEYOND_CAPACITY(0, 0, 0);

        private final long tipNanos;
        private final long branchNanos;
        private final long headNanos;

        Asked(long tipNanos, long branchNanos, long headNanos) {
            this.tipNanos = tipNanos;
            this.branchNanos = branchNanos;
            this.headNanos = headNanos;
        }
    }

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

    /** Since when one kind of lack has lasted with no progress. */
    record Stretch(boolean lacking, long sinceNanos) {
        static final Stretch NONE = new Stretch(false, 0);

        Stretch after(boolean lackingNow, boolean progressed, long nowNanos) {
            return !lackingNow ? NONE : lacking && !progressed ? this : new Stretch(true, nowNanos);
        }

        long nanosUntilLimit(long delayNanos, long lengthNanos, long nowNanos) {
            long ageNanos = Math.max(0, nowNanos - sinceNanos);
            return !lacking || ageNanos >= lengthNanos || delayNanos == NEVER
                    ? NEVER
                    : Math.max(0, delayNanos - ageNanos);
        }
    }

    /**
     * Takes a step up after each period in which the replica has gained on the ledger or lacked only its newest block, and a step down after the
     * others. A period is judged by the fewest blocks that were missing in it, since their number also rises and falls with each block.
     */
    record Backlog(long periodNanos, int fewestBefore, int fewest, int steps) {
        /** A fork adds several blocks at once. They say nothing of the replica's pace, so it is judged from there. */
        Backlog after(int missingBefore, int missing, long nowNanos) {
            if (missing == 0 || missingBefore == 0) {
                return new Backlog(nowNanos, missing, missing, 0);
            }
            int forked = missing > missingBefore + 1 ? missing - missingBefore : 0;
            int least = Math.min(fewest + forked, missing);
            if (nowNanos - periodNanos < BACKLOG_PERIOD_NANOS) {
                return new Backlog(periodNanos, fewestBefore + forked, least, steps);
            }
            boolean keptUp = least == 1 || least < fewestBefore + forked;
            return new Backlog(nowNanos, least, missing, Math.clamp(steps + (keptUp ? -1 : 1), 0, MOST_STEPS));
        }

        /** The first step makes the usual share apply with no delay, and each further one halves it. */
        double share() {
            return USUAL_SHARE / (1 << Math.max(0, steps - 1));
        }
    }

    /** The limits once the replica is known to lack this. */
    public QueryShare after(Lacks now, long nowNanos) {
        boolean oldestStored =
                !lacks.head().isEmpty() && !now.head().contains(lacks.head().getFirst());
        return new QueryShare(
                now,
                tip.after(now.tip(), false, nowNanos),
                branch.after(!now.branch().isEmpty(), !now.branch().equals(lacks.branch()), nowNanos),
                head.after(!now.head().isEmpty(), oldestStored, nowNanos),
                backlog.after(lacks.head().size(), now.head().size(), nowNanos));
    }

    /**
     * The share, or 1 if there is no limit.
     *
     * @param busy whether the processor has had little idle time just now. If it has had more, queries are not why a block is late. That is
     *     known only after a quarter of a second, which is too late for the tip
     */
    public double at(long nowNanos, Asked asked, BooleanSupplier busy) {
        double share = untilHeadLimit(asked, nowNanos) == 0
                ? backlog.share()
                : untilBranchLimit(asked, nowNanos) == 0 ? USUAL_SHARE : 1;
        return Math.min(
                untilTipLimit(asked, nowNanos) == 0 ? TIP_SHARE : 1, share < 1 && busy.getAsBoolean() ? share : 1);
    }

    /** How long it is until a limit can be in force, or {@link #NEVER}. */
    public long nanosUntilLimit(Asked asked, long nowNanos) {
        return Math.min(
                untilTipLimit(asked, nowNanos),
                Math.min(untilBranchLimit(asked, nowNanos), untilHeadLimit(asked, nowNanos)));
    }

    private long untilTipLimit(Asked asked, long nowNanos) {
        return tip.nanosUntilLimit(asked.tipNanos, TIP_LENGTH_NANOS, nowNanos);
    }

    private long untilBranchLimit(Asked asked, long nowNanos) {
        return branch.nanosUntilLimit(asked.branchNanos, BRANCH_LENGTH_NANOS, nowNanos);
    }

    private long untilHeadLimit(Asked asked, long nowNanos) {
        return head.nanosUntilLimit(backlog.steps() > 0 ? 0 : asked.headNanos, HEAD_LENGTH_NANOS, nowNanos);
    }
}
