package tipfleet.protocol;

/**
 * The times that safety rests on, in nanoseconds. They are not settings, because a new leader must know how long its
 * predecessor's leases can run.
 *
 * <p>They are chosen so that a failed replica stops holding the tip within 3 s even if the leader dies just before it
 * logs the silence: {@link #SILENCE} 0.9 s + an election 0.5 s + an inherited {@link #LEASE} 1.2 s = 2.6 s. And a
 * lease always has 1.2 - 0.3 = 0.9 s left, which outlasts that election.
 */
public final class Timing {
    public static final long MILLISECOND = 1_000_000;
    public static final long SECOND = 1_000 * MILLISECOND;

    /** Earlier than any reading of a clock, and safe to add to and subtract from. */
    public static final long LONG_AGO = Long.MIN_VALUE / 4;

    /** Later than any reading of a clock, and safe to add to and subtract from. */
    public static final long NEVER = Long.MAX_VALUE / 4;

    public static final long RENEWAL_INTERVAL = 300 * MILLISECOND;

    /** From the arrival of a renewal to the end of the longest grant that can rest on it. */
    public static final long LEASE = 1_200 * MILLISECOND;

    /**
     * A replica is silent when the newest message that it is known to have heard is this old. It takes two renewal
     * intervals to prove hearing again, which leaves the third for pauses.
     */
    public static final long SILENCE = 3 * RENEWAL_INTERVAL;

    /** The longest that a leader chooses to hold the tip. With a handover, that is inside P4's 3 s. */
    public static final long LONGEST_STANDSTILL = 2_500 * MILLISECOND;

    /** The furthest ahead that a handover is ever scheduled. Only a fleet of thousands needs more than half of it. */
    public static final long MAX_HANDOVER_LEAD = 500 * MILLISECOND;

    /** Any two clocks run at rates within one part in this many. Two crystals that nothing slews: one in 5,000. */
    private static final long DRIFT_DIVISOR = 500;

    private Timing() {}

    /** The least that one clock can count while another counts this much. */
    public static long atLeast(long nanos) {
        return nanos - Math.ceilDiv(Math.abs(nanos), DRIFT_DIVISOR);
    }

    /** The most that one clock can count while another counts this much. */
    public static long atMost(long nanos) {
        return nanos + Math.ceilDiv(Math.abs(nanos), DRIFT_DIVISOR);
    }
}
