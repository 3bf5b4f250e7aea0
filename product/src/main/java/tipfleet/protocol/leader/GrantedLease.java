package tipfleet.protocol.leader;

import tipfleet.protocol.Timing;

/**
 * How long one replica may believe that its lease runs, on the leader's clock.
 *
 * <p>The replica applies grants in sequence, each in place of the last. So once it has acknowledged the latest grant
 * that shortened its lease, only later grants matter, and the last of those is the longest.
 */
final class GrantedLease {
    private long end;
    private long lastUntil;
    private long lastCut;

    /** Starts with a lease that an earlier leader may have granted, or {@link Timing#LONG_AGO}. */
    GrantedLease(long inheritedEnd) {
        end = inheritedEnd;
        lastUntil = inheritedEnd;
    }

    void sent(long sequence, long until) {
        if (until < lastUntil) {
            lastCut = sequence;
        }
        lastUntil = until;
        end = Math.max(end, until);
    }

    void acknowledged(long sequence) {
        if (sequence >= lastCut) {
            end = lastUntil;
        }
    }

    /** The replica has said that it will never answer again. */
    void returned() {
        end = Timing.LONG_AGO;
        lastUntil = Timing.LONG_AGO;
    }

    /** The lease has certainly ended by this time. */
    long end() {
        return end;
    }

    /** Where the lease ends if the replica has heard everything. */
    long lastUntil() {
        return lastUntil;
    }
}
