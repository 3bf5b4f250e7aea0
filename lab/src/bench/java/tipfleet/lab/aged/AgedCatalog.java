package tipfleet.lab.aged;

import static tipfleet.lab.synthetic.SyntheticLedger.FIRST_HEIGHT;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.PastPoints;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.LogHash;
import tipfleet.protocol.chain.LogPage;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.blockfile.ComputedBlocks;
import tipfleet.storage.index.Index;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.index.MergeRule;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.ComputedParts;
import tipfleet.storage.run.MergePlanner;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.RunFormat;
import tipfleet.storage.run.RunPolicy;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.run.SortedRun;

/** The runs that a fleet has of a computed past. The product's planner names each, and makes the last folds. */
final class AgedCatalog {
    /** A run's size is taken from a part with about 2^16 of its keys. */
    private static final int SAMPLE_BITS = 16;

    private record Shape(Index kind, long heights, int version) {}

    private final LedgerSettings settings;
    private final RunPolicy policy;
    private final ComputedParts parts;
    private final ComputedBlocks blocks;
    private final MergePlanner planner;
    private final Map<Shape, SizedRun> samples = new HashMap<>();

    AgedCatalog(LedgerSettings settings, RunPolicy policy, ComputedParts parts, ComputedBlocks blocks) {
        this.settings = settings;
        this.policy = policy;
        this.parts = parts;
        this.blocks = blocks;
        planner = new MergePlanner(policy, true, true, FeatureLevel.SUPPORTED, parts::hashFormat);
    }

    /** The past must be whole segments. Of the merges that its last one makes due, only those up to that level are done. */
    Catalog mergedUpTo(int level) {
        int older = settings.pastBlocks() - policy.segmentBlocks();
        Catalog before = merged(of(kind -> runs(kind, older).stream()), MergePlanner.BASE_LEVEL);
        return merged(before.join(of(kind -> Stream.of(run(kind, FIRST_HEIGHT + older, length(0), 0)))), level);
    }

    List<SizedRun> dueMerges(Catalog catalog) {
        return planner.merges(catalog).stream().map(this::measured).toList();
    }

    private Catalog merged(Catalog catalog, int level) {
        List<SizedRun> due = dueMerges(catalog).stream()
                .filter(merge -> merge.level() <= level)
                .toList();
        return due.isEmpty() ? catalog : merged(catalog.with(due), level);
    }

    /** The log hash covers only the entries that the chain begins with. */
    private Catalog of(Function<Index, Stream<SizedRun>> runs) {
        long older = LogPage.start(settings.pastBlocks() - 1L);
        Settled top = blocks.settled(settings.pastHeight(-1));
        return new Catalog(
                new PastPoints(settings).shards().salt(),
                blocks.settled(FIRST_HEIGHT).block().header(),
                top,
                new LogHash(older, LogHash.EMPTY.sum())
                        .plus(LongStream.range(older, settings.pastBlocks())
                                .mapToObj(sequence -> blocks.settled(FIRST_HEIGHT + sequence))
                                .toList()),
                policy.indexes().all().stream().flatMap(runs).toList());
    }

    /** An index with no base has one run of its highest level, which each merge of that level extends. */
    private List<SizedRun> runs(Index kind, long heights) {
        if (kind.equals(Indexes.TOTALS)) {
            return totals(heights);
        }
        List<SizedRun> runs = new ArrayList<>();
        long first = FIRST_HEIGHT;
        int highest = switch (kind.mergeRule()) {
            case NEWEST -> 1;
            case REDUCED -> MergePlanner.PERIOD_LEVEL;
            case ALL, THINNED -> MergePlanner.PERIOD_LEVEL + 1;
        };
        long foldLength = (kind.mergeRule() == MergeRule.NEWEST ? 2 : 1) * length(highest);
        long folded = heights / foldLength * foldLength;
        if (folded > 0 && kind.base() != null) {
            runs.add(run(kind.base(), first, folded, MergePlanner.BASE_LEVEL));
        } else if (folded > 0) {
            runs.add(run(kind, first, folded, highest));
            first += folded;
        }
        for (int level = kind.base() == null ? highest - 1 : highest; level >= 0; level--) {
            for (; first + length(level) <= FIRST_HEIGHT + heights; first += length(level)) {
                runs.add(run(kind, first, length(level), level));
            }
        }
        return runs;
    }

    /** None is longer than the chain above it. The planner merges the newest. */
    private List<SizedRun> totals(long heights) {
        List<SizedRun> runs = new ArrayList<>();
        for (long left = heights; left > 0; ) {
            long widest = Long.highestOneBit(left / length(0) / 2) * length(0);
            boolean merged = widest >= length(2);
            long length = merged ? widest : length(0);
            runs.add(
                    run(Indexes.TOTALS, FIRST_HEIGHT + heights - left, length, merged ? MergePlanner.PERIOD_LEVEL : 0));
            left -= length;
        }
        return runs;
    }

    private long length(int level) {
        return policy.segmentBlocks() * Math.powExact((long) policy.fanIn(), level);
    }

    private SizedRun run(Index kind, long first, long heights, int level) {
        var input =
                new SizedRun(new SortedRun(kind, first, first + heights - 1, Shards.mix(first, heights), 0), level, 0);
        return measured(planner.plan(
                        kind,
                        List.of(kind.isHashed() && level >= MergePlanner.HASHED_LEVEL ? input : measured(input)),
                        level)
                .orElseThrow());
    }

    /** Sizes come from one part. That of an empty run is exact, as in a real catalog, since replicas do not search such a run. */
    private SizedRun measured(SizedRun planned) {
        SortedRun run = planned.run();
        if (run.format().isHashed()) {
            return planned;
        }
        long heights = run.last() - run.first() + 1;
        SizedRun sample = samples.computeIfAbsent(
                new Shape(run.kind(), heights, run.format().version()), _ -> {
                    Index source = run.kind().source();
                    long keys = source.equals(Indexes.BLOCKS)
                            ? 2 * heights
                            : source.isHashed() ? heights * settings.meanPayments() : settings.accounts();
                    int bits = Long.SIZE - Long.numberOfLeadingZeros(keys >> SAMPLE_BITS);
                    RunFormat format = run.format().isFiltered() ? run.format() : RunFormat.unfiltered(0);
                    var sampled = new SortedRun(run.kind(), run.first(), run.last(), 0, bits, format);
                    return new SizedRun(
                            sampled, 0, parts.file(new Part(sampled, 0)).size() << bits);
                });
        return planned.withBytes(sample.isEmpty() ? sample.partBytes() << run.partBits() : sample.bytes());
    }
}
