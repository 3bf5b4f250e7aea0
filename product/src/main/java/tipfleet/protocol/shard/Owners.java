package tipfleet.protocol.shard;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Names the replicas that keep each shard, by rendezvous hashing. It depends only on the set of ids, and a replica that
 * comes or goes moves no shards but its own. Nodes that disagree about the set only waste some work.
 *
 * <p>In a fleet of up to 141, a shard's owners are the two replicas that score highest for it. A larger fleet is divided
 * into <i>cells</i> of 35 to 70 by a hash of the ids, and the highest of each cell is an owner. So each cell has one whole
 * copy of history, and a gateway need talk to only one or two. Cells split in halves as the fleet grows, which keeps
 * every owner.
 */
public final class Owners {
    /** In a smaller fleet, every replica owns every shard. */
    public static final int SMALLEST_SHARING_FLEET = 8;

    public static final Owners NONE = new Owners(List.of());

    private static final int FEWEST_COPIES = 2;
    private static final double REPLICAS_PER_CELL = 50;
    /** Without a cap, one of 400 replicas would be the first owner of 2.7 times the mean. */
    private static final double FIRST_OWNER_CAP = 1.15;

    private final List<String> replicas;
    private final long[] seeds;
    private final int cells;
    private final List<List<String>> byShard = new ArrayList<>();

    private Owners(List<String> replicas) {
        this.replicas = replicas;
        seeds = replicas.stream().mapToLong(Shards::seed).toArray();
        long halvings = Math.round(Math.log(Math.max(1, seeds.length / REPLICAS_PER_CELL)) / Math.log(2));
        cells = 1 << halvings <= FEWEST_COPIES ? 1 : 1 << halvings;
        int[] firsts = new int[seeds.length];
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            List<Integer> chosen = choose(shard);
            putFirstOwnerFirst(chosen, firsts);
            byShard.add(chosen.stream().map(replicas::get).toList());
        }
    }

    /** Takes some milliseconds for a large fleet, so keep it off event loops. */
    public static Owners of(Collection<String> replicas) {
        return new Owners(replicas.stream().distinct().sorted().toList());
    }

    /** Of these replicas, the one to stand in for a shard's owners. There must be one. */
    public static String bestOf(int shard, Collection<String> replicas) {
        return Collections.max(replicas, Comparator.comparingLong(id -> score(Shards.seed(id), shard)));
    }

    /** The ids, sorted. */
    public List<String> replicas() {
        return replicas;
    }

    /** Whether each replica keeps only a share of the shards. If not, routing by key gains nothing. */
    public boolean isShared() {
        return replicas.size() >= SMALLEST_SHARING_FLEET;
    }

    /** 1, or a power of two from 4 up. */
    public int cells() {
        return cells;
    }

    /** A replica's cell, counted from 0. It changes only with the number of cells. */
    public int cellOf(String replica) {
        return cellOf(Shards.seed(replica));
    }

    /** A shard's owners, the first owner first. */
    public List<String> of(int shard) {
        return byShard.get(shard);
    }

    private int cellOf(long seed) {
        return (int) Math.unsignedMultiplyHigh(seed, cells);
    }

    /** The owners' places in the list of replicas, the highest score first. */
    private List<Integer> choose(int shard) {
        List<Integer> chosen = new ArrayList<>();
        if (!isShared()) {
            IntStream.range(0, seeds.length).forEach(chosen::add);
        } else if (cells > 1) {
            addBestOfEachCell(shard, chosen);
        } else {
            IntStream.range(0, FEWEST_COPIES).forEach(_ -> addBestOfEachCell(shard, chosen));
        }
        chosen.sort(Comparator.comparingLong((Integer place) -> score(seeds[place], shard))
                .reversed());
        return chosen;
    }

    private void addBestOfEachCell(int shard, List<Integer> chosen) {
        Integer[] best = new Integer[cells];
        long[] bestScores = new long[cells];
        for (int place = 0; place < seeds.length; place++) {
            int cell = cellOf(seeds[place]);
            long score = score(seeds[place], shard);
            if ((best[cell] == null || score > bestScores[cell]) && !chosen.contains(place)) {
                best[cell] = place;
                bestScores[cell] = score;
            }
        }
        for (Integer place : best) {
            if (place != null) {
                chosen.add(place);
            }
        }
    }

    /** The cap decides only the order of a shard's owners, so its knock-on changes move no data while all copies fit. */
    private void putFirstOwnerFirst(List<Integer> chosen, int[] firsts) {
        int cap = (int) Math.ceil(FIRST_OWNER_CAP * Shards.COUNT / Math.max(1, firsts.length));
        chosen.stream()
                .min(Comparator.comparingInt(place -> Math.max(cap, firsts[place] + 1)))
                .ifPresent(first -> {
                    chosen.removeIf(first::equals);
                    chosen.addFirst(first);
                    firsts[first]++;
                });
    }

    private static long score(long seed, int shard) {
        return Shards.mix(seed, shard);
    }
}
