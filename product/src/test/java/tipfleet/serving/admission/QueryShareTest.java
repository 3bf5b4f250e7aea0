package tipfleet.serving.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.protocol.Timing.SECOND;
import static tipfleet.serving.admission.QueryShare.TIP_SHARE;
import static tipfleet.serving.admission.QueryShare.USUAL_SHARE;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.ledger.Hash;
import tipfleet.serving.admission.QueryShare.Lacks;

class QueryShareTest {
    private long nowNanos;
    private boolean busy = true;
    private QueryShare limits = QueryShare.UNLIMITED;

    @Test
    void ordinaryBlockLimitsQueriesOnlyAfterASecondOrInAnOverload() {
        miss(IntStream.of(1));

        assertThat(shareAfter(SECOND - 1)).isEqualTo(1);
        assertThat(limits.at(nowNanos, true, () -> true)).isEqualTo(USUAL_SHARE);
        assertThat(shareAfter(1)).isEqualTo(USUAL_SHARE);
        miss(IntStream.empty());
        assertThat(shareAfter(0)).isEqualTo(1);
        assertThat(limits.nanosUntilLimit(nowNanos)).isEqualTo(QueryShare.NEVER);
    }

    @Test
    void chosenBlockLimitsQueriesAtOnceAndBriefly() {
        busy = false;
        limits = limits.after(new Lacks(true, List.of(), blocks(IntStream.of(1))), nowNanos);

        assertThat(shareAfter(SECOND / 20)).isEqualTo(TIP_SHARE);
        assertThat(shareAfter(SECOND / 2)).isEqualTo(1);
    }

    @Test
    void lateBlockLimitsNothingWhileTheProcessorHasTimeToSpare() {
        busy = false;
        limits = limits.after(new Lacks(false, blocks(IntStream.of(1)), blocks(IntStream.of(1, 2))), nowNanos);

        assertThat(shareAfter(2 * SECOND)).isEqualTo(1);
    }

    @Test
    void stagedBlockThatNobodyHasSoonStopsCountingThoughHeadsAreStored() {
        List<Hash> staged = blocks(IntStream.of(0));
        limits = limits.after(new Lacks(false, staged, List.of()), nowNanos);
        assertThat(shareAfter(SECOND)).isEqualTo(USUAL_SHARE);

        for (int head = 1; head <= 15; head++) {
            nowNanos += 2 * SECOND;
            limits = limits.after(new Lacks(false, staged, blocks(IntStream.of(head))), nowNanos);
            assertThat(shareAfter(SECOND / 2)).isEqualTo(1);
            limits = limits.after(new Lacks(false, staged, List.of()), nowNanos);
        }
    }

    @Test
    void forkLimitsQueriesForAsLongAsItsBlocksAreStored() {
        for (int stored = 0; stored < 7; stored++) {
            limits = limits.after(new Lacks(false, blocks(IntStream.range(stored, 7)), List.of()), nowNanos);
            assertThat(shareAfter(2 * SECOND)).isEqualTo(USUAL_SHARE);
        }
    }

    @Test
    void lostBlockStopsCountingThoughLaterOnesAreStored() {
        for (int later = 1; later <= 15; later++) {
            miss(IntStream.of(0, later));
            miss(IntStream.of(0));
            nowNanos += 2 * SECOND;
        }

        assertThat(shareAfter(0)).isEqualTo(1);
    }

    @Test
    void replicaThatGainsOnTheLedgerKeepsTheUsualShareFromTheStart() {
        for (int step = 0; step < 15; step++) {
            miss(IntStream.range(2 * step, 20 + step));
            assertThat(shareAfter(2 * SECOND)).isEqualTo(USUAL_SHARE);
        }
    }

    @Test
    void shareHalvesWhileTheLedgerOutrunsTheReplicaAndReturnsOnceItGains() {
        for (int second = 0; second <= 8; second++) {
            miss(IntStream.range(second, 20 + 2 * second));
            assertThat(shareAfter(SECOND)).isEqualTo(USUAL_SHARE / (1 << second / 4));
        }

        for (int second = 9; second <= 20; second++) {
            miss(IntStream.range(2 * second, 42));
            nowNanos += SECOND;
        }
        assertThat(shareAfter(0)).isEqualTo(USUAL_SHARE);
    }

    @Test
    void backlogThatGrowsAgainIsNotExcusedByItsPeak() {
        miss(IntStream.range(0, 40));
        nowNanos += 10 * SECOND;
        miss(IntStream.range(38, 40));
        nowNanos += 10 * SECOND;

        miss(IntStream.range(39, 59));

        assertThat(shareAfter(0)).isLessThan(USUAL_SHARE);
    }

    @Test
    void blockThatIsStoredBeforeTheNextComesIsNoGainOnTheLedger() {
        for (int step = 0; step < 6; step++) {
            miss(IntStream.range(step, step + 3));
            nowNanos += SECOND;
            miss(IntStream.range(step + 1, step + 3));
            nowNanos += SECOND;
        }

        assertThat(shareAfter(0)).isLessThan(USUAL_SHARE);
    }

    private double shareAfter(long nanos) {
        nowNanos += nanos;
        return limits.at(nowNanos, false, () -> busy);
    }

    private void miss(IntStream head) {
        limits = limits.after(new Lacks(false, List.of(), blocks(head)), nowNanos);
    }

    private static List<Hash> blocks(IntStream numbers) {
        return numbers.mapToObj(i -> new Hash(i, 0, 0, 0)).toList();
    }
}
