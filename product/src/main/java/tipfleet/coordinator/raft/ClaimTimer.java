package tipfleet.coordinator.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tipfleet.coordinator.raft.MemberStatus.Role;

/**
 * Decides when a waiting member becomes a founder. Any moment would be safe. But a founding stops all reads for over two
 * seconds, and two at once spoil each other, so it is put off while a rejoin may still work or another member may found.
 */
final class ClaimTimer {
    /** Peers that have not been heard may only be slow to link. */
    private static final long ABSENT_PEER_NANOS = SECONDS.toNanos(1);

    /** Peers that are a majority by themselves are probably in an election. */
    private static final long ELECTION_NANOS = SECONDS.toNanos(3);

    /** Members take turns by name, and those that are known to reach the archive go first. Three hellos show the next in turn that the last has begun. */
    private static final long TURN_NANOS = MILLISECONDS.toNanos(600);

    private final Group group;
    private long unhinderedSinceNanos;

    ClaimTimer(Group group, long nowNanos) {
        this.group = group;
        this.unhinderedSinceNanos = nowNanos;
    }

    void holdOffUntil(long nanos) {
        unhinderedSinceNanos = Math.max(unhinderedSinceNanos, nanos);
    }

    /** @param maySeed this member has a log, or an operator has asked for a restore */
    boolean isDue(
            Map<String, MemberStatus> peers, boolean maySeed, boolean reachesArchive, long syncNanos, long nowNanos) {
        if (obstacle(peers, maySeed).isPresent()) {
            holdOffUntil(nowNanos);
            return false;
        }
        long running =
                peers.values().stream().filter(peer -> peer.role().votes()).count();
        long forTurns = peers.entrySet().stream()
                .filter(peer -> !peer.getValue().role().votes())
                .filter(peer -> peer.getValue().reachesArchive() == reachesArchive
                        ? peer.getKey().compareTo(group.self()) < 0
                        : !reachesArchive)
                // One that reaches no majority founds nothing, so its disk is not waited for.
                .mapToLong(peer -> SlowDisks.stretch(
                        TURN_NANOS, 1 + peer.getValue().linkedPeers() < group.majority() ? 0 : syncNanos))
                .sum();
        long forPeers = running >= group.majority()
                ? SlowDisks.stretch(ELECTION_NANOS, syncNanos)
                : peers.size() < group.peers().size() ? ABSENT_PEER_NANOS : 0;
        return nowNanos - unhinderedSinceNanos >= forPeers + forTurns;
    }

    /** Why this member cannot found a generation now, in words for the operator. */
    Optional<String> obstacle(Map<String, MemberStatus> peers, boolean maySeed) {
        Collection<MemberStatus> heard = peers.values();
        List<String> absent = group.peers().stream()
                .filter(seat -> !peers.containsKey(seat) || peers.get(seat).diskTrouble() != null)
                .toList();
        String names = String.join(", ", absent);
        if (group.seats().size() - absent.size() < group.majority()) {
            return Optional.of("most coordinator nodes must run and reach each other, and it cannot count on " + names);
        } else if (heard.stream().anyMatch(MemberStatus::hasLeader)) {
            return Optional.of("it is asking the others for the leader's log"
                    + (absent.isEmpty() ? "" : ", and cannot count on " + names));
        } else if (heard.stream().anyMatch(peer -> peer.role() == Role.FOUNDING)) {
            return Optional.of("another node is founding a new generation");
        } else if (!maySeed && heard.stream().allMatch(peer -> peer.role() == Role.BLANK)) {
            return Optional.of("no node that it hears has a log. If the coordinator's disks are lost, run `tipfleet"
                    + " restore`. A new fleet needs `tipfleet coordinator --create` on each node first");
        }
        return Optional.empty();
    }
}
