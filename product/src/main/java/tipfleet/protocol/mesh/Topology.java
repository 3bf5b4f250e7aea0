package tipfleet.protocol.mesh;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.chain.Sources;
import tipfleet.protocol.roster.Zones;

/**
 * Decides who pulls from whom. A pure function of the live peers, so every leader gives the same answer.
 *
 * <p>The replicas stand on several rings, each ordered by a different hash of their ids, and pull from their
 * predecessor on each. The result is a random regular graph: everyone has the same number of sources and of sinks, any
 * two are a few hops apart, and a replica that comes or goes changes only its neighbours' sources.
 *
 * <p>Each zone has rings of its own, so that a chunk which has entered it spreads inside it.
 */
public final class Topology {
    public static final int RINGS = 5;

    /** A replica takes a chunk from the feed at most once, so this bounds the copies that the feed sends. The zones share them. */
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
        Collection<List<Peer>> zones = byZone(replicas).values();
        int servingRings = Math.min(rings, SERVING_RINGS);
        Map<String, List<Peer>> serversAnywhere = predecessors(replicas, servingRings, serves);
        Map<String, List<Peer>> oneOfEachZone = oneOfEachZone(zones, ring(replicas, 0), serves);

        Map<String, Sources> plan = new LinkedHashMap<>();
        for (List<Peer> zone : zones) {
            Set<Peer> near = new HashSet<>(zone);
            // A zone that is coming back would otherwise fetch all of its history from the first few that serve.
            boolean servesItself = zone.stream().filter(serves).count() > Math.max(1, zone.size() / 2);
            Map<String, List<Peer>> servers = servesItself ? predecessors(zone, servingRings, serves) : serversAnywhere;
            List<Peer> nearFeed = servingFirst(ring(zone, rings), serves, Math.ceilDiv(feedSinks, zones.size()));
            predecessors(zone, rings, _ -> true).forEach((id, peers) -> {
                List<Peer> old = servers.getOrDefault(id, List.of());
                old.stream().filter(peer -> !peers.contains(peer)).forEach(peers::add);
                if (nearFeed.stream().anyMatch(peer -> peer.id().equals(id))) {
                    peers.addAll(feeds);
                }
                List<Peer> distant = oneOfEachZone.getOrDefault(id, List.of()).stream()
                        .filter(peer -> !near.contains(peer) && !peers.contains(peer))
                        .toList();
                plan.put(id, new Sources(peers, old, List.copyOf(feeds), List.of(), distant, null));
            });
        }
        Sources ofFeeds = new Sources(List.of(), servingFirst(ring(replicas, rings), serves, feedSinks));
        feeds.forEach(feed -> plan.put(feed.id(), ofFeeds));
        return plan;
    }

    /** However small a zone is, it stays apart: the few that are left of a sick zone must forward nothing to a sound one. */
    static Map<String, List<Peer>> byZone(Collection<Peer> replicas) {
        Zones zones = Zones.of(replicas.stream().map(Peer::zone).toList(), 0);
        return replicas.stream()
                .collect(Collectors.groupingBy(
                        peer -> Zones.key(zones.name(zones.numberOf(peer.zone()))), TreeMap::new, Collectors.toList()));
    }

    /** A replica that is far behind does not fetch new blocks, so it would pass none on. */
    private static List<Peer> servingFirst(List<Peer> ring, Predicate<Peer> serves, int count) {
        return ring.stream()
                .sorted(Comparator.comparing(serves.negate()::test))
                .limit(count)
                .toList();
    }

    private static Map<String, List<Peer>> oneOfEachZone(
            Collection<List<Peer>> zones, List<Peer> ring, Predicate<Peer> serves) {
        Map<String, List<Peer>> chosen = new LinkedHashMap<>();
        for (List<Peer> zone : zones) {
            List<Peer> servers = zone.stream().filter(serves).toList();
            addPredecessors(ring, new HashSet<>(servers.isEmpty() ? zone : servers)::contains, chosen);
        }
        return chosen;
    }

    private static Map<String, List<Peer>> predecessors(
            Collection<Peer> replicas, int rings, Predicate<Peer> eligible) {
        Map<String, List<Peer>> chosen = new LinkedHashMap<>();
        for (int number = 0; number < rings; number++) {
            addPredecessors(ring(replicas, number), eligible, chosen);
        }
        return chosen;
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
        return replicas.stream().sorted(ringOrder(number)).toList();
    }

    static Comparator<Peer> ringOrder(int number) {
        return Comparator.<Peer>comparingLong(peer -> position(peer.id(), number))
                .thenComparing(Peer::id);
    }

    /** SplitMix64's finalizer, since ids such as replica-17 and replica-18 have neighbouring hash codes. */
    private static long position(String id, int ring) {
        long mixed = id.hashCode() + (ring + 1) * 0x9E3779B97F4A7C15L;
        mixed = (mixed ^ (mixed >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }
}
