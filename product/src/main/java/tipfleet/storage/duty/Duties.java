package tipfleet.storage.duty;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import tipfleet.protocol.shard.HistoryHosts;
import tipfleet.protocol.shard.Owners;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.index.DiskRank;
import tipfleet.storage.index.Index;
import tipfleet.storage.run.Part;

/**
 * What the roster means for one replica: which parts it keeps, and when it is its turn to do a job that any could do.
 *
 * <p>The replica whose turn is 0 does a job at once. The one with turn n looks whether the job is done after n times some
 * patience, and does it if not. Jobs may be done twice, so replicas need not agree on the roster.
 */
public final class Duties {
    /** Before the first roster, nothing is cut, merged or downloaded. */
    public static final Duties UNKNOWN = new Duties("", Owners.NONE, List.of());

    public static final int NEVER = Integer.MAX_VALUE;
    private static final int FEWEST_ASKED = 2;

    private final String self;
    private final Owners owners;

    private final int[] ranks = new int[Shards.COUNT];
    private final int[] turns = new int[Shards.COUNT];
    private final int[] hostRanks = new int[Shards.SLOTS];
    private final Set<String> isActive;
    private final List<String> active;
    private final int place;

    /** For each place in the sorted list of replicas, how many active ones come before it. */
    private final int[] activeBefore;

    /** The duties while no owner is away. */
    public Duties(String self, Owners owners, List<String> active) {
        this(self, owners, Set.copyOf(owners.replicas()), active);
    }

