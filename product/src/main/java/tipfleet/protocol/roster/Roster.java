package tipfleet.protocol.roster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import tipfleet.protocol.ReplicaState;

/**
 * A copy of the list of live replicas. It is a hint for routing, and no answer's correctness rests on it.
 *
 * @param version rises with each change, also across elections and generations
 * @param replicas those that are not gone, in the order of {@link RosterEntry#BY_ID}
 */
public record Roster(long version, List<RosterEntry> replicas) {
    public static final Roster EMPTY = new Roster(0, List.of());

    public Roster {
        replicas = List.copyOf(replicas);
    }

    /** By the replicas' ids. */
    public Map<String, Site> sites() {
        return replicas.stream().collect(Collectors.toMap(RosterEntry::id, RosterEntry::site));
    }

    /** Leaves out each other zone than that replica's in which most do not serve. Such a zone is slow or far behind, and best treated as dead. */
    public List<RosterEntry> withoutAilingZones(String self) {
        Map<String, List<RosterEntry>> zones = replicas.stream()
                .collect(Collectors.groupingBy(
                        entry -> Zones.key(entry.site().zone()), TreeMap::new, Collectors.toList()));
        return zones.values().stream()
                .filter(zone -> zone.stream().anyMatch(entry -> entry.id().equals(self))
                        || 2
                                        * zone.stream()
                                                .filter(entry -> entry.state() == ReplicaState.SERVING)
                                                .count()
                                >= zone.size())
                .flatMap(List::stream)
                .toList();
    }

    /** What turns that copy into this one. */
    public RosterUpdate since(Roster copy) {
        if (copy.version == 0 || copy.version > version) {
            return new RosterUpdate(0, version, replicas);
        }
        Map<String, RosterEntry> unmatched = new LinkedHashMap<>();
        copy.replicas.forEach(entry -> unmatched.put(entry.id(), entry));
        List<RosterEntry> changes = new ArrayList<>();
        for (RosterEntry entry : replicas) {
            if (!entry.equals(unmatched.remove(entry.id()))) {
                changes.add(entry);
            }
        }
        unmatched.forEach((id, gone) -> changes.add(
                new RosterEntry(id, gone.incarnation(), ReplicaState.GONE, gone.addresses(), gone.site(), version)));
        return new RosterUpdate(copy.version, version, changes);
    }

    /** Returns this same object if the update starts too late for it, or has nothing new. */
    public Roster apply(RosterUpdate update) {
        boolean whole = update.fromVersion() == 0;
        if (update.toVersion() == version
                || (!whole && (version < update.fromVersion() || version > update.toVersion()))) {
            return this;
        }
        List<RosterEntry> updated = new ArrayList<>(whole ? List.of() : replicas);
        for (RosterEntry entry : update.changes()) {
            int found = Collections.binarySearch(updated, entry, RosterEntry.BY_ID);
            if (found >= 0) {
                updated.remove(found);
            }
            if (entry.state() != ReplicaState.GONE) {
                updated.add(found >= 0 ? found : -found - 1, entry);
            }
        }
        return new Roster(update.toVersion(), updated);
    }
}
