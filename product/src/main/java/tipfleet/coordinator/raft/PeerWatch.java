package tipfleet.coordinator.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import tipfleet.coordinator.raft.MemberStatus.Role;

/** What the peers last said of themselves. Safe for any thread. */
final class PeerWatch {
    static final long HELLO_NANOS = MILLISECONDS.toNanos(200);
    private static final long FRESH_NANOS = 3 * HELLO_NANOS;

    private record Heard(MemberStatus status, long atNanos) {}

    private final Map<String, Heard> peers = new TreeMap<>();
    private long movedAtNanos = Long.MIN_VALUE;

    synchronized void heard(String peer, MemberStatus status, long nowNanos) {
        peers.put(peer, new Heard(status, nowNanos));
    }

    /** The slowest sync that any linked peer last reported, however long ago. */
    synchronized long slowestSyncNanos() {
        return peers.values().stream()
                .mapToLong(heard -> heard.status().slowestSyncNanos())
                .max()
                .orElse(0);
    }

    synchronized void seatMoved(long nowNanos) {
        movedAtNanos = nowNanos;
    }

    /** What was heard before may have come from a host that is replaced. */
    synchronized long heardSinceLastMove() {
        return peers.values().stream()
                .filter(heard -> heard.atNanos() > movedAtNanos)
                .count();
    }

    synchronized void lost(String peer) {
        peers.remove(peer);
    }

    synchronized NavigableMap<String, MemberStatus> recent(long nowNanos) {
        NavigableMap<String, MemberStatus> recent = new TreeMap<>();
        peers.forEach((peer, heard) -> {
            if (nowNanos - heard.atNanos() < freshNanos(heard.status())) {
                recent.put(peer, heard.status());
            }
        });
        return recent;
    }

    List<String> followersWithoutLeader(long nowNanos) {
        return recent(nowNanos).entrySet().stream()
                .filter(peer -> peer.getValue().role() == Role.FOLLOWER
                        && !peer.getValue().hasLeader())
                .map(Map.Entry::getKey)
                .toList();
    }

    private static long freshNanos(MemberStatus status) {
        return status.hasLeader() ? FRESH_NANOS : SlowDisks.stretch(FRESH_NANOS, status.slowestSyncNanos());
    }

    /** The suitable follower with the quickest disk, among those that have entries of this term. */
    Optional<String> heir(
            Generation generation, int term, Predicate<MemberStatus> suitable, List<String> excluded, long nowNanos) {
        return recent(nowNanos).entrySet().stream()
                .filter(peer -> peer.getValue().role() == Role.FOLLOWER
                        && generation.equals(peer.getValue().generation())
                        && peer.getValue().end().term() == term
                        && !excluded.contains(peer.getKey())
                        && suitable.test(peer.getValue()))
                .min(Comparator.comparingLong(peer -> peer.getValue().slowestSyncNanos()))
                .map(Map.Entry::getKey);
    }
}