    /**
     * Only the {@code active} replicas, which keep up with the tip, are waited for. One of them stands in for a shard's
     * owners while none of those is {@code live}. Benching moves no shard, since that would add work to a fleet that is late.
     */
    public Duties(String self, Owners owners, Set<String> live, List<String> active) {
        this.self = self;
        this.owners = owners;

        isActive = Set.copyOf(active);
        this.active = active;
        List<String> ring = owners.replicas();
        place = isActive.contains(self) ? ring.indexOf(self) : -1;
        activeBefore = new int[ring.size() + 1];
        for (int i = 0; i < ring.size(); i++) {
            activeBefore[i + 1] = activeBefore[i] + (isActive.contains(ring.get(i)) ? 1 : 0);
        }
        Arrays.setAll(
                hostRanks,
                slot -> owners.hosts().of(slot).contains(self)
                        ? owners.hosts().of(slot).indexOf(self)
                        : NEVER);
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            List<String> ranked = owners.of(shard);
            if (place >= 0 && ranked.stream().noneMatch(live::contains)) {
                ranked = List.of(Owners.bestOf(shard, active));
            }
            int rank = ranked.indexOf(self);
            ranks[shard] = rank < 0 ? NEVER : rank;
            turns[shard] = rank < 0
                    ? NEVER
                    : (int) (place < 0 ? ranked.stream() : ranked.stream().limit(rank))
                            .filter(isActive::contains)
                            .count();
        }
    }

    public boolean areKnown() {
        return owners.replicas().contains(self);
    }

    /** Whether this replica keeps up with the tip. */
    public boolean isActive() {
        return place >= 0;
    }

    /** Whether at least half of the fleet keeps up with the tip, besides this replica. */
    public boolean othersServe() {
        return 2 * (activeBefore[fleetSize()] - (isActive() ? 1 : 0)) >= fleetSize();
    }

    /** Whether the other duties keep the same parts. Most changes of the roster move only turns. */
    public boolean keepsSameAs(Duties other) {
        return isShared() == other.isShared()
                && Arrays.equals(ranks, other.ranks)
                && Arrays.equals(hostRanks, other.hostRanks);
    }

    public boolean isShared() {
        return owners.isShared();
    }

    public int fleetSize() {
        return owners.replicas().size();
    }

    /**
     * This replica's turn at the job with that number, which picks a place in the ring of all replicas. Turns are counted from there
     * among the active ones, so benching a replica moves only its own jobs.
     */
    public int turn(long job) {
        int active = activeBefore[fleetSize()];
        return place < 0
                ? active
                : Math.floorMod(activeBefore[place] - activeBefore[Math.floorMod(job, fleetSize())], active);
    }

    /** Its turn at uploading a part, or {@link #NEVER}. */
    public int turn(Part part) {
        Index kind = part.run().kind();
        return isShared() && kind.isSharded()
                ? turns[kind.shard(Shards.slot(part.firstPoint()))]
                : turn(part.run().mark() + part.index());
    }

    /** Its best rank among the owners of a part's slots, or {@link #NEVER}. */
    public int rank(Part part) {
        return bestRank(part, slot -> ranks[part.run().kind().shard(slot)]);
    }

    public boolean isHost() {
        return owners.hosts().includes(self);
    }

    /** Its best rank among the {@link HistoryHosts} of a part's slots, or {@link #NEVER}. */
    public int hostRank(Part part) {
        return isHost() ? bestRank(part, slot -> hostRanks[slot]) : NEVER;
    }

    /** Its rank among the hosts of a block's file, or {@link #NEVER}. To a replica that is no host, all are alike. */
    public int rankOfBlock(long height) {
        return isHost() ? hostRanks[HistoryHosts.slotOfBlock(height)] : 0;
    }

    /** The other hosts of a slot. */
    public List<String> hosts(int slot) {
        List<String> hosts = owners.hosts().of(slot);
        return hosts.isEmpty()
                ? hosts
                : hosts.stream().filter(id -> !id.equals(self)).toList();
    }

    private static int bestRank(Part part, IntUnaryOperator rankOfSlot) {
        int best = NEVER;
        for (int slot = Shards.slot(part.firstPoint()); slot <= Shards.slot(part.lastPoint()) && best > 0; slot++) {
            best = Math.min(best, rankOfSlot.applyAsInt(slot));
        }
        return best;
    }

    /** Whether no other replica keeps a key's entries longer than this one. */
    public boolean keepsLongest(Index kind, long point) {
        int slot = Shards.slot(point);
        return hosts(slot).isEmpty() && (!hasOwners(kind) || !isShared() || ranks[kind.shard(slot)] == 0);
    }

    /**
     * The other replicas that are likely to have a key's entries, best first. Where few owners are active, the list ends with
     * the replica that is next in line. It stands in for dead owners, and still has the data if a new owner displaced it.
     */
    public List<String> holders(Index kind, long point) {
        List<String> hosts = isHosted(kind) ? hosts(Shards.slot(point)) : List.of();
        if (kind.rank() == DiskRank.SPARE) {
            return hosts;
        }
        // Everyone keeps the recent headers. Always asking the same few for them saves links.
        int shard = kind.shard(Shards.slot(hasOwners(kind) ? point : Shards.seed(self)));
        List<String> holders = new ArrayList<>();
        int firstActive = 0;
        for (String id : owners.of(shard)) {
            if (!id.equals(self)) {
                // One that is benched or catching up is slow, but still cheaper than the archive.
                holders.add(!isActive.contains(id) ? holders.size() : isNearest(kind, id) ? 0 : firstActive, id);
                firstActive += isActive.contains(id) ? 1 : 0;
            }
        }
        if (firstActive < FEWEST_ASKED) {
            List<String> others =
                    active.stream().filter(id -> !owners.of(shard).contains(id)).toList();
            String next = others.isEmpty() ? self : Owners.bestOf(shard, others);
            if (!next.equals(self)) {
                holders.add(next);
            }
        }
        // Hosts are few, and get new runs late, so a better owner comes first.
        holders.addAll(ranks[shard] == 0 ? 0 : Math.min(1, firstActive), hosts);
        return hosts.isEmpty() ? holders : holders.stream().distinct().toList();
    }

    /** Whether hosts keep the runs of that kind. */
    public static boolean isHosted(Index kind) {
        return kind.rank() != DiskRank.HEADERS;
    }

    /** The balances are cut as if they had no shards, but a disk that cannot hold them all keeps those of its accounts. */
    private static boolean hasOwners(Index kind) {
        return kind.isSharded() || kind.rank() == DiskRank.EVERYONE;
    }

    /** Every owner keeps its balances and old headers, so the one in this cell is asked first. */
    private boolean isNearest(Index kind, String owner) {
        return (kind.rank() == DiskRank.EVERYONE || kind.source().rank() == DiskRank.HEADERS)
                && owners.cells() > 1
                && owners.cellOf(owner) == owners.cellOf(self);
    }
}
