package tipfleet.protocol.mesh;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.chain.Sources;

/**
 * Decides who pulls from whom. A pure function of the live peers, so every leader gives the same answer.
 *
 * <p>The replicas stand on several rings, each ordered by a different hash of their ids, and pull from their
 * predecessor on each. The result is a random regular graph: everyone has the same number of sources and of sinks, any
 * two are a few hops apart, and a replica that comes or goes changes only its neighbours' sources.
 */
public final class Topology {
    public static final int RINGS = 5;

    /** A replica takes a chunk from the feed at most once, so this bounds the copies that the feed sends. */
    public static final int FEED_SINKS = 4;

    /** On this many rings, a replica also pulls from the nearest serving one, which is mostly the same peer. */
    private static final int SERVING_RINGS = 3;

    private Topology() {}

    /**
     * Returns the sources of every replica and feed, by id.
     *
     * @param feeds the live feeds
     * @param replicas the live replicas, in any state and order
     * @param serving the ids of those that serve
     */
    public static Map<String, Sources> plan(Collection<Peer> feeds, Collection<Peer> replicas, Set<String> serving) {
        return plan(feeds, replicas, serving, RINGS, FEED_SINKS);
    }

    public static Map<String, Sources> plan(
            Collection<Peer> feeds, Collection<Peer> replicas, Set<String> serving, int rings, int feedSinks) {
        Predicate<Peer> serves = peer -> serving.contains(peer.id());
        Map<String, List<Peer>> relays = new LinkedHashMap<>();
        Map<String, List<Peer>> servers = new LinkedHashMap<>();
        for (int number = 0; number < rings; number++) {
            List<Peer> ring = ring(replicas, number);
            addPredecessors(ring, peer -> true, relays);
            if (number < SERVING_RINGS) {
                addPredecessors(ring, serves, servers);
            }
        }
        // A replica that is far behind does not fetch new blocks, so it would pass none on.
        List<Peer> nearFeed = ring(replicas, rings).stream()
                .sorted(Comparator.comparing(serves.negate()::test))
                .limit(feedSinks)
                .toList();

        Map<String, Sources> plan = new LinkedHashMap<>();
        relays.forEach((id, peers) -> {
            List<Peer> old = servers.getOrDefault(id, List.of());
            old.stream().filter(peer -> !peers.contains(peer)).forEach(peers::add);
            if (nearFeed.stream().anyMatch(peer -> peer.id().equals(id))) {
                peers.addAll(feeds);
            }
            plan.put(id, new Sources(peers, old, List.copyOf(feeds)));
        });
        for (Peer feed : feeds) {
            plan.put(feed.id(), new Sources(List.of(), nearFeed));
        }
        return plan;
    }

    /** Gives each replica the nearest eligible one before it that it does not have yet, if there is any. */
    private static void addPredecessors(List<Peer> ring, Predicate<Peer> eligible, Map<String, List<Peer>> chosen) {
        List<Peer> candidates = ring.stream().filter(eligible).toList();
        int passed = 0;
        for (Peer replica : ring) {
            List<Peer> own = chosen.computeIfAbsent(replica.id(), _ -> new ArrayList<>());
            for (int back = 1; back <= candidates.size(); back++) {
                Peer candidate = candidates.get(Math.floorMod(passed - back, candidates.size()));
                if (!candidate.equals(replica) && !own.contains(candidate)) {
                    own.add(candidate);
                    break;
                }
            }
            passed += eligible.test(replica) ? 1 : 0;
        }
    }

    private static List<Peer> ring(Collection<Peer> replicas, int number) {
        return replicas.stream()
                .sorted(Comparator.<Peer>comparingLong(peer -> position(peer.id(), number))
                        .thenComparing(Peer::id))
                .toList();
    }

    /** SplitMix64's finalizer, since ids such as replica-17 and replica-18 have neighbouring hash codes. */
    private static long position(String id, int ring) {
        long mixed = id.hashCode() + (ring + 1) * 0x9E3779B97F4A7C15L;
        mixed = (mixed ^ (mixed >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }
}
