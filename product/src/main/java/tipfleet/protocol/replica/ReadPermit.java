package tipfleet.protocol.replica;

import tipfleet.protocol.chain.Tip;

/**
 * Leave to answer from a tip between two readings of the replica's own clock. A request reads the permit, pins the
 * tip's snapshot, and only then reads the clock.
 */
public record ReadPermit(Tip tip, long notBeforeNanos, long untilNanos) {
    public boolean covers(long now) {
        return now >= notBeforeNanos && now < untilNanos;
    }
}
