package tipfleet.coordinator.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Collection;
import java.util.function.Predicate;

/** Decides when a leader that has its quorum should hand over all the same. Owned by the log's thread. */
final class TransferPolicy {
    private static final long SLOW_SYNC_NANOS = MILLISECONDS.toNanos(100);
    private static final int QUICKER_BY = 5;

    /** When clients die, the peers' figures fall a hello later than our own. */
    private static final int HELLOS_DWARFED = 2;

    /** 2 s. The links of one client open within 0.4 s of each other, and time out within 1 s. */
    private static final int HELLOS_EXCEEDED = 10;

    /** 1 s. When the archive returns to all, the leader's own retry ends its trouble before then. */
    private static final int HELLOS_ALONE_WITHOUT_ARCHIVE = 5;

    private int aloneWithoutArchive;
    private int dwarfed;
    private int exceeded;
    private int readersBefore;

    /** Asked once for each round of hellos. Returns the test for a peer that would lead much better. */
    Predicate<MemberStatus> betterThan(MemberStatus own, Collection<MemberStatus> peers) {
        Predicate<MemberStatus> dwarfs = peer -> peer.reach().dwarfs(own.reach());
        Predicate<MemberStatus> exceeds = peer -> peer.reach().exceeds(own.reach());
        // In a storm of joins the leader, being the busiest, takes its links last.
        boolean gaining = own.reach().readers() > readersBefore;
        readersBefore = own.reach().readers();
        dwarfed = peers.stream().anyMatch(dwarfs) && !gaining ? Math.min(dwarfed + 1, HELLOS_DWARFED) : 0;
        exceeded = peers.stream().anyMatch(exceeds) && !gaining ? Math.min(exceeded + 1, HELLOS_EXCEEDED) : 0;
        Predicate<MemberStatus> couldRecord = peer -> own.archiveTrouble() != null && peer.reachesArchive() && reachesEnough(peer, own);
        aloneWithoutArchive = peers.stream().anyMatch(couldRecord) ? Math.min(aloneWithoutArchive + 1, HELLOS_ALONE_WITHOUT_ARCHIVE) : 0;
        if (dwarfed == HELLOS_DWARFED) {
            return dwarfs;
        } else if (aloneWithoutArchive == HELLOS_ALONE_WITHOUT_ARCHIVE) {
            return couldRecord;
        } else if (exceeded == HELLOS_EXCEEDED) {
            return exceeds;
        }
        return peer -> own.syncNanos() > SLOW_SYNC_NANOS
                && peer.slowestSyncNanos() <= own.syncNanos() / QUICKER_BY
                && reachesEnough(peer, own);
    }

    /** Whether it could take over from the other, and not have to hand back. */
    static boolean reachesEnough(MemberStatus member, MemberStatus other) {
        return !other.reach().exceeds(member.reach());
    }
}
