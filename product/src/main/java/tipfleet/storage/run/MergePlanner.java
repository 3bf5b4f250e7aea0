package tipfleet.storage.run;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.storage.index.Index;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.index.MergeRule;

/**
 * Decides which runs to merge next. Its plans depend only on what is sealed, so every replica makes the same.
 *
 * <p>Runs of one level merge into one of the next. A run of the last level but one is a <i>period</i>. A <i>fold</i> merges an index's
 * base with the periods that wait above it. It replaces the old base, but not the periods, which then merge into the last level
 * without the transactions that the base has taken over. Counts have their own rule, in {@link TotalsMerges}.
 *
 * @param shared whether the fleet shares out its history
 * @param byContent as for {@link RunPolicy#cut}
 * @param featureLevel replicas of one level must plan the same runs. From {@link FeatureLevel#ONE} there are bases and their formats
 */
public record MergePlanner(RunPolicy policy, boolean shared, boolean byContent, int featureLevel, Sampler sampler) {
    public static final int PERIOD_LEVEL = RunPolicy.HIGHEST_LEVEL - 1;
    public static final int BASE_LEVEL = RunPolicy.HIGHEST_LEVEL + 1;

    /** From here on, runs of hashes keep no transactions. Whole, they would be over half of all that small disks must hold. */
    public static final int HASHED_LEVEL = PERIOD_LEVEL - 1;

    /** Pointers take about this share of a run that keeps transactions whole. */
    private static final int WHOLE_BYTES_PER_POINTER_BYTE = 8;

    /**
     * A search of a base of lists takes a second read until its gateway has the part's directory, and each fold renames every part. With 300
     * searches a second, a gateway has nine in ten of so many after two minutes.
     */
    private static final int WARM_SOON_PART_BITS = 14;

    /** The directories of more parts of the usual size outgrow a gateway's cache. They are then read again and again, so they must stay short. */
    private static final int CACHED_PART_BITS = 16;

    /** Looks into sealed runs, since a catalog does not say how many keys they have. */
    @FunctionalInterface
    public interface Sampler {
        /** The {@link RunFormat#HASHED} format for the entries of a filtered run. Null if that cannot be read now. */
        @Nullable
        RunFormat hashFormat(SortedRun run);
    }

    /** The merges that are due, the most urgent first: at most one for each kind and level, of the oldest runs there. */
    public List<SizedRun> merges(Catalog catalog) {
        List<SizedRun> merges = new ArrayList<>();
        for (int level = 0; level < PERIOD_LEVEL; level++) {
            for (Index kind : policy.indexes().known()) {
                plan(kind, inputs(mergeable(catalog, kind, level), kind, level), level + 1)
                        .ifPresent(merges::add);
            }
        }
        for (TotalsMerges.Group group : new TotalsMerges(policy, catalog).due()) {
            plan(Indexes.TOTALS, group.runs(), group.level()).ifPresent(merges::add);
        }
        // A fold of hashes takes hours, and frees next to no room.
        for (Index kind : policy.indexes().known().stream()
                .sorted(Comparator.comparing(Index::isHashed))
                .toList()) {
            Index base = kind.base();
            if (folds() && base != null) {
                plan(base, foldInputs(catalog, kind, base), BASE_LEVEL).ifPresent(merges::add);
            }
        }
        for (Index kind : policy.indexes().known()) {
            List<SizedRun> ready = mergeable(catalog, kind, PERIOD_LEVEL).stream()
                    .filter(each -> !folds() || catalog.isFolded(each.run()))
                    .toList();
            plan(kind, inputs(ready, kind, PERIOD_LEVEL), RunPolicy.HIGHEST_LEVEL)
                    .ifPresent(merges::add);
            plan(kind, ready.stream().filter(this::isOutdated).limit(1).toList(), RunPolicy.HIGHEST_LEVEL)
                    .ifPresent(merges::add);
        }
        return merges;
    }

    /**
     * A reduced entry cannot be split again. A tip from before an import must not see it, so no merge crosses a {@linkplain Catalog#seams seam}. And
     * a run that a rewind cannot truncate must be cut again from its blocks, so it stays short until no ordinary fork can reach it.
     */
    private List<SizedRun> mergeable(Catalog catalog, Index kind, int level) {
        long highest = catalog.topHeight() - (level == 0 || kind.canTruncate() ? 0 : policy.forkHeights());
        return kind.mergeRule() == MergeRule.REDUCED
                ? catalog.runs(kind).stream()
                        .filter(each ->
                                (kind.equals(Indexes.TOTALS) || each.run().first() >= catalog.firstHeight())
                                        && each.run().last() <= highest)
                        .toList()
                : catalog.runs(kind);
    }

    /** Whether half as many runs again have piled up behind a merge, so that it should not be paced. Those of periods are long, and never hurry. */
    public boolean isOverdue(SizedRun merge, Catalog catalog) {
        Index kind = merge.run().kind();
        long waiting = mergeable(catalog, kind, merge.level() - 1).stream()
                .dropWhile(each -> each.run().first() < merge.run().first() || each.level() != merge.level() - 1)
                .takeWhile(each -> each.level() == merge.level() - 1)
                .count();
        return merge.level() <= PERIOD_LEVEL && waiting * 2 >= 3L * inputCount(kind);
    }

    private boolean folds() {
        return featureLevel >= FeatureLevel.ONE;
    }

    /** Whether an earlier release left it in a format that a merge of it alone would change. */
    private boolean isOutdated(SizedRun sealed) {
        return sealed.level() == RunPolicy.HIGHEST_LEVEL
                && sealed.run().format().version() < version(sealed.run().kind(), sealed.level());
    }

