package tipfleet.protocol.roster;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.Terms;

/** The roster as the log builds it, gone replicas included. It can say what has changed since any recent version. */
public final class RosterTable {
    /** Beyond this many entries, the gone replicas that left first are forgotten early. */
    static final int MAX_ENTRIES = 8_192;

    /** The least recently changed first. */
    private final SequencedMap<String, RosterEntry> entries = new LinkedHashMap<>();

    private long version;
    private long forgottenThrough;

    /**
     * The table as a value.
     *
     * @param forgottenThrough a copy that is older than this version may have missed a removal, and must be replaced whole
     */
    public record Contents(long version, long forgottenThrough, List<RosterEntry> entries) {
        public static final Contents EMPTY = new Contents(0, 0, List.of());
    }

    public RosterTable(Contents contents) {
        version = contents.version();
        forgottenThrough = contents.forgottenThrough();
        contents.entries().forEach(entry -> entries.put(entry.id(), entry));
    }

    public Contents contents() {
        return new Contents(version, forgottenThrough, List.copyOf(entries.values()));
    }

    /** Copies may come from a history that this generation lacks, so the version jumps past theirs. */
    public void beginGeneration(int generation) {
        version = Math.max(version + 1, Terms.of(generation, 0));
        forgottenThrough = version;
    }

    public void change(List<RosterEntry> changes, List<String> forgotten) {
        version += changes.isEmpty() ? 0 : 1;
        forgotten.forEach(this::forget);
        changes.forEach(entry -> entries.putLast(entry.id(), entry.withVersion(version)));
        if (entries.size() > MAX_ENTRIES) {
            entries.values().stream()
                    .filter(entry -> entry.state() == ReplicaState.GONE)
                    .limit(entries.size() - MAX_ENTRIES)
                    .map(RosterEntry::id)
                    .toList()
                    .forEach(this::forget);
        }
    }

    public long version() {
        return version;
    }

    public Collection<RosterEntry> entries() {
        return Collections.unmodifiableCollection(entries.values());
    }

    public @Nullable RosterEntry find(String replica) {
        return entries.get(replica);
    }

    /** What a copy of this version lacks, or null if nothing. It takes time in proportion to its own size. */
    public @Nullable RosterUpdate since(long copy) {
        if (copy == version) {
            return null;
        } else if (copy == 0 || copy < forgottenThrough || copy > version) {
            List<RosterEntry> live = entries.values().stream()
                    .filter(entry -> entry.state() != ReplicaState.GONE)
                    .toList();
            return new RosterUpdate(0, version, live);
        }
        List<RosterEntry> changes = entries.sequencedValues().reversed().stream()
                .takeWhile(entry -> entry.version() > copy)
                .toList();
        return new RosterUpdate(copy, version, changes);
    }

    private void forget(String replica) {
        RosterEntry entry = entries.get(replica);
        if (entry != null && entry.state() == ReplicaState.GONE) {
            entries.remove(replica);
            forgottenThrough = Math.max(forgottenThrough, entry.version());
        }
    }
}
