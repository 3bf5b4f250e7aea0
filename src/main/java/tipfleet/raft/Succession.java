package tipfleet.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Collection;
import java.util.function.Predicate;

/** Decides when a leader that has its quorum should hand over all the same. Owned by the log's thread. */
final class Succession {
    private static final long SLOW_SYNC_NANOS = MILLISECONDS.toNanos(100);
    private static final int QUICKER_BY = 5;

    private boolean outreachedBefore;

    /** Asked once for each round of hellos. Returns the test for a peer that would lead much better. */
    Predicate<MemberStatus> betterThan(MemberStatus own, Collection<MemberStatus> peers) {
        boolean outreached = peers.stream().anyMatch(peer -> !reachesEnough(own, peer));
        // When clients die, the peers' figures fall a hello later than our own.
        boolean lasting = outreached && outreachedBefore;
        outreachedBefore = outreached;
        if (lasting) {
            return peer -> !reachesEnough(own, peer);
        }
        return peer -> own.syncNanos() > SLOW_SYNC_NANOS
                && peer.slowestSyncNanos() <= own.syncNanos() / QUICKER_BY
                && reachesEnough(peer, own);
    }

    static boolean reachesEnough(MemberStatus member, MemberStatus other) {
        return 2L * member.audience() >= other.audience();
    }
}
