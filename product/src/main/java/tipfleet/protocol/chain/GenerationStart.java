package tipfleet.protocol.chain;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Terms;

/**
 * Where one generation took a chain over from another. What the earlier one settled after that is lost, and the later may have
 * settled other blocks, or other content under the same hashes, in its place.
 *
 * <pre>
 *   generation 1   0 - 1 - 2 - 3 - 4 - 5
 *                               \
 *   generation 7                 4'- 5'- 6'       parent 1, generation 7, settledCount 4
 * </pre>
 *
 * @param restore the id of the last restore that the generation descends from, or 0
 * @param epoch that of the last tip that it took over
 * @param rewound given if it began with a rewind. Then {@code settledCount} is how many entries that kept
 */
public record GenerationStart(
        int parent,
        int generation,
        long settledCount,
        long restore,
        long epoch,
        @Nullable Rewound rewound) {
    /** Below {@link FeatureLevel#TWO} a chain remembers this many. Of the older half it forgets restores and rewinds last, since a backup of what they ended may turn up at any time. */
    static final int MOST_REMEMBERED = 64;

    /** From that level on it remembers this many, in about 80 KB, and then {@linkplain #joinedWith joins} two of the older half. */
    static final int MOST_KEPT = 1_024;

    public GenerationStart(int parent, int generation, long settledCount, long restore, long epoch) {
        this(parent, generation, settledCount, restore, epoch, null);
    }

    /** The lineage of a chain, once that generation has taken it over. */
    static List<GenerationStart> after(Chain seed, int generation, long keptEntries, @Nullable Rewound rewound) {
        List<GenerationStart> lineage = new ArrayList<>(seed.lineage());
        if (lineage.size() == MOST_KEPT) {
            int first = cheapestToJoin(lineage);
            GenerationStart second = lineage.remove(first + 1);
            lineage.set(first, lineage.get(first).joinedWith(second));
        } else if (seed.level() < FeatureLevel.TWO && isOutgrown(seed)) {
            lineage.remove(IntStream.range(0, MOST_REMEMBERED / 2)
                    .filter(i -> lineage.get(i).rewound == null)
                    .filter(i -> lineage.get(i).restore == (i == 0 ? 0 : lineage.get(i - 1).restore))
                    .findFirst()
                    .orElse(0));
        }
        long restore = seed.restores().isEmpty() ? 0 : seed.restores().getLast();
        lineage.add(new GenerationStart(
                Terms.generation(seed.version()), generation, keptEntries, restore, seed.epoch(), rewound));
        return lineage;
    }

    /** No stamp names a generation that settled nothing, so to leave one out costs nothing. */
    private static int cheapestToJoin(List<GenerationStart> lineage) {
        List<Integer> plain = IntStream.range(0, MOST_KEPT / 2 - 1)
                .filter(i -> lineage.get(i).rewound == null && lineage.get(i + 1).rewound == null)
                .boxed()
                .toList();
        return plain.stream()
                .filter(i -> lineage.get(i).generation == lineage.get(i + 1).parent
                        && lineage.get(i).settledCount == lineage.get(i + 1).settledCount)
                .findFirst()
                .orElse(plain.isEmpty() ? 0 : plain.getFirst());
    }

    /** As if the generation between the two had been lost. So whatever either start shows to be of another history stays so. */
    private GenerationStart joinedWith(GenerationStart next) {
        return new GenerationStart(
                parent, next.generation, Math.min(settledCount, next.settledCount), next.restore, epoch);
    }

    /**
     * How many settled entries two chains must have in common, as far as both go. It is unknown if no generation is named by both:
     * release 0.5.0 kept no lineage. If one of them has outgrown its memory, they count as having nothing in common.
     */
    public static OptionalLong sharedEntries(Chain one, Chain other) {
        if (one.version() == 0 || other.version() == 0) {
            return OptionalLong.empty();
        }
        Map<Integer, Long> others = inherited(other);
        for (Map.Entry<Integer, Long> own : inherited(one).entrySet()) {
            Long theirs = others.get(own.getKey());
            if (theirs != null) {
                return OptionalLong.of(Math.min(own.getValue(), theirs));
            }
        }
        return isOutgrown(one) || isOutgrown(other) ? OptionalLong.of(0) : OptionalLong.empty();
    }

    /** How many of one chain's first {@code count} settled entries the other has too, as far as their lineages can tell. */
    public static long sharedAmongFirst(long count, Chain one, Chain other) {
        return Math.min(
                Math.min(count, one.settledCount()), sharedEntries(one, other).orElse(Long.MAX_VALUE));
    }

    /** Whether {@link #lastGenerations} may lack some, because the chain has had so many. */
    public static boolean isOutgrown(Chain chain) {
        return chain.lineage().size() >= MOST_REMEMBERED
                && (chain.level() < FeatureLevel.TWO || lastGenerations(chain).getFirst() != 0);
    }

    /** The generations that the chain has run in, oldest first, as far back as it has forgotten none between them. */
    public static List<Integer> lastGenerations(Chain chain) {
        List<Integer> newestFirst = new ArrayList<>(List.of(Terms.generation(chain.version())));
        int size = chain.lineage().size();
        for (GenerationStart start : chain.lineage().reversed().subList(0, size == MOST_KEPT ? size / 2 : size)) {
            if (start.generation() == newestFirst.getLast()) {
                newestFirst.add(start.parent());
            }
        }
        return newestFirst.reversed();
    }

    /** How much of each generation's log the chain has, newest generation first. */
    private static Map<Integer, Long> inherited(Chain chain) {
        Map<Integer, Long> counts = new LinkedHashMap<>();
        long count = Long.MAX_VALUE;
        counts.put(Terms.generation(chain.version()), count);
        for (GenerationStart start : chain.lineage().reversed()) {
            count = Math.min(count, start.settledCount());
            counts.put(start.parent(), count);
        }
        return counts;
    }
}
