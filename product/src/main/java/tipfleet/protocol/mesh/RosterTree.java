package tipfleet.protocol.mesh;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tipfleet.protocol.chain.Peer;

/**
 * Chooses the replica that passes the roster on to each other one. If the leader told everyone of every change, its traffic would grow with
 * the square of the fleet. This way it tells one replica in each zone.
 *
 * <p>A zone's replicas stand on a ring, and each has a rank, both by hashes of their ids. A replica's parent is the nearest one before it that
 * outranks it. So every leader plans the same tree, its depth and fan-out grow with the logarithm of the fleet, and a replica that comes or goes
 * moves only its own children.
 *
 * <pre>
 *   ranks round the ring:  9  4  2  7  1  5        9 - 4 - 2
 *                                                    \ 7 - 1, 5
 * </pre>
 */
public final class RosterTree {
    /** The leader tells this many replicas itself. */
    public static final int MOST_WITHOUT_TREE = 32;

    private RosterTree() {}

    /** Each replica's parent, by its id. Those that hear from the leader have none. */
    public static Map<String, Peer> parents(Collection<Peer> replicas) {
        Map<String, Peer> parents = new LinkedHashMap<>();
        if (replicas.size() > MOST_WITHOUT_TREE) {
            Topology.byZone(replicas).values().forEach(zone -> addParents(zone, parents));
        }
        return parents;
    }

    private static void addParents(List<Peer> zone, Map<String, Peer> parents) {
        Comparator<Peer> byRank = Topology.ringOrder(1);
        List<Peer> ring = new ArrayList<>(zone);
        ring.sort(Topology.ringOrder(0));
        Collections.rotate(ring, -ring.indexOf(Collections.max(ring, byRank)));
        Deque<Peer> ancestors = new ArrayDeque<>(List.of(ring.removeFirst()));
        for (Peer replica : ring) {
            while (byRank.compare(ancestors.getLast(), replica) < 0) {
                ancestors.removeLast();
            }
            parents.put(replica.id(), ancestors.getLast());
            ancestors.add(replica);
        }
    }
}