    /** Runs of block records keep their format, since nothing could make them again. */
    private int version(Index kind, int level) {
        if (!folds() || level < HASHED_LEVEL || kind.equals(Indexes.BLOCKS) || kind.mergeRule() == MergeRule.REDUCED) {
            return RunFormat.FILTERED;
        }
        return kind.isHashed() ? RunFormat.HASHED : level <= PERIOD_LEVEL ? RunFormat.FILTERED : RunFormat.UNFILTERED;
    }

    /** The run of that kind and level that those merge into. It is empty if there are none, or the sampler fails. */
    public Optional<SizedRun> plan(Index kind, List<SizedRun> inputs, int level) {
        if (inputs.isEmpty()) {
            return Optional.empty();
        }
        long first = inputs.getFirst().run().first();
        SortedRun newest = inputs.getLast().run();
        int version = version(kind, level);
        RunFormat format = version == RunFormat.HASHED ? hashFormat(inputs) : RunFormat.USUAL;
        if (format == null) {
            return Optional.empty();
        }
        long bytes = format.isHashed()
                ? HashLayout.runBytes(format, newest.last() - first)
                : inputs.stream().mapToLong(SizedRun::bytes).sum();
        if (version == RunFormat.UNFILTERED && shared && !kind.isBase() && kind.mergeRule() == MergeRule.THINNED) {
            bytes /= WHOLE_BYTES_PER_POINTER_BYTE;
        }
        int bits = policy.partBits(kind, bytes, shared);
        if (featureLevel >= FeatureLevel.THREE && kind.isBase() && !kind.isHashed() && bits <= CACHED_PART_BITS) {
            bits = Math.min(bits, WARM_SOON_PART_BITS);
        }
        format = version == RunFormat.UNFILTERED ? RunFormat.unfiltered(bytes >> bits) : format;
        long mark = byContent
                ? RunPolicy.mark(inputs.stream().mapToLong(each -> each.run().mark()))
                : newest.mark();
        return Optional.of(new SizedRun(new SortedRun(kind, first, newest.last(), mark, bits, format), level, bytes));
    }

    private @Nullable RunFormat hashFormat(List<SizedRun> inputs) {
        long keys = 0;
        int positionBits = 0;
        for (SizedRun input : inputs) {
            RunFormat one = input.run().format().isHashed() ? input.run().format() : sampler.hashFormat(input.run());
            if (one == null) {
                return null;
            }
            keys += one.count();
            positionBits = Math.max(positionBits, one.bits());
        }
        return RunFormat.hashed(keys, positionBits);
    }

    /** The oldest runs of that level that follow each other. A merge across a gap would claim heights that it has nothing of. */
    private List<SizedRun> inputs(List<SizedRun> runs, Index kind, int level) {
        if (kind.equals(Indexes.TOTALS)) {
            return List.of();
        }
        int gapless = 0;
        int alike = 0;
        for (int end = 1; end <= runs.size(); end++) {
            SizedRun last = runs.get(end - 1);
            boolean follows =
                    end > 1 && runs.get(end - 2).run().last() + 1 == last.run().first();
            gapless = follows ? gapless + 1 : 1;
            alike = last.level() == level ? Math.min(alike + 1, gapless) : 0;
            if (alike == inputCount(kind)) {
                boolean withOlder = kind.mergeRule() == MergeRule.NEWEST
                        || (kind.mergeRule() == MergeRule.REDUCED && level + 1 == PERIOD_LEVEL);
                return runs.subList(end - (withOlder ? gapless : alike), end);
            }
        }
        return List.of();
    }

    /**
     * The fewest bases and unfolded runs in a row that are worth a fold, so that a new period does not change a fold that is under way.
     * There are two bases, or small runs below one, only where an index's older heights were filled in later.
     */
    private List<SizedRun> foldInputs(Catalog catalog, Index kind, Index base) {
        List<SizedRun> pieces = Stream.concat(
                        catalog.runs(base).stream(),
                        catalog.runs(kind).stream().filter(each -> !catalog.isFolded(each.run())))
                .sorted(Comparator.comparingLong((SizedRun each) -> each.run().first())
                        .thenComparingLong(each -> -each.run().last()))
                .toList();
        List<SizedRun> row = new ArrayList<>();
        for (SizedRun piece : pieces) {
            long reached = row.isEmpty() ? Long.MIN_VALUE : row.getLast().run().last();
            boolean follows = piece.run().first() - 1 <= reached;
            // An earlier release's longest runs go several at a time, or each would cost a rewrite of the base.
            boolean joins = follows && piece.level() == RunPolicy.HIGHEST_LEVEL && row.size() <= policy.fanIn();
            if (!joins && isWorthFolding(row)) {
                break;
            } else if (!follows) {
                row.clear();
            }
            if (piece.run().last() > reached) {
                row.add(piece);
            }
        }
        return isWorthFolding(row) ? row : List.of();
    }

    /** A fold writes at most {@code fanIn + 1} times what it adds, unless {@code fanIn} runs would otherwise have to be searched. */
    private boolean isWorthFolding(List<SizedRun> row) {
        if (row.isEmpty() || row.getLast().level() < PERIOD_LEVEL) {
            return false;
        } else if (row.getFirst().level() != BASE_LEVEL) {
            return true;
        }
        List<SizedRun> waiting = row.subList(1, row.size());
        return !waiting.isEmpty()
                && (waiting.getLast().level() == BASE_LEVEL
                        || waiting.size() >= policy.fanIn()
                        || waiting.stream().mapToLong(SizedRun::bytes).sum() * policy.fanIn()
                                >= row.getFirst().bytes());
    }

    private int inputCount(Index kind) {
        return kind.mergeRule() == MergeRule.NEWEST ? 2 * policy.fanIn() : policy.fanIn();
    }
}
