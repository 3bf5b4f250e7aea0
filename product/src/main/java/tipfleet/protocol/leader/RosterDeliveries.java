package tipfleet.protocol.leader;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.Timing;
import tipfleet.protocol.roster.RosterUpdate;

/**
 * Decides when each replica gets the roster's changes. A few ride on its next grant. Many wait their turn: when 1,000
 * replicas all need the whole roster, encoding it for each at once would keep the leader from their renewals.
 */
final class RosterDeliveries {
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
    RosterUpdate withGrant(Member member) {
        RosterUpdate update =
                queue.contains(member) ? null : log.state().roster().since(member.rosterVersion);
        if (update != null && update.changes().size() > FEW_ENTRIES) {
            queue.add(member);
            return null;
        }
        return update;
    }

    void advance(BiConsumer<Member, RosterUpdate> send, long now) {
        while (now >= nextDeadline()) {
            Member member = queue.removeFirst();
            RosterUpdate update = log.state().roster().since(member.rosterVersion);
            if (update != null && member.state != ReplicaState.GONE) {
                nextTurnAt = now + update.changes().size() * NANOS_PER_ENTRY;
                send.accept(member, update);
            }
        }
    }

    long nextDeadline() {
        return queue.isEmpty() ? Timing.NEVER : nextTurnAt;
    }
}
