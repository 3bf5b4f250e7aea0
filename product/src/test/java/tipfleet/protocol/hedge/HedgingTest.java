package tipfleet.protocol.hedge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import tipfleet.serving.answer.CallDeadline;

class HedgingTest {
    private final Hedging hedging = new Hedging();
    private final SplittableRandom random = new SplittableRandom(7);

    @Test
    void stallsInAFifthOfTheAnswersHardlyMoveTheDelay() {
        for (int i = 0; i < 10_000; i++) {
            hedging.answered(i % 5 == 0 ? 30_000_000 : random.nextLong(1_400_000, 1_800_000));
        }

        assertThat(hedging.delayNanos()).isCloseTo(Hedging.MEDIANS_UNTIL_LATE * 1_650_000L, withinPercentage(5));
    }

    @Test
    void delayFollowsTheQueuesUpAndDownAgain() {
        for (int i = 0; i < 5_000; i++) {
            hedging.answered(100_000_000);
        }
        assertThat(hedging.delayNanos()).isGreaterThan(100_000_000);

        for (int i = 0; i < 5_000; i++) {
            hedging.answered(100_000);
        }
        assertThat(hedging.delayNanos()).isEqualTo(Hedging.SHORTEST_DELAY_NANOS);
    }

    @Test
    void howeverSlowTheFleetIsACallTurnsLateBeforeItsDeadline() {
        for (int i = 0; i < 10_000; i++) {
            hedging.answered(CallDeadline.CHEAP_NANOS);
        }

        assertThat(CallDeadline.PATIENCE_NANOS + hedging.delayNanos()).isLessThan(CallDeadline.CHEAP_NANOS);
    }

    @Test
    void jitterThatManyCallsMeetIsSeldomHedged() {
        int hedges = 0;
        for (int i = 0; i < 200_000; i++) {
            hedges += attempt(i % 4 == 0 ? random.nextLong(10_000_000) : 500_000);
        }

        assertThat(hedges).as("twice the median would hedge 40,000").isBetween(2_000, 6_000);
    }

    @Test
    void longStallsAreHedgedHoweverCommonTheyAre() {
        int hedges = 0;
        for (int i = 0; i < 200_000; i++) {
            hedges += attempt(i % 20 == 0 ? 30_000_000 : 500_000);
        }

        assertThat(hedges).isEqualTo(10_000);
    }

    private int attempt(long nanos) {
        boolean late = nanos > hedging.delayNanos();
        if (late) {
            hedging.hedged();
        }
        hedging.answered(nanos);
        return late ? 1 : 0;
    }
}
