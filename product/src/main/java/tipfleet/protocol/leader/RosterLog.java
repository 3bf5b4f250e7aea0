package tipfleet.protocol.leader;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.Timing;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.roster.RosterEntry;
import tipfleet.protocol.roster.RosterTable;

/**
 * Writes changes of state to the log in batches, one at a time, so that a storm of joins or removals makes few entries.
 * It also drops the names of replicas that stay gone, since machines come and go under new names for ever.
 */
final class RosterLog {
    /** Long enough for an operator, and an alert, to see that a replica has gone. */
    static final long FORGET_AFTER = 300 * Timing.SECOND;

    private static final int MAX_BATCH = 1_000;
    private static final long SPACING = 20 * Timing.MILLISECOND;

    private final long term;
    private final Effects effects;
    private final SequencedMap<String, RosterEntry> changed = new LinkedHashMap<>();

    /** The earliest first. A new leader starts these times again. */
    private final SequencedMap<String, Long> goneAt = new LinkedHashMap<>();

    private boolean inFlight;
    private long nextBatchAt = Timing.LONG_AGO;

    RosterLog(long term, RosterTable roster, Effects effects, long now) {
        this.term = term;
        this.effects = effects;
        roster.entries().stream()
                .filter(entry -> entry.state() == ReplicaState.GONE)
                .forEach(entry -> goneAt.put(entry.id(), now));
    }

    void changed(Member member, long now) {
        changed.put(member.id, member.entry());
        goneAt.remove(member.id);
        if (member.state == ReplicaState.GONE) {
            goneAt.put(member.id, now);
        }
    }

    void advance(long now) {
        if (now < nextDeadline()) {
            return;
        }
        List<RosterEntry> changes = new ArrayList<>();
        while (!changed.isEmpty() && changes.size() < MAX_BATCH) {
            changes.add(changed.pollFirstEntry().getValue());
        }
        List<String> forgotten = new ArrayList<>();
        while (forgotten.size() < MAX_BATCH && now >= nextForgettingAt()) {
            forgotten.add(goneAt.pollFirstEntry().getKey());
        }
        inFlight = true;
        nextBatchAt = now + SPACING;
        effects.propose(term, new Command.ChangeRoster(term, changes, forgotten));
    }

    /** The batch in flight has been applied. */
    void committed() {
        inFlight = false;
    }

    long nextDeadline() {
        return inFlight ? Timing.NEVER : Math.max(nextBatchAt, changed.isEmpty() ? nextForgettingAt() : nextBatchAt);
    }

    private long nextForgettingAt() {
        return goneAt.isEmpty() ? Timing.NEVER : goneAt.firstEntry().getValue() + FORGET_AFTER;
    }
}
