package tipfleet.serving.replica;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.roster.Roster;
import tipfleet.protocol.roster.RosterEntry;
import tipfleet.protocol.shard.OwnerTracker;
import tipfleet.protocol.shard.Owners;
import tipfleet.serving.peer.OwnerSearches;
import tipfleet.storage.history.Duties;
import tipfleet.storage.history.TaskStep;
import tipfleet.storage.store.BlockStore;
import tipfleet.storage.store.Upkeep;

/** Works out this replica's {@link Duties} from the roster, and tells its searches where the others are. */
final class Membership {
    private final String self;
    private final OwnerSearches peers;
    private final OwnerTracker tracker = new OwnerTracker();
    private volatile Roster roster = Roster.EMPTY;

    private Owners owners = Owners.NONE;
    private List<String> active = List.of();

    Membership(String self, OwnerSearches peers) {
        this.self = self;
        this.peers = peers;
    }

    /** Never blocks. */
    void rosterChanged(Roster newest) {
        roster = newest;
        peers.replicasChanged(newest.replicas().stream()
                .collect(Collectors.toMap(
                        RosterEntry::id, entry -> entry.addresses().queries())));
    }

    /** The store's background tasks, and one that tells it its duties. */
    List<Upkeep.Task> tasks(BlockStore store) {
        return Stream.concat(Stream.of(new Upkeep.Task("owners", () -> assign(store))), store.upkeep().tasks().stream())
                .toList();
    }

    private TaskStep assign(BlockStore store) {
        List<RosterEntry> replicas = roster.replicas();
        Owners ranked = tracker.update(replicas.stream().map(RosterEntry::id).toList(), System.nanoTime());
        // A replica that catches up or is benched would keep the others waiting for its turn, unless all are such.
        boolean anyServes = replicas.stream().anyMatch(entry -> entry.state() == ReplicaState.SERVING);
        List<String> keepingUp = replicas.stream()
                .filter(entry -> !anyServes || entry.state() == ReplicaState.SERVING)
                .map(RosterEntry::id)
                .toList();
        if (!ranked.equals(owners) || !keepingUp.equals(active)) {
            owners = ranked;
            active = keepingUp;
            store.assign(new Duties(self, owners, active));
        }
        return TaskStep.IDLE;
    }
}
