package tipfleet.protocol.mesh;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.chain.Sources;

/**
 * Plans the trees down which new blocks are pushed. Each zone has its own, whose roots are children of the feeds. So a block enters a
 * zone once, and a zone that is lost or slow is nobody's parent in another. One thread at a time may use it.
 */
public final class SpreadTrees {
    private final Map<String, ZoneTrees> trees = new HashMap<>();
    private final Benchings benchings = new Benchings();

    /** Stands in for {@link #plan} on a node that does not lead, so that it knows the slow replicas once it does. */
    public void observe(Set<String> live, Set<String> serving) {
        benchings.observe(live, serving);
    }

    /** Like {@link Topology#plan}, with each replica's parents added. */
    public Map<String, Sources> plan(Collection<Peer> feeds, Collection<Peer> replicas, Set<String> serving) {
        observe(replicas.stream().map(Peer::id).collect(Collectors.toSet()), serving);
        Map<String, Sources> plan = Topology.plan(feeds, replicas, serving);
        Map<String, List<Peer>> zones = Topology.byZone(replicas);
        trees.keySet().retainAll(zones.keySet());
        zones.forEach((zone, peers) -> trees.computeIfAbsent(zone, _ -> new ZoneTrees(benchings))
                .plan(feeds, peers, serving)
                .forEach((replica, parents) -> plan.computeIfPresent(replica, (_, mesh) -> mesh.withParents(parents))));
        return plan;
    }
}
