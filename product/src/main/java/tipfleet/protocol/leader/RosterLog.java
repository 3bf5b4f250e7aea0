package tipfleet.protocol.leader;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import tipfleet.protocol.Timing;
import tipfleet.protocol.log.Command;

/**
 * Writes changes of state to the log in batches, one at a time, so that a storm of joins or removals makes few entries.
 *
 * <p>A removal does not wait for the replica's lease to end. It says how much is left, and nothing more is granted
 * once it is proposed. So silence is logged early, and a new leader does not start that lease's wait again.
 */
final class RosterLog {
    private static final int MAX_BATCH = 1_000;
    private static final long SPACING = 20 * Timing.MILLISECOND;

    private final long term;
    private final Effects effects;
    private final SequencedSet<Member> changed = new LinkedHashSet<>();
    private List<Member> inFlight = List.of();
    private long nextBatchAt = Timing.LONG_AGO;

    RosterLog(long term, Effects effects) {
        this.term = term;
        this.effects = effects;
    }

    void changed(Member member) {
        if (member.state == member.proposedState) {
            changed.remove(member);
        } else {
            changed.add(member);
        }
    }

    void advance(long now) {
        if (now < nextDeadline()) {
            return;
        }
        List<Member> batch = new ArrayList<>();
        List<Command.RosterChange> changes = new ArrayList<>();
        while (!changed.isEmpty() && batch.size() < MAX_BATCH) {
            Member member = changed.removeFirst();
            member.proposedState = member.state;
            batch.add(member);
            changes.add(new Command.RosterChange(member.entry(), Math.max(0, member.lease.end() - now)));
        }
        inFlight = batch;
        nextBatchAt = now + SPACING;
        effects.propose(term, new Command.ChangeRoster(term, changes));
    }

    /** The batch in flight has been applied. Returns its members. */
    List<Member> committed() {
        List<Member> batch = inFlight;
        inFlight = List.of();
        batch.forEach(member -> member.committedState = member.proposedState);
        return batch;
    }

    long nextDeadline() {
        return changed.isEmpty() || !inFlight.isEmpty() ? Timing.NEVER : nextBatchAt;
    }
}
