package tipfleet.serving.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacketRateTest {
    private long nowNanos;
    private double idleShare = 0.5;

    @Test
    void busyReplicaAsksForLongerPausesUntilItsPacketsAreFewEnoughAndLaterForShortOnes() {
        PacketRate rate = new PacketRate(1, () -> idleShare, nowNanos);

        assertThat(ticksAfter(rate, 1, 500)).isZero();
        assertThat(ticksAfter(rate, 1, 20_000)).isEqualTo(1);
        assertThat(ticksAfter(rate, 2, 20_000)).isEqualTo(2);
        assertThat(ticksAfter(rate, 18, 20_000)).isEqualTo(PacketRate.MAX_TICKS);
        assertThat(ticksAfter(rate, 18, 500)).isZero();
    }

    @Test
    void replicaWithNoTimeToSpareAsksForLongPausesUntilItHasPlenty() {
        PacketRate rate = new PacketRate(1, () -> idleShare, nowNanos);
        idleShare = 0.2;

        assertThat(ticksAfter(rate, 4, 200)).isZero();
        assertThat(ticksAfter(rate, 4, 900)).isEqualTo(15);
        idleShare = 0.35;
        assertThat(ticksAfter(rate, 4, 900)).isEqualTo(15);
        idleShare = 0.45;
        assertThat(ticksAfter(rate, 4, 900)).isLessThanOrEqualTo(PacketRate.MAX_TICKS);
    }

    @Test
    void replicaWithTimeToSpareAsksForNoPauses() {
        PacketRate rate = new PacketRate(1, () -> idleShare, nowNanos);

        idleShare = 0.7;
        assertThat(ticksAfter(rate, 1, 10_000)).isZero();
        idleShare = 0.3;
        assertThat(ticksAfter(rate, 1, 10_000)).isEqualTo(1);
    }

    @Test
    void largeMachineTakesMorePackets() {
        assertThat(ticksAfter(new PacketRate(16, () -> idleShare, nowNanos), 18, 20_000))
                .isZero();
    }

    /** Gateways that each write as often as they may and have a call, for ten seconds. */
    private int ticksAfter(PacketRate rate, int gateways, int callsPerSecond) {
        int ticks = rate.received(nowNanos);
        for (long end = nowNanos + 10_000_000_000L; nowNanos < end; ticks = rate.received(nowNanos)) {
            nowNanos += Math.max(1_000_000_000 / callsPerSecond, ticks * LinkPacer.TICK_NANOS / gateways);
        }
        return ticks;
    }
}
