package tipfleet.coordinator.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Collection;
import java.util.List;

/**
 * Tells a leader that its generation keeps out a member which a new one would take in. Owned by the log's thread.
 *
 * <p>Say C's disk hangs, or C reaches nobody but the leader A, and B restarts. C still answers A's pulses, so A leads on, and B
 * claims nothing. But C cannot vouch for B's rejoin, and no poll finds a majority. A and B could serve, so A founds anew.
 */
final class Stalemate {
    /** Far longer than a rejoin takes. */
    private static final long PATIENCE_NANOS = SECONDS.toNanos(3);

    private final Group group;
    private long sinceNanos;

    Stalemate(Group group) {
        this.group = group;
    }

    /** Asked on every tick. */
    boolean hasLasted(MemberStatus own, Collection<MemberStatus> peers, long nowNanos) {
        List<MemberStatus> useful = peers.stream()
                .filter(peer -> peer.diskTrouble() == null
                        && (peer.reach().readers() > 0 || own.reach().readers() == 0))
                .toList();
        long running = 1 + useful.stream().filter(peer -> peer.role().votes()).count();
        // Without the archive the founding would need every member, and would end reads that may still work.
        boolean holds = own.role() == MemberStatus.Role.LEADER
                && own.archiveTrouble() == null
                && running < group.majority()
                && 1 + useful.size() >= group.majority();
        sinceNanos = holds ? sinceNanos : nowNanos;
        return nowNanos - sinceNanos >= SlowDisks.stretch(PATIENCE_NANOS, own.slowestSyncNanos());
    }
}
