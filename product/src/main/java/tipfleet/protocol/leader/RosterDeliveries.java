package tipfleet.protocol.leader;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.mesh.RosterTree;
import tipfleet.protocol.roster.RosterTable;
import tipfleet.protocol.roster.RosterUpdate;

/**
 * Decides when the leader sends a replica the roster's changes. In a large fleet it leaves them to the {@link RosterTree}, unless that
 * fails to bring any. A few ride on the next grant. Many wait their turn: encoding a whole roster for 1,000 replicas at once would keep the
 * leader from their renewals.
 */
final class RosterDeliveries {
    /** Time for a parent to be found silent, and for its children to be given another and dial it. */
    static final long TREE_PATIENCE = 3 * Timing.SECOND;

    private static final int FEW_ENTRIES = 16;

    /** 50,000 entries a second. */
    private static final long NANOS_PER_ENTRY = 20_000;

    private final Replay log;
    private final SequencedSet<Member> queue = new LinkedHashSet<>();
    private long nextTurnAt = Timing.LONG_AGO;

    RosterDeliveries(Replay log) {
        this.log = log;
    }

    /** What to send with the member's grant. */
    @Nullable
    RosterUpdate withGrant(Member member, long now) {
        RosterUpdate update = isLeftToTree(member, now) || queue.contains(member)
                ? null
                : log.state().roster().since(member.rosterVersion);
        if (update != null && update.changes().size() > FEW_ENTRIES) {
            queue.add(member);
            return null;
        }
        return update;
    }

    void advance(BiConsumer<Member, RosterUpdate> send, long now) {
        while (now >= nextDeadline()) {
            Member member = queue.removeFirst();
            RosterUpdate update =
                    isLeftToTree(member, now) ? null : log.state().roster().since(member.rosterVersion);
            if (update != null && member.state != ReplicaState.GONE) {
                nextTurnAt = now + update.changes().size() * NANOS_PER_ENTRY;
                send.accept(member, update);
            }
        }
    }

    long nextDeadline() {
        return queue.isEmpty() ? Timing.NEVER : nextTurnAt;
    }

    private boolean isLeftToTree(Member member, long now) {
        RosterTable roster = log.state().roster();
        if (member.rosterVersion != member.relayedVersion || member.rosterVersion == roster.version()) {
            member.relayedVersion = member.rosterVersion;
            member.relayedAt = now;
        }
        boolean hasParent = member.sources == null
                ? log.chain().level() >= FeatureLevel.ONE && roster.entries().size() > RosterTree.MOST_WITHOUT_TREE
                : member.sources.rosterParent() != null;
        return hasParent && now - member.relayedAt < TREE_PATIENCE;
    }
}
