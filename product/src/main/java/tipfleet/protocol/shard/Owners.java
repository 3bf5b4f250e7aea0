package tipfleet.protocol.shard;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Ranks the replicas that keep each shard, by rendezvous hashing with a cap on load. It depends only on the set of ids.
 *
 * <p>Each rank is dealt in a round of its own: a shard takes the replica that scores highest for it, among those that it
 * has not taken yet and that are under the round's cap. So when a first owner leaves, the second, which has the data,
 * usually moves up. Nodes that disagree about the set only waste some work.
 */
public final class Owners {
    public static final Owners NONE = new Owners(List.of());

    /** In a smaller fleet, every replica owns every shard. */
    public static final int SMALLEST_SHARING_FLEET = 8;

    private static final int FEWEST_COPIES = 2;
    private static final int REPLICAS_PER_COPY = 50;

    /** Without a cap, the fullest of 400 replicas would have 2.7 times the mean. A tighter one moves more shards. */
    private static final double LOAD_CAP = 1.15;

    private final List<String> replicas;
    private final List<List<String>> byShard = new ArrayList<>();

    private Owners(List<String> replicas) {
        this.replicas = replicas;
        int size = replicas.size();
        int copies = isShared() ? Math.max(FEWEST_COPIES, size / REPLICAS_PER_COPY) : size;
        long[] seeds = replicas.stream().mapToLong(Shards::seed).toArray();
        int[][] loads = new int[copies][size];
        int cap = (int) Math.ceil(LOAD_CAP * Shards.COUNT / Math.max(1, size));
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            byShard.add(rank(shard, seeds, loads, cap));
        }
    }

    /** Takes about 1 ms for 40 replicas and 50 ms for 1,000, so keep it off event loops. */
    public static Owners of(Collection<String> replicas) {
        return new Owners(replicas.stream().distinct().sorted().toList());
    }

    /** The ids, sorted. */
    public List<String> replicas() {
        return replicas;
    }

    /** Whether each replica keeps only a share of the shards. If not, routing by key gains nothing. */
    public boolean isShared() {
        return replicas.size() >= SMALLEST_SHARING_FLEET;
    }

    /** A shard's owners, the first owner first. */
    public List<String> of(int shard) {
        return byShard.get(shard);
    }

    private List<String> rank(int shard, long[] seeds, int[][] loads, int cap) {
        long[] scores = new long[seeds.length];
        for (int i = 0; i < scores.length; i++) {
            scores[i] = Shards.mix(seeds[i], shard) >>> 2;
        }
        List<String> owners = new ArrayList<>();
        for (int[] load : loads) {
            int best = best(scores, load, cap);
            load[best]++;
            scores[best] = Long.MIN_VALUE;
            owners.add(replicas.get(best));
        }
        return List.copyOf(owners);
    }

    /** A replica at the cap comes after all that are under it, but before those that were taken. */
    private static int best(long[] scores, int[] load, int cap) {
        int best = 0;
        long bestScore = Long.MIN_VALUE;
        for (int i = 0; i < scores.length; i++) {
            long score = scores[i] >= 0 && load[i] >= cap ? scores[i] - (1L << 62) : scores[i];
            if (score > bestScore) {
                best = i;
                bestScore = score;
            }
        }
        return best;
    }
}
