package tipfleet.storage.relay;

import java.time.Duration;

/**
 * Slows live blocks on a machine that stalls under them. Pure.
 *
 * <p>A block at full speed takes all the processor time that a small machine has. Where a hypervisor
 * enforces a quota, the whole machine is then stopped for tens of milliseconds at a time, and no thread priority
 * protects queries from that. So each stall widens the gap between requests for chunks, and the gap closes again while
 * there is none. A machine that never stalls is never slowed.
 */
final class Headroom {
    /** 36 MB/s, or 0.7 s for a full-size block. Stalls that this does not end have another cause. */
    static final long WIDEST_GAP_NANOS = 3_600_000;

    /** The gap closes slowly at first, to stay near a limit that it has found, and is gone after this long. */
    static final long RECOVERY_NANOS = Duration.ofSeconds(40).toNanos();

    /** A backlog narrows the gap to what would fetch it in this time. It widens again as the backlog shrinks. */
    static final long BACKLOG_NANOS = Duration.ofSeconds(2).toNanos();

    private static final long GAP_FOR_EACH_STALL_NANOS = WIDEST_GAP_NANOS / 2;

    /** Well within a quota's usual period of 100 ms, and enough to make up for a late timer. */
    private static final long MAX_CREDIT_NANOS = Duration.ofMillis(16).toNanos();

    private final Credit credit;
    private long stallNanos;
    private long gapAtStallNanos;

    Headroom(long nowNanos) {
        stallNanos = nowNanos;
        credit = new Credit(MAX_CREDIT_NANOS, 0, nowNanos);
    }

    void stalled(long nowNanos) {
        gapAtStallNanos = Math.min(gapNanos(nowNanos) + GAP_FOR_EACH_STALL_NANOS, WIDEST_GAP_NANOS);
        stallNanos = nowNanos;
    }

    /** Whether a live chunk may be asked for now, when this many are missing. If so, it is counted. */
    boolean tryAsk(int missingChunks, long nowNanos) {
        long gapNanos = Math.min(gapNanos(nowNanos), BACKLOG_NANOS / missingChunks);
        if (credit.balanceNanos(nowNanos) < gapNanos) {
            return false;
        }
        credit.spend(gapNanos, nowNanos);
        return true;
    }

    long gapNanos(long nowNanos) {
        double recovered = Math.pow((double) (nowNanos - stallNanos) / RECOVERY_NANOS, 2);
        return (long) Math.max(0, gapAtStallNanos - recovered * WIDEST_GAP_NANOS);
    }
}
