package tipfleet.storage.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.storage.index.Index;
import tipfleet.storage.index.Indexes;

class MergePlannerTest {
    private static final MergePlanner PLANNER =
            new MergePlanner(RunPolicy.DEFAULT, true, true, FeatureLevel.SUPPORTED, _ -> null);
    private static final Index BASE = Indexes.HISTORY.base();
    private static final int PERIOD = MergePlanner.PERIOD_LEVEL;

    private final List<SizedRun> runs = new ArrayList<>();
    private long next;

    @Test
    void aFoldWaitsForAnEighthOfItsBaseAndNoLaterPeriodChangesIt() {
        add(1, PERIOD);
        runs.add(new SizedRun(new SortedRun(BASE, 0, next - 1, 1, 0), MergePlanner.BASE_LEVEL, 2400));
        add(2, PERIOD);
        assertThat(PLANNER.merges(catalog())).isEmpty();

        add(1, PERIOD);
        List<SizedRun> due = PLANNER.merges(catalog());
        assertThat(due)
                .singleElement()
                .matches(fold -> fold.run().kind().equals(BASE) && fold.run().last() == next - 1);

        // Nor do eight periods lose their transactions before the base has them.
        add(9, PERIOD);
        assertThat(PLANNER.merges(catalog())).isEqualTo(due);
    }

    @Test
    void theSmallRunsThatAnImportHasLeftMakeNoMergeOverdue() {
        add(7, 0);
        add(1, 2);
        add(8, 0);
        SizedRun merge = PLANNER.merges(catalog()).getFirst();
        assertThat(PLANNER.isOverdue(merge, catalog())).isFalse();

        add(4, 0);
        assertThat(PLANNER.isOverdue(merge, catalog())).isTrue();
    }

    @Test
    void hashesAreFoldedLast() {
        add(1, PERIOD);
        runs.add(new SizedRun(new SortedRun(Indexes.TRANSACTIONS, 0, 9, 1, 0, RunFormat.hashed(100, 20)), PERIOD, 100));

        assertThat(PLANNER.merges(catalog()))
                .map(fold -> fold.run().kind())
                .containsExactly(BASE, Indexes.TRANSACTIONS.base());
    }

    @ParameterizedTest
    @CsvSource({"2,740,16", "3,740,14", "3,100,13", "3,2000,17"})
    void fromLevelThreeABaseWhoseDirectoriesAGatewayCanKeepHasFewerParts(
            int featureLevel, long gigabytes, int partBits) {
        var period = new SizedRun(new SortedRun(Indexes.HISTORY, 0, 9, 1, 0), PERIOD, gigabytes * 1_000_000_000);
        var planner = new MergePlanner(RunPolicy.DEFAULT, true, true, featureLevel, _ -> null);

        SizedRun base =
                planner.plan(BASE, List.of(period), MergePlanner.BASE_LEVEL).orElseThrow();

        assertThat(base.run().partBits()).isEqualTo(partBits);
        assertThat(base.run().format()).isEqualTo(RunFormat.unfiltered(base.partBytes()));
    }

    private void add(int count, int level) {
        for (int i = 0; i < count; i++, next += 10) {
            runs.add(new SizedRun(new SortedRun(Indexes.HISTORY, next, next + 9, next, 0), level, 100));
        }
    }

    private Catalog catalog() {
        return Catalog.EMPTY.with(runs);
    }
}
