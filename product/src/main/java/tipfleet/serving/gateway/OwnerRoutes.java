package tipfleet.serving.gateway;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.peer.OwnerLinks;
import tipfleet.storage.run.Search;
import tipfleet.storage.search.Findings;

/** Sends the searches that meet needs over the hub's links. They take no room in a window, and go to unready replicas too. Pure. */
final class OwnerRoutes implements OwnerLinks {
    private final Forwarder forwarder;
    private final ReplicaPool pool;

    OwnerRoutes(Forwarder forwarder) {
        this.forwarder = forwarder;
        pool = forwarder.pool;
    }

    /**
     * The asker's cell comes first, then the gateway's zone, and last the replicas that have stalled, or are far slower than another.
     * If the cell's owner is outside the gateway's slice, only
     * history hosts are asked, since the search would load one more link of a crowded cell.
     */
    @Override
    public List<String> inOrder(List<String> ids, String askingReplica) {
        int cell = pool.share().owners().cellOf(askingReplica);
        List<LinkedReplica> found = new ArrayList<>();
        boolean leftToOthers = false;
        for (String id : ids) {
            LinkedReplica replica = pool.named(id);
            if (replica != null && !isHost(replica) && forwarder.chooser.isOutsideSlice(replica)) {
                leftToOthers = true;
            } else if (replica != null && replica.link.takesSearches()) {
                found.add(replica);
            }
        }
        if (leftToOthers) {
            found.removeIf(replica -> replica.cell != cell && !isHost(replica));
        }
        long nowNanos = forwarder.nowNanos();
        long slowNanos = ReplicaChooser.OWNERS_LEAD_NANOS
                + 2
                        * found.stream()
                                .mapToLong(replica -> replica.link.delayNanos(nowNanos))
                                .min()
                                .orElse(0);
        found.sort(Comparator.comparing((LinkedReplica replica) ->
                        forwarder.hasStalled(replica, nowNanos) || replica.link.delayNanos(nowNanos) > slowNanos)
                .thenComparingInt(replica -> forwarder.chooser.distance(replica, cell)));
        return found.stream().map(replica -> replica.link.replicaId()).toList();
    }

    @Override
    public long silenceNanos(String id, long nowNanos) {
        LinkedReplica replica = pool.named(id);
        return replica == null ? 0 : replica.link.silenceNanos(nowNanos);
    }

    @Override
    public boolean search(String id, Search search, Consumer<@Nullable Findings> answer) {
        LinkedReplica replica = pool.named(id);
        return replica != null && replica.link.search(search, answer);
    }

    private boolean isHost(LinkedReplica replica) {
        return pool.share().owners().hosts().includes(replica.link.replicaId());
    }
}
