package tipfleet.serving.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.protocol.Timing.SECOND;
import static tipfleet.serving.admission.QueryShare.TIP_SHARE;
import static tipfleet.serving.admission.QueryShare.USUAL_SHARE;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.ledger.Hash;
import tipfleet.serving.admission.QueryShare.Asked;
import tipfleet.serving.admission.QueryShare.Lacks;

class QueryShareTest {
    private long nowNanos;
    private boolean busy = true;
    private Asked asked = Asked.DIRECTLY;
    private QueryShare limits = QueryShare.UNLIMITED;

    @Test
    void ordinaryBlockLimitsQueriesOnlyAfterASecondOrInAnOverload() {
        miss(IntStream.of(1));

        assertThat(shareAfter(SECOND - 1)).isEqualTo(1);
        assertThat(limits.at(nowNanos, Asked.BEYOND_CAPACITY, () -> true)).isEqualTo(USUAL_SHARE);
        assertThat(shareAfter(1)).isEqualTo(USUAL_SHARE);
        miss(IntStream.empty());
        assertThat(shareAfter(0)).isEqualTo(1);
        assertThat(limits.nanosUntilLimit(asked, nowNanos)).isEqualTo(QueryShare.NEVER);
    }

    @Test
    void chosenBlockLimitsQueriesAtOnceAndBriefly() {
        busy = false;
        limits = limits.after(new Lacks(true, List.of(), blocks(IntStream.of(1))), nowNanos);

        assertThat(shareAfter(SECOND / 20)).isEqualTo(TIP_SHARE);
        assertThat(shareAfter(SECOND / 2)).isEqualTo(1);
    }

    @Test
    void chosenBlockLimitsGatewaysCallsForTheSecondHalfOfTheGrace() {
        asked = Asked.BY_GATEWAYS;
        limits = limits.after(new Lacks(true, List.of(), blocks(IntStream.of(1))), nowNanos);

        assertThat(shareAfter(SECOND / 5 - 1)).isEqualTo(1);
        assertThat(shareAfter(1)).isEqualTo(TIP_SHARE);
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
    void forkLimitsDirectClientsForAsLongAsItsBlocksAreStored() {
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
    void forksBurstDoesNotLimitGatewaysCalls() {
        asked = Asked.BY_GATEWAYS;
        for (int posted = 1; posted < 6; posted++) {
            limits = limits.after(new Lacks(false, blocks(IntStream.range(posted / 2, posted)), List.of()), nowNanos);
            assertThat(shareAfter(SECOND)).isEqualTo(1);
        }

        for (int stored = 2; stored < 9; stored++) {
            int head = 5 + stored / 3;
            limits = limits.after(
                    new Lacks(
                            false, blocks(IntStream.range(stored, head)), blocks(IntStream.rangeClosed(stored, head))),
                    nowNanos);
            assertThat(shareAfter(SECOND)).isEqualTo(1);
        }
    }

    @Test
    void gatewaysCallsGiveWayOnceNoBlockHasBeenStoredForTwoSeconds() {
        asked = Asked.BY_GATEWAYS;
        miss(IntStream.of(1));

        assertThat(shareAfter(2 * SECOND - 1)).isEqualTo(1);
        assertThat(shareAfter(1)).isEqualTo(USUAL_SHARE);
    }

    @Test
    void replicaThatGainsOnTheLedgerIsNotLimitedFromTheStart() {
        asked = Asked.BY_GATEWAYS;
        for (int second = 0; second < 30; second++) {
            miss(IntStream.range(second, 20 + second / 2));
            assertThat(shareAfter(SECOND)).isEqualTo(1);
        }
    }

    @Test
    void replicaThatIsAlwaysAFewBlocksBehindAFastLedgerIsNotLimited() {
        for (int block = 0; block < 100; block++) {
            miss(IntStream.of(block));
            assertThat(shareAfter(SECOND / 4)).isEqualTo(1);
        }
    }

    @Test
    void shareHalvesWhileTheLedgerOutrunsTheReplicaAndReturnsOnceItGains() {
        asked = Asked.BY_GATEWAYS;
        List<Double> shares = new ArrayList<>();

        for (int second = 0; second <= 36; second++) {
            miss(IntStream.range(second, 20 + 2 * Math.min(second, 20)));
            if (second % 4 == 0) {
                shares.add(shareAfter(0));
            }
            nowNanos += SECOND;
        }

        assertThat(shares).containsExactly(1.0, 0.4, 0.2, 0.1, 0.1, 0.1, 0.1, 0.2, 0.4, 1.0);
    }

    @Test
    void backlogThatGrowsAgainIsNotExcusedByItsPeak() {
        asked = Asked.BY_GATEWAYS;
        miss(IntStream.range(0, 40));
        nowNanos += 10 * SECOND;

        for (int second = 0; second <= 4; second++) {
            miss(IntStream.range(38 + second, 40 + 2 * second));
            nowNanos += SECOND;
        }

        assertThat(shareAfter(0)).isEqualTo(USUAL_SHARE);
    }

    private double shareAfter(long nanos) {
        nowNanos += nanos;
        return limits.at(nowNanos, asked, () -> busy);
    }

    private void miss(IntStream head) {
        limits = limits.after(new Lacks(false, List.of(), blocks(head)), nowNanos);
    }

    private static List<Hash> blocks(IntStream numbers) {
        return numbers.mapToObj(i -> new Hash(i, 0, 0, 0)).toList();
    }
}
