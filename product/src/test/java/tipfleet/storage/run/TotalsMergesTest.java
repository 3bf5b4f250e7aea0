package tipfleet.storage.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.EncodedBlock;
import tipfleet.storage.blockfile.RandomBlocks;
import tipfleet.storage.index.Indexes;

class TotalsMergesTest {
    private static final MergePlanner PLANNER =
            new MergePlanner(RunPolicy.DEFAULT, true, true, FeatureLevel.SUPPORTED, _ -> null);

    private final RandomBlocks blocks = new RandomBlocks(1, 2, 2);
    private final Set<SortedRun> everMerged = new HashSet<>();

    @Test
    void runsAreFewAndNoneIsLongerThanTheChainAboveIt() {
        Catalog catalog = grow(300_000, 1);

        assertThat(catalog.runs(Indexes.TOTALS)).hasSizeLessThan(32).allSatisfy(each -> {
            // A run may reach a segment beyond its cell.
            long length = each.run().last() - each.run().first() - 64;
            assertThat(length)
                    .isLessThan(Math.max(256, catalog.topHeight() - each.run().last()));
        });
        assertThat(Gap.of(Indexes.TOTALS, catalog)).isEmpty();
    }

    @Test
    void replicasThatPlanAtDifferentTimesMakeNoRunsThatOverlapInPart() {
        assertThat(grow(20_000, 1).allRuns()).isEqualTo(grow(20_000, 97).allRuns());
        assertThat(everMerged).noneMatch(run -> everMerged.stream().anyMatch(run::straddles));
    }

    /** Seals segments of 32 to 64 blocks, and makes all merges after every so many. */
    private Catalog grow(long heights, int mergeEvery) {
        Random lengths = new Random(1);
        Catalog catalog = Catalog.EMPTY;
        for (int segment = 1; catalog.topHeight() < heights; segment++) {
            long first = catalog.topHeight() + 1;
            long last = first + lengths.nextInt(31, 64);
            var top = new Settled(
                    last,
                    EncodedBlock.of(blocks.block(last, new Hash(0, 0, 0, 0), 0)).info(),
                    false);
            var cut = new SizedRun(new SortedRun(Indexes.TOTALS, first, last, first, 0), 0, 100);
            catalog = catalog.join(new Catalog(0, null, top, List.of(cut)));
            catalog = segment % mergeEvery == 0 ? merged(catalog) : catalog;
        }
        return merged(catalog);
    }

    private Catalog merged(Catalog catalog) {
        List<SizedRun> due = PLANNER.merges(catalog);
        due.forEach(each -> everMerged.add(each.run()));
        return due.isEmpty() ? catalog : merged(catalog.with(due));
    }
}
