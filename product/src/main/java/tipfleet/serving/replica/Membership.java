package tipfleet.serving.replica;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.roster.MassReturn;
import tipfleet.protocol.roster.Roster;
import tipfleet.protocol.roster.RosterEntry;
import tipfleet.protocol.roster.Site;
import tipfleet.protocol.shard.OwnerTracker;
import tipfleet.protocol.shard.Owners;
import tipfleet.serving.peer.SearchLinks;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.duty.TaskStep;
import tipfleet.storage.store.BlockStore;
import tipfleet.storage.store.Upkeep;

/** Works out this replica's {@link Duties} from the roster, and tells its searches where the others are. */
final class Membership {
    private final String self;
    private final SearchLinks peers;
    private final OwnerTracker tracker = new OwnerTracker();
    private final MassReturn massReturn;
    private volatile Roster roster = Roster.EMPTY;

    private Owners owners = Owners.NONE;
    private Set<String> live = Set.of();
    private List<String> active = List.of();

    Membership(String self, SearchLinks peers) {
        this.self = self;
        this.peers = peers;
        massReturn = new MassReturn(self);
    }

    /** Never blocks. Returns whether the fleet has shrunk, so that shards may need a stand-in at once. */
    boolean rosterChanged(Roster newest) {
        boolean shrunk = newest.replicas().size() < roster.replicas().size();
        roster = newest;
        peers.replicasChanged(newest.withoutAilingZones(self).stream()
                .collect(Collectors.toMap(
                        RosterEntry::id, entry -> entry.addresses().queries())));
        return shrunk;
    }

    /** The task that tells a store its duties, once it is {@code proved}. Until then it seals, merges and evicts nothing. */
    Upkeep.Task task(BlockStore store, BooleanSupplier proved, Runnable onAssigned) {
        return new Upkeep.Task("owners", () -> proved.getAsBoolean() ? assign(store, onAssigned) : TaskStep.IDLE);
    }

    private TaskStep assign(BlockStore store, Runnable onAssigned) {
        Roster latest = roster;
        List<RosterEntry> replicas = latest.replicas();
        Map<String, Site> sites = latest.sites();
        Set<String> present = sites.keySet();
        Owners ranked = tracker.update(sites, System.nanoTime());
        // A replica that catches up or is benched would keep the others waiting for its turn, unless all are such.
        boolean anyServes = replicas.stream().anyMatch(entry -> entry.state() == ReplicaState.SERVING);
        List<String> keepingUp = replicas.stream()
                .filter(entry -> !anyServes || entry.state() == ReplicaState.SERVING)
                .map(RosterEntry::id)
                .toList();
        if (massReturn.isUnderWay(replicas)) {
            store.upkeep().refillsWithMany();
        }
        if (!ranked.equals(owners) || !present.equals(live) || !keepingUp.equals(active)) {
            live = present;
            owners = ranked;
            active = keepingUp;
            store.assign(new Duties(self, owners, live, active));
            onAssigned.run();
        }
        return TaskStep.IDLE;
    }
}
