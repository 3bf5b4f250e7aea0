package tipfleet.coordinator.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Collection;
import java.util.Objects;
import java.util.function.Predicate;
import tipfleet.protocol.Stalls;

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

    private final Streak dwarfed = new Streak(HELLOS_DWARFED);
    private final Streak exceeded = new Streak(HELLOS_EXCEEDED);
    private final Streak outlinked = new Streak(HELLOS_EXCEEDED);
    private final Streak aloneWithoutArchive = new Streak(HELLOS_ALONE_WITHOUT_ARCHIVE);
    private int readersBefore;

    /** Counts the rounds of hellos in a row in which something has held. */
    private static final class Streak {
        private final int needed;
        private int length;

        Streak(int needed) {
            this.needed = needed;
        }

        boolean isLongEnoughAfter(boolean holds) {
            length = holds ? Math.min(length + 1, needed) : 0;
            return length == needed;
        }
    }

    /**
     * Asked once for each round of hellos. Returns the test for a peer that would lead much better.
     *
     * @param cannotReadArchive then even a peer whose own record has failed is better. If the archive is merely full, that one can read it,
     *     and so does not hand back
     */
    Predicate<MemberStatus> betterThan(MemberStatus own, boolean cannotReadArchive, Collection<MemberStatus> peers) {
        Predicate<MemberStatus> dwarfs = peer -> peer.reach().dwarfs(own.reach());
        Predicate<MemberStatus> exceeds = peer -> peer.reach().exceeds(own.reach());
        // A follower that hears no leader names an old tip, so a front that reaches it and one other proves nothing.
        Predicate<MemberStatus> outlinks = peer -> peer.linkedPeers() > own.linkedPeers() && reachesEnough(peer, own);
        // If that follower has told a peer so, it is alive, and nothing needs to be waited out.
        Predicate<MemberStatus> bridges =
                peer -> peer.slowPeers().size() < own.slowPeers().size()
                        && peer.leaderless().stream()
                                .anyMatch(cut -> own.slowPeers().contains(cut)
                                        && !peer.slowPeers().contains(cut))
                        && reachesEnough(peer, own);
        Predicate<MemberStatus> couldRecord = peer -> own.hasArchiveTrouble()
                && (own.archiveTrouble() != null
                        ? peer.reachesArchive()
                        : peer.archiveIsQuick() && !peer.recordedSlowly())
                && (!peer.failedToRecord() || cannotReadArchive)
                && reachesEnough(peer, own);
        // Every renewal and tip crosses the links of the leader's zone.
        Predicate<MemberStatus> steadier = peer -> !Objects.equals(peer.zone(), own.zone())
                && Stalls.areFarMore(own.stalls(), peer.stalls())
                && peer.syncNanos() <= SLOW_SYNC_NANOS
                && !peer.failedToRecord()
                && !peer.recordedSlowly()
                && reachesEnough(peer, own);
        // In a storm of joins the leader, being the busiest, takes its links last.
        boolean gaining = own.reach().readers() > readersBefore;
        readersBefore = own.reach().readers();
        boolean isDwarfed = dwarfed.isLongEnoughAfter(peers.stream().anyMatch(dwarfs) && !gaining);
        boolean isExceeded = exceeded.isLongEnoughAfter(peers.stream().anyMatch(exceeds) && !gaining);
        boolean isOutlinked = outlinked.isLongEnoughAfter(peers.stream().anyMatch(outlinks));
        boolean isAlone = aloneWithoutArchive.isLongEnoughAfter(peers.stream().anyMatch(couldRecord));
        if (isDwarfed) {
            return dwarfs;
        } else if (isExceeded) {
            return exceeds;
        } else if (peers.stream().anyMatch(bridges)) {
            return bridges;
        } else if (isOutlinked) {
            return outlinks;
        } else if (isAlone) {
            return couldRecord;
        } else if (peers.stream().anyMatch(steadier)) {
            return steadier;
        }
        return peer -> own.syncNanos() > SLOW_SYNC_NANOS
                && peer.slowestSyncNanos() <= own.syncNanos() / QUICKER_BY
                && (!peer.failedToRecord() || own.archiveTrouble() != null)
                && (!peer.recordedSlowly() || own.hasArchiveTrouble())
                && reachesEnough(peer, own);
    }

    /** Whether it could take over from the other, and not have to hand back. */
    static boolean reachesEnough(MemberStatus member, MemberStatus other) {
        return !other.reach().exceeds(member.reach()) && member.linkedPeers() >= other.linkedPeers();
    }
}
