package tipfleet.serving.link;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.protocol.Timing.MILLISECOND;

import org.junit.jupiter.api.Test;

class ClocksTest {
    private static final long SLOT = 2 * MILLISECOND;

    private final LinkClock gateway = new LinkClock(0);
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
        replica.turn(SLOT, 6 * SLOT, 0);
        replica.endWork(quick);
        assertThat(replica.holdNanos(false, SLOT / 2)).isEqualTo(SLOT / 2);

        assertThat(replica.receipt(SLOT)).isEqualTo(new ReplicaStatus.Times(5 * SLOT, SLOT));
        long next = replica.beginWork();
        replica.turn(SLOT, 12 * SLOT, 6 * SLOT);
        replica.endWork(cold);
        assertThat(replica.holdNanos(false, 6 * SLOT)).isPositive();
        replica.endWork(next);
        assertThat(replica.holdNanos(false, 6 * SLOT)).isZero();
    }

    @Test
    void lateAnswerWaitsForTheNextReplyOnlyWhileSlotsAreBooked() {
        replica.turn(SLOT, 6 * SLOT, 0);
        replica.receipt(0);
        assertThat(replica.holdNanos(false, SLOT)).isEqualTo(7 * SLOT);

        replica.turn(0, 6 * SLOT, 6 * SLOT);
        replica.receipt(6 * SLOT);
        assertThat(replica.holdNanos(false, 7 * SLOT)).isZero();
    }

    private void exchange(long sentMillis, long heardMillis, long heldMillis, long waitMillis) {
        gateway.sent(sentMillis * MILLISECOND);
        gateway.heard(heardMillis * MILLISECOND);
        gateway.receipt(waitMillis * MILLISECOND, heldMillis * MILLISECOND);
    }
}
