package tipfleet.protocol.shard;

import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Keeps the {@link Owners} of a fleet whose replicas come and go. One that leaves stays an owner for {@link #GRACE}, so a
 * pause or a restart moves no data. Whoever picks an owner skips those that are not live. One thread owns a tracker.
 */
public final class OwnerTracker {
    public static final Duration GRACE = Duration.ofSeconds(60);

    private final Map<String, Long> lastSeenNanos = new TreeMap<>();
    private Set<String> live = Set.of();
    private Owners owners = Owners.NONE;

    /** Call it at each change of the roster, and every second or so. The result is the same object until it changes. */
    public Owners update(Collection<String> liveReplicas, long nowNanos) {
        live.forEach(id -> lastSeenNanos.put(id, nowNanos));
        live = new HashSet<>(liveReplicas);
        live.forEach(id -> lastSeenNanos.put(id, nowNanos));
        lastSeenNanos.values().removeIf(seen -> nowNanos - seen > GRACE.toNanos());
        if (!owners.replicas().equals(List.copyOf(lastSeenNanos.keySet()))) {
            owners = Owners.of(lastSeenNanos.keySet());
        }
        return owners;
    }
}
