package tipfleet.protocol.mesh;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.chain.Sources;

/**
 * Plans the trees of one zone. A block's chunks are dealt into four stripes, and each stripe has a
 * tree of fan-out four. A replica forwards in one tree and is a leaf in the others, so it sends about what it receives:
 *
 * <pre>
 *   slots:  a b c d  e f g h  i ...      stripe 0:  feed - a - e, i, ... and leaves
 *   stripe: 0 1 2 3  0 1 2 3  0          stripe 1:  feed - b - f, ...    and leaves
 * </pre>
 *
 * <p>It remembers the last plan, and keeps what it can of it, since a new connection can take a second in a large fleet.
 * Only serving replicas get slots, and a newcomer gets the last. One that is benched again and again gets none: as a leaf
 * it has half the traffic, and delays nobody below it. While too few serve to carry the zone, as when it returns, the others
 * get slots too. One thread at a time may use it.
 */
final class ZoneTrees {
    private static final int FAN_OUT = Sources.STRIPES;

    /** One host in ten may be slow, and some zones have more than their share. With so many as leaves in every tree, the others have five children at most. */
    private static final int MAX_SPARED_PERCENT = 15;

    /** A forwarder with this many children sends half as much again as it receives. With more, it would be late and be benched. */
    private static final int MOST_CHILDREN = 6;

    private final Benchings benchings;
    private boolean allForward;
    private final List<String> slots = new ArrayList<>();
    private final List<Map<String, String>> parentsByStripe = Stream.<Map<String, String>>generate(HashMap::new)
            .limit(Sources.STRIPES)
            .toList();

    ZoneTrees(Benchings benchings) {
        this.benchings = benchings;
    }

    /** Returns each replica's parents, by its id. */
    Map<String, List<Sources.Parent>> plan(Collection<Peer> feeds, Collection<Peer> replicas, Set<String> serving) {
        Map<String, Peer> live = new TreeMap<>();
        replicas.forEach(replica -> live.put(replica.id(), replica));
        fillSlots(forwarders(live.keySet(), serving));
        IntStream.range(0, slots.isEmpty() ? 0 : Sources.STRIPES).forEach(stripe -> grow(stripe, live.keySet()));

        Map<String, List<Sources.Parent>> plan = new LinkedHashMap<>();
        for (String replica : live.keySet()) {
            Map<Peer, Integer> stripes = new LinkedHashMap<>();
            for (int stripe = 0; stripe < Sources.STRIPES; stripe++) {
                String parent = parentsByStripe.get(stripe).get(replica);
                for (Peer peer : parent == null ? feeds : List.of(live.get(parent))) {
                    stripes.merge(peer, 1 << stripe, (some, more) -> some | more);
                }
            }
            List<Sources.Parent> parents = stripes.entrySet().stream()
                    .map(edge -> new Sources.Parent(edge.getKey(), edge.getValue()))
                    .toList();
            plan.put(replica, parents);
        }
        return plan;
    }

    /** Once all forward, they go on until nearly all serve, so that the trees stand still while a zone returns. */
    private List<String> forwarders(Set<String> live, Set<String> serving) {
        Set<String> spared = benchings.slowest(live, live.size() * MAX_SPARED_PERCENT / 100);
        List<String> able =
                live.stream().filter(replica -> !spared.contains(replica)).toList();
        List<String> fit = able.stream().filter(serving::contains).toList();
        boolean tooFew = fit.isEmpty() || (live.size() - 1) * Sources.STRIPES > fit.size() * MOST_CHILDREN;
        allForward = tooFew || (allForward && able.size() - fit.size() > Math.max(1, live.size() / 10));
        return allForward ? able : fit;
    }

    /**
     * A replica from the bottom fills each gap, which moves one or two and not all that follow. It is not simply the last,
     * since that is often one that has just come back from the bench, and the gap may be at a root.
     */
    private void fillSlots(List<String> forwarders) {
        Set<String> wanted = new HashSet<>(forwarders);
        for (int slot = slots.size() - 1; slot >= 0; slot--) {
            if (!wanted.remove(slots.get(slot))) {
                int filler = slots.size() - 1;
                while (filler > slot && benchings.includes(slots.get(filler))) {
                    filler--;
                }
                Collections.swap(slots, slot, filler);
                Collections.swap(slots, filler, slots.size() - 1);
                slots.removeLast();
            }
        }
        forwarders.stream().filter(wanted::contains).forEach(slots::add);
    }

    /** The stripe's forwarders form a heap, whose root has no entry. A leaf stays with its parent while that has room. */
    private void grow(int stripe, Set<String> replicas) {
        List<String> inner = IntStream.iterate(
                        stripe % slots.size(), slot -> slot < slots.size(), slot -> slot + Sources.STRIPES)
                .mapToObj(slots::get)
                .toList();
        Map<String, String> parents = parentsByStripe.get(stripe);
        Map<String, String> before = new HashMap<>(parents);
        parents.clear();
        Map<String, Integer> children = new LinkedHashMap<>();
        inner.forEach(forwarder -> children.put(forwarder, 0));
        for (int place = 1; place < inner.size(); place++) {
            adopt(inner.get((place - 1) / FAN_OUT), inner.get(place), parents, children);
        }
        int room = Math.max(FAN_OUT, Math.ceilDiv(replicas.size() - 1, inner.size()));
        List<String> orphans = new ArrayList<>();
        for (String leaf : replicas.stream()
                .filter(replica -> !children.containsKey(replica))
                .toList()) {
            String parent = before.get(leaf);
            if (parent != null && children.getOrDefault(parent, room) < room) {
                adopt(parent, leaf, parents, children);
            } else {
                orphans.add(leaf);
            }
        }
        for (String leaf : orphans) {
            adopt(
                    Collections.min(children.entrySet(), Comparator.comparingInt(Map.Entry::getValue))
                            .getKey(),
                    leaf,
                    parents,
                    children);
        }
    }

    private static void adopt(String parent, String child, Map<String, String> parents, Map<String, Integer> children) {
        parents.put(child, parent);
        children.merge(parent, 1, Integer::sum);
    }
}
