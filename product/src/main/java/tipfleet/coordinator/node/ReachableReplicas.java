package tipfleet.coordinator.node;

import java.util.function.IntSupplier;
import java.util.function.LongToIntFunction;
import tipfleet.protocol.Timing;

/**
 * How many replicas this node could lead. A leader that keeps its quorum but has lost the replicas gives way to a node
 * that reaches many more. One thread looks; any may read the size.
 *
 * <p>Working links are the lasting measure. They are equal on all nodes when it is the replicas that have died or paused, so
 * that moves no leadership. But a cut shows in them only after 1.4 s, which is nearly a whole lease. So a leader from which
 * most renewals have stopped counts only those that still come, for a few seconds. Paused replicas look the same, which is
 * why it does so only once in a while.
 */
final class ReachableReplicas {
    static final long LOOK_INTERVAL = 100 * Timing.MILLISECOND;

    private static final long QUIET = 2 * Timing.RENEWAL_INTERVAL;
    private static final long LINKS_CLOSE_WITHIN = 5 * Timing.SECOND;
    private static final long DOUBT_INTERVAL = 30 * Timing.SECOND;

    private final IntSupplier openLinks;
    private final LongToIntFunction heardSince;
    private long lookedAt = Timing.LONG_AGO;
    private long listeningSince;
    private int linksBefore;
    /** Whether it has heard nearly all at once since it began to lead, and since it last gained links. */
    private boolean settled;

    private long doubtedAt = Timing.LONG_AGO;
    private volatile int stillHeard = Integer.MAX_VALUE;

    ReachableReplicas(IntSupplier openLinks, LongToIntFunction heardSince) {
        this.openLinks = openLinks;
        this.heardSince = heardSince;
    }

    /** A renewal counts from when a quick path would have brought it, so a replica that the leader finds silent is not reached. */
    static long countsFrom(long arrived, long heardStamp) {
        return Math.min(arrived, heardStamp + Timing.RENEWAL_INTERVAL);
    }

    int size() {
        return Math.min(openLinks.getAsInt(), stillHeard);
    }

    void look(boolean leading, long now) {
        // Replicas renew only with the leader, and a thread that runs late may have their renewals still unread.
        if (!leading || now - lookedAt > 2 * LOOK_INTERVAL) {
            listeningSince = now;
        }
        int links = openLinks.getAsInt();
        settled &= leading && links <= linksBefore;
        linksBefore = links;
        lookedAt = now;
        boolean listened = now - listeningSince >= QUIET;
        if (now - doubtedAt >= LINKS_CLOSE_WITHIN) {
            stillHeard = Integer.MAX_VALUE;
        } else if (listened) {
            stillHeard = heardSince.applyAsInt(now - QUIET);
        }
        if (listened && now - doubtedAt >= DOUBT_INTERVAL) {
            int heard = heardSince.applyAsInt(now - QUIET);
            settled |= 10 * heard >= 9 * links;
            // In a storm of joins or after an election, an overloaded leader hears some, and handing over repeats the
            // storm.
            if ((settled ? 2 : 10) * heard < links) {
                doubtedAt = now;
                stillHeard = heard;
            }
        }
    }
}
