package tipfleet.serving.replica;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.roster.Roster;
import tipfleet.protocol.roster.RosterEntry;
import tipfleet.protocol.shard.OwnerTracker;
import tipfleet.protocol.shard.Owners;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.ApiException;
import tipfleet.runtime.net.Network;
import tipfleet.storage.history.Duties;
import tipfleet.storage.history.Findings;
import tipfleet.storage.history.PeerSearch;
import tipfleet.storage.history.TaskStep;
import tipfleet.storage.run.Search;
import tipfleet.storage.store.BlockStore;
import tipfleet.storage.store.Upkeep;

/** Works out this replica's {@link Duties} from the roster, and reaches the other owners. */
final class Membership implements PeerSearch, AutoCloseable {
    private final String self;
    private final ApiClient api;
    private final OwnerTracker tracker = new OwnerTracker();
    private volatile Roster roster = Roster.EMPTY;
    private volatile Map<String, Endpoint> endpoints = Map.of();
    private Owners owners = Owners.NONE;
    private List<String> active = List.of();

    Membership(String self, Network network) {
        this.self = self;
        api = network.apiClient();
    }

    /** Never blocks. */
    void rosterChanged(Roster newest) {
        roster = newest;
    }

    /** The store's background tasks, and one that tells it its duties. */
    List<Upkeep.Task> tasks(BlockStore store) {
        return Stream.concat(Stream.of(new Upkeep.Task("owners", () -> assign(store))), store.upkeep().tasks().stream())
                .toList();
    }

    private TaskStep assign(BlockStore store) {
        List<RosterEntry> replicas = roster.replicas();
        endpoints = replicas.stream()
                .collect(Collectors.toMap(
                        RosterEntry::id, entry -> entry.addresses().internal()));
        Owners ranked = tracker.update(endpoints.keySet(), System.nanoTime());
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

    @Override
    public Findings ask(String replica, Search search, Duration timeout) throws IOException {
        Endpoint endpoint = endpoints.get(replica);
        if (endpoint == null) {
            throw new IOException(replica + " has left the fleet");
        }
        try {
            return PeerApi.search(api, endpoint, search, timeout);
        } catch (ApiException | InterruptedException e) {
            throw new IOException(replica + " did not answer a search: " + e.getMessage(), e);
        }
    }

    @Override
    public void close() {
        api.close();
    }
}
