package tipfleet.protocol.leader;

import static tipfleet.protocol.Timing.MAX_HANDOVER_LEAD;
import static tipfleet.protocol.Timing.MILLISECOND;

import tipfleet.protocol.Timing;

/**
 * How far ahead a {@link Handover} is scheduled, from how long recent ones took. A poor guess costs time, never safety.
 *
 * <pre>
 *   cut                        last moment to propose       F
 *    |--- acknowledgements --------------|---- reserve -----|
 *    |------------------------ lead ------------------------|
 * </pre>
 */
final class HandoverLead {
    /** Covers the grants' way to the replicas, and a pause at either end. */
    private static final long BASE_RESERVE = 15 * MILLISECOND;

    /** What a message to one replica and its answer cost the leader, on a fast machine and on a slow or cold one. */
    private static final long QUICKEST_EXCHANGE = 20_000;

    private static final long SLOWEST_EXCHANGE = 300_000;

    private static final long USUAL_LONGEST_LEAD = MAX_HANDOVER_LEAD / 2;

    private long lead;
    private long reserve;
    private long cutAt = Timing.NEVER;
    private long proposedAt;
    private long recentCommitNanos = 5 * MILLISECOND;

    /** From a cut until most have acknowledged it. Until it has timed one, a leader assumes the worst. */
    private long recentBroadcastNanos = Timing.NEVER;

    /** The leases of this many replicas are being cut. */
    void begin(int replicas, long now) {
        cutAt = now;
        long broadcast = Math.clamp(recentBroadcastNanos, replicas * QUICKEST_EXCHANGE, replicas * SLOWEST_EXCHANGE);
        long commit = Math.min(USUAL_LONGEST_LEAD / 2, BASE_RESERVE + 2 * recentCommitNanos);
        reserve = Math.min(USUAL_LONGEST_LEAD, commit + broadcast);
        // The cuts must go out and their acknowledgements come in, or a slide adds to the load that delayed them.
        lead = Math.min(MAX_HANDOVER_LEAD, reserve + Math.max(reserve, 3 * broadcast));
    }

    /** Each slide costs a message to everyone, so they get longer. */
    void lengthen() {
        lead = Math.max(lead, Math.min(USUAL_LONGEST_LEAD, 2 * lead));
    }

    /** Only the first call after {@link #begin} counts. */
    void mostAcknowledged(long now) {
        if (cutAt <= now) {
            recentBroadcastNanos =
                    fadingPeak(recentBroadcastNanos == Timing.NEVER ? 0 : recentBroadcastNanos, now - cutAt);
            cutAt = Timing.NEVER;
        }
    }

    void proposed(long now) {
        proposedAt = now;
    }

    void committed(long now) {
        recentCommitNanos = fadingPeak(recentCommitNanos, now - proposedAt);
    }

    long nanos() {
        return lead;
    }

    /** The end of the lead, which it takes to commit the tip and to send the grants. */
    long reserveNanos() {
        return reserve;
    }

    /** One slow step lengthens the next few handovers, and then is forgotten. */
    private static long fadingPeak(long peak, long latest) {
        return Math.max(latest, peak * 3 / 4);
    }
}
