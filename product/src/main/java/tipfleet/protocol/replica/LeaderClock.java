package tipfleet.protocol.replica;

import tipfleet.protocol.Timing;

/**
 * Bounds on one leader's clock, in the replica's own terms. No clocks are synchronised: a message is only ever
 * received after it was sent, so each direction bounds the leader's clock from one side.
 *
 * <p>The tightest pair of readings is kept for each side, so a message that was queued does not widen the gap between
 * two tips. Drift loosens a pair as it ages, until a newer one takes over.
 */
final class LeaderClock {
    /** When this replica's clock read {@code local}, the leader's read at most, or at least, {@code leader}. */
    private record Readings(long local, long leader) {}

    private Readings atMost = new Readings(Timing.LONG_AGO, 0);
    private Readings atLeast = new Readings(Timing.NEVER, 0);

    /** A renewal left here at {@code sentAt} and reached the leader at {@code arrivedAt}. */
    void delivered(long sentAt, long arrivedAt) {
        if (sentAt >= earliest(arrivedAt)) {
            atMost = new Readings(sentAt, arrivedAt);
        }
    }

    /** A message left the leader at {@code stamp} and is here {@code now}. */
    void heard(long stamp, long now) {
        // The bounds cross only if a clock froze. A replica that confirms its reads must recover from that.
        if (earliest(stamp) > now || (latest(stamp) < atMost.local && stamp >= atMost.leader)) {
            atMost = new Readings(Timing.LONG_AGO, stamp);
            atLeast = new Readings(now, stamp);
        } else if (now <= latest(stamp)) {
            atLeast = new Readings(now, stamp);
        }
    }

    /** Before this local time, the leader's clock has certainly not reached {@code leaderTime}. */
    long earliest(long leaderTime) {
        return atMost.local + Timing.atLeast(leaderTime - atMost.leader);
    }

    /** From this local time on, the leader's clock has certainly reached {@code leaderTime}. */
    long latest(long leaderTime) {
        return atLeast.local + Timing.atMost(leaderTime - atLeast.leader);
    }
}
