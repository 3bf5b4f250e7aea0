package tipfleet.serving.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static tipfleet.protocol.Timing.MILLISECOND;
import static tipfleet.protocol.Timing.SECOND;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClocksTest {
    private static final long SLOT = 2 * MILLISECOND;

    private final LinkClock gateway = new LinkClock(new GatewaySlots(() -> 0, 0), 0);
    private final ReplyClock replica = new ReplyClock();

    @Test
    void linksTogetherSendOneFrameASlotAndALoneOneWaitsForNoOther() {
        Slots slots = new Slots(0);

        assertThat(slots.book(SLOT, 0)).isEqualTo(SLOT);
        assertThat(slots.book(SLOT, 1)).isEqualTo(2 * SLOT);
        assertThat(slots.book(SLOT, 100 * SLOT)).isEqualTo(101 * SLOT);
    }

    @Test
    void slotsAreLongOnlyOnABusyHostWithSlowCalls() {
        assertThat(Slots.lengthNanos(0.7, MILLISECOND)).isZero();
        assertThat(Slots.lengthNanos(0.3, MILLISECOND)).isEqualTo(SLOT);
        assertThat(Slots.lengthNanos(0, MILLISECOND)).isEqualTo(2 * SLOT);
        assertThat(Slots.lengthNanos(0, 10_000)).isLessThan(SLOT);
    }

    @Test
    void neitherDistanceNorTheWaitForASlotIsSilence() {
        exchange(0, 400, 0, 20);
        assertThat(gateway.nanosUntilTurn(405 * MILLISECOND)).isEqualTo(15 * MILLISECOND);
        assertThat(gateway.silenceNanos(1000 * MILLISECOND)).isZero();

        gateway.sent(1000 * MILLISECOND);

        assertThat(gateway.silenceNanos(1400 * MILLISECOND)).isZero();
        assertThat(gateway.silenceNanos(1450 * MILLISECOND)).isEqualTo(50 * MILLISECOND);
    }

    @Test
    void replicaThatWritesDuringALongTurnIsNotSilentButLate() {
        exchange(0, 1, 0, 0);
        gateway.sent(10 * MILLISECOND);

        gateway.heard(300 * MILLISECOND);

        assertThat(gateway.silenceNanos(301 * MILLISECOND)).isZero();
        assertThat(gateway.delayNanos(310 * MILLISECOND)).isEqualTo(300 * MILLISECOND);
    }

    @Test
    void windowGrowsWithDistanceButNotWithTheReplicasOwnQueue() {
        exchange(0, 300, 250, 0);
        assertThat(gateway.room(new LinkWindow(0, 10))).isEqualTo(20);

        exchange(400, 700, 300, 0);
        assertThat(gateway.room(new LinkWindow(0, 10))).isEqualTo(10);
    }

    @Test
    void receiptWaitsForItsTurnsWorkForOneSlotAtMost() {
        long quick = replica.beginWork();
        long cold = replica.beginWork();
        replica.turn(SLOT, 6 * SLOT, 0, 0);
        replica.endWork(quick);
        assertThat(replica.holdNanos(false, SLOT / 2)).isEqualTo(SLOT / 2);

        assertThat(replica.receipt(SLOT)).isEqualTo(new ReplicaStatus.Times(5 * SLOT, SLOT));
        long next = replica.beginWork();
        replica.turn(SLOT, 12 * SLOT, 0, 6 * SLOT);
        replica.endWork(cold);
        assertThat(replica.holdNanos(false, 6 * SLOT)).isPositive();
        replica.endWork(next);
        assertThat(replica.holdNanos(false, 6 * SLOT)).isZero();
    }

    @Test
    void lateAnswerWaitsForTheNextReplyOnlyWhileSlotsAreBooked() {
        replica.turn(SLOT, 6 * SLOT, 0, 0);
        replica.receipt(0);
        assertThat(replica.holdNanos(false, SLOT)).isEqualTo(7 * SLOT);

        replica.turn(0, 6 * SLOT, 0, 6 * SLOT);
        replica.receipt(6 * SLOT);
        assertThat(replica.holdNanos(false, 7 * SLOT)).isZero();
    }

    @Test
    void lateAnswerWaitsForTheNextTurnOfAGatewayThatRationsItsFrames() {
        replica.turn(0, 0, 4 * SLOT, 0);
        replica.receipt(0);

        assertThat(replica.holdNanos(false, SLOT)).isEqualTo(4 * SLOT);
    }

    @ParameterizedTest
    @CsvSource({
        // A gateway with few requests, or on a quick network, is held back only a little.
        "33, 1000, 1000, 25000",
        "33, 20000, 50, 20000",
        "33, 5000, 1000, 5000",
        "33, 10000, 1000, 2500",
        "33, 20000, 1000, 2500",
        // No link waits longer than 15 ms.
        "132, 20000, 1000, 9000"
    })
    void gatewaySendsFewerFramesTheMoreRequestsItHas(int links, int rate, long roundTripMicros, int frames) {
        long[] nowNanos = {0};
        var slots = new GatewaySlots(() -> nowNanos[0] * rate / SECOND, 0);
        List<LinkClock> clocks =
                Stream.generate(() -> new LinkClock(slots, 0)).limit(links).toList();
        long[] sentNanos = new long[links];
        int sent = 0;

        for (; nowNanos[0] < 2 * SECOND; nowNanos[0] += 10_000) {
            for (int link = 0; link < links; link++) {
                LinkClock clock = clocks.get(link);
                if (clock.isInFlight() && nowNanos[0] - sentNanos[link] >= 1000 * roundTripMicros) {
                    clock.heard(nowNanos[0]);
                    clock.receipt(0, 0);
                }
                if (!clock.isInFlight() && clock.nanosUntilTurn(nowNanos[0]) == 0) {
                    clock.sent(nowNanos[0]);
                    sentNanos[link] = nowNanos[0];
                    sent += nowNanos[0] >= SECOND ? 1 : 0;
                }
            }
        }

        assertThat(sent).isCloseTo(frames, withinPercentage(3));
    }

    private void exchange(long sentMillis, long heardMillis, long heldMillis, long waitMillis) {
        gateway.sent(sentMillis * MILLISECOND);
        gateway.heard(heardMillis * MILLISECOND);
        gateway.receipt(waitMillis * MILLISECOND, heldMillis * MILLISECOND);
    }
}
