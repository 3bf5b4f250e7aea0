package tipfleet.coordinator.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Finds out, for a follower whose leader cannot write to the archive, whether it could. It writes its generation's claim
 * again, which changes nothing. Owned by the log's thread.
 */
final class ArchiveProbe {
    private static final long INTERVAL_NANOS = SECONDS.toNanos(1);

    private final MemberContext member;
    private boolean busy;
    private long nextAtNanos = Long.MIN_VALUE;
    private long trustedUntilNanos = Long.MIN_VALUE;

    ArchiveProbe(MemberContext member) {
        this.member = member;
    }

    void tick(Generation generation) {
        if (!busy
                && member.nanos() >= nextAtNanos
                && member.peers().recent(member.nanos()).values().stream().anyMatch(peer -> peer.archiveTrouble() != null)) {
            busy = true;
            ArchiveCall.then(member.host().archive().writeClaim(generation), member.host().logThread(), _ -> ended(true), _ -> ended(false));
        }
    }

    boolean succeededLately() {
        return member.nanos() < trustedUntilNanos;
    }

    private void ended(boolean succeeded) {
        busy = false;
        nextAtNanos = member.nanos() + INTERVAL_NANOS;
        trustedUntilNanos = succeeded ? nextAtNanos + INTERVAL_NANOS : Long.MIN_VALUE;
    }
}
