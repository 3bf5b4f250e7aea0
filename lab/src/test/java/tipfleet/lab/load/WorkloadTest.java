package tipfleet.lab.load;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tipfleet.lab.model.ExpectedAnswer;
import tipfleet.lab.model.LedgerModel;
import tipfleet.lab.model.ModelBlock;
import tipfleet.lab.model.Query;
import tipfleet.lab.synthetic.LedgerSettings;

class WorkloadTest {
    private static final int DRAWS = 100_000;
    private static final Workload STANDARD = Workload.standard(10_000, Duration.ofSeconds(10), Duration.ZERO);

    @AutoClose
    private final LedgerModel model =
            new LedgerModel(LedgerSettings.of(1, 50_000, Duration.ofSeconds(2)).withForkPercent(0), null);

    private final ModelBlock tip = model.block(200);

    WorkloadTest() throws IOException {}

    @Test
    void theStandardMixHasItsShares() {
        Map<Class<?>, Long> kinds = draw(STANDARD).collect(groupingBy(Query::getClass, counting()));

        Map.of(
                        Query.Transaction.class, 37,
                        Query.Tip.class, 22,
                        Query.Balance.class, 18,
                        Query.Balances.class, 2,
                        Query.History.class, 11,
                        Query.BlockByHash.class, 5,
                        Query.BlockByHeight.class, 5)
                .forEach((kind, percent) ->
                        assertThat(kinds.get(kind)).isCloseTo(DRAWS / 100L * percent, withinPercentage(5)));
    }

    @Test
    void fifteenPercentOfLookUpsMiss() {
        var expected = new ExpectedAnswer(model);
        long misses = draw(STANDARD)
                .filter(query -> {
                    expected.workOut(query, tip);
                    return expected.status() == 404;
                })
                .count();

        assertThat(misses).isCloseTo((long) (DRAWS * 0.47 * 0.15), withinPercentage(5));
    }

    @Test
    void standardKeysAreSkewedAndUniformOnesAreNot() {
        var uniform = new Workload(
                1,
                Duration.ofSeconds(1),
                Duration.ZERO,
                Workload.STANDARD_MIX,
                new Workload.Keys(0, 0, 0, 0, 0),
                List.of());

        assertThat(timesOfTheHottestBalance(STANDARD)).isGreaterThan(1000);
        assertThat(timesOfTheHottestBalance(uniform)).isLessThan(10);
    }

    @Test
    void aBurstMultipliesTheRateAtTheEndOfItsPeriod() {
        var burst = new Workload.Burst(Duration.ofSeconds(4), Duration.ofSeconds(1), 3);
        var bursty = new Workload(
                10_000, Duration.ofSeconds(8), Duration.ZERO, STANDARD.mix(), STANDARD.keys(), List.of(burst));
        var schedule = new ArrivalSchedule(bursty, 1, 0, 0, new SplittableRandom(1));
        int[] perSecond = new int[8];
        for (; schedule.dueMicros() < 8_000_000; schedule.advance()) {
            perSecond[(int) (schedule.dueMicros() / 1_000_000)]++;
        }

        for (int second = 0; second < 8; second++) {
            assertThat(perSecond[second]).isCloseTo(second % 4 == 3 ? 30_000 : 10_000, withinPercentage(4));
        }
    }

    private long timesOfTheHottestBalance(Workload workload) {
        return draw(workload)
                .filter(Query.Balance.class::isInstance)
                .collect(groupingBy(query -> query, counting()))
                .values()
                .stream()
                .reduce(0L, Math::max);
    }

    private Stream<Query> draw(Workload workload) {
        var maker = new QueryMaker(workload, model, new SplittableRandom(1));
        return Stream.generate(() -> maker.next(tip)).limit(DRAWS);
    }
}
