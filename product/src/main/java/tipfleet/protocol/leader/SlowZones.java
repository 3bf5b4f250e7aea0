package tipfleet.protocol.leader;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Timing;

/**
 * Keeps a slow or lossy zone from costing the tip more than a dead one. A third of the fleet is not "the last few", so each block would
 * give it the long grace, and the fleet would want it back as soon as it had caught up.
 *
 * <p>A zone is charged for the time in which it alone holds the tip back. Once it owes as much as its silence would have cost, it is
 * <i>slow</i>. Its replicas then count among the last few, and each must be on time for a while before it serves again.
 */
final class SlowZones {
    /** A zone may hold the tip back for a tenth of the time, since one of them has to be last. */
    private static final int FORGIVEN_ONE_IN = 10;

    /** How long a zone stays slow after all but a few of its replicas have come back, or have gone. */
    private static final long MEMORY = 30 * Timing.SECOND;

    private final HoldingCounts counts;

    /** When each zone's debt will have been forgiven. */
    private final Map<String, Long> forgivenAt = new HashMap<>();

    private @Nullable String holdingBack;
    private long chargedAt;
    private @Nullable String slow;
    private long slowUntil;

    SlowZones(HoldingCounts counts) {
        this.counts = counts;
    }

    /** Must follow every change to the counts. */
    void advance(long now) {
        if (holdingBack != null) {
            long owed = Math.max(0, forgivenAt.getOrDefault(holdingBack, chargedAt) - chargedAt) / FORGIVEN_ONE_IN
                    + now
                    - chargedAt;
            forgivenAt.put(holdingBack, now + Math.min(owed, Timing.SILENCE) * FORGIVEN_ONE_IN);
            if (owed >= Timing.SILENCE) {
                slow = holdingBack;
                slowUntil = now + MEMORY;
            }
        }
        if (slow != null && counts.manyAreBenchedIn(slow)) {
            slowUntil = now + MEMORY;
        }
        slow = now < slowUntil ? slow : null;
        holdingBack = counts.zoneHoldingBack();
        chargedAt = now;
    }

    /** The tip never goes on without two, nor without one that the fleet cannot spare. */
    @Nullable
    String slow() {
        return slow != null && counts.canSpare(slow) ? slow : null;
    }
}
