package tipfleet.protocol.poll;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.roster.Roster;
import tipfleet.protocol.roster.RosterEntry;
import tipfleet.protocol.shard.Shards;

/**
 * Chooses the replica that merges one front's polls. Fronts that disagree, or choose badly, lose only time.
 *
 * @param kind tells gateways from replicas, so that they burden different mergers
 * @param front a replica's id, or any name of a gateway
 * @param zone null if the operator has given none
 */
public record Mergers(String kind, String front, @Nullable String zone) {
    /** The nodes answer this many busy fronts about as soon as a second hop would, and spare the mergers' one core. */
    public static final int MOST_UNMERGED = 64;

    /** How many mergers that many fronts need. With the square root, a node and a merger answer equally many. */
    public static int neededBy(int fronts) {
        return fronts <= MOST_UNMERGED ? 0 : (int) Math.ceil(Math.sqrt(fronts));
    }

    /** One of its zone's share of that many mergers. Null if there is none, or the front is one itself. */
    public @Nullable RosterEntry choose(Roster roster, int count) {
        List<RosterEntry> near = roster.replicas().stream()
                .filter(entry -> count > 0 && entry.state() != ReplicaState.CATCHING_UP)
                .filter(entry -> zone == null || zone.equals(entry.site().zone()))
                .sorted(drawnFor(kind))
                .toList();
        if (near.isEmpty()) {
            return null;
        }
        List<RosterEntry> mergers = near.stream()
                .limit(Math.ceilDiv(count * near.size(), roster.replicas().size()))
                .sorted(drawnFor(front))
                .toList();
        return mergers.stream().anyMatch(entry -> entry.id().equals(front)) ? null : mergers.getFirst();
    }

    /** Rendezvous hashing: a replica that comes or goes moves only the fronts that it gets or had. */
    private static Comparator<RosterEntry> drawnFor(String key) {
        long seed = Shards.seed(key);
        return Comparator.comparingLong(entry -> Shards.mix(seed, entry.id().hashCode()));
    }
}
