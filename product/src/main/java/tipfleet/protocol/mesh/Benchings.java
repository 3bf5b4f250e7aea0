package tipfleet.protocol.mesh;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * How often each replica has stopped serving while it was live. A count outlasts the replica's absence, since a slow host is still slow when its
 * zone returns. One thread at a time may use it.
 */
final class Benchings {
    private final Map<String, Integer> counts = new TreeMap<>();
    private Set<String> servingBefore = Set.of();

    /** The counts are halved whenever they pass the fleet's size, so old ones fade. */
    void observe(Set<String> live, Set<String> serving) {
        List<String> benched = servingBefore.stream()
                .filter(replica -> live.contains(replica) && !serving.contains(replica))
                .toList();
        servingBefore = Set.copyOf(serving);
        benched.forEach(replica -> counts.merge(replica, 1, Integer::sum));
        if (!benched.isEmpty()
                && counts.values().stream().mapToInt(Integer::intValue).sum() > live.size()) {
            counts.replaceAll((_, count) -> count / 2);
            counts.values().removeIf(count -> count == 0);
        }
    }

    boolean includes(String replica) {
        return counts.containsKey(replica);
    }

    /** Up to so many of those replicas that were benched again and again, the most often first. */
    Set<String> slowest(Set<String> among, int limit) {
        return counts.entrySet().stream()
                .filter(replica -> replica.getValue() > 1 && among.contains(replica.getKey()))
                .sorted(Map.Entry.<String, Integer>comparingByValue().reversed())
                .limit(limit)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }
}
