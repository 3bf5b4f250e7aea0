package tipfleet.serving.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacketRateTest {
    private long nowNanos;

    @Test
    void busyReplicaAsksForLongerPausesUntilItsPacketsAreFewEnoughAndLaterForShortOnes() {
        PacketRate rate = new PacketRate(1, nowNanos);

        assertThat(ticksAfter(rate, 1)).isEqualTo(1);
        assertThat(ticksAfter(rate, 3)).isEqualTo(2);
        assertThat(ticksAfter(rate, 18)).isEqualTo(PacketRate.MAX_TICKS);
        assertThat(ticksAfter(rate, 0.5)).isEqualTo(1);
    }

    @Test
    void largeMachineTakesMorePackets() {
        assertThat(ticksAfter(new PacketRate(16, nowNanos), 18)).isEqualTo(1);
    }

    /** Gateways that each write as often as they may, for ten seconds. */
    private int ticksAfter(PacketRate rate, double gateways) {
        int ticks = rate.received(nowNanos);
        for (long end = nowNanos + 10_000_000_000L; nowNanos < end; ticks = rate.received(nowNanos)) {
            nowNanos += (long) (ticks * LinkPacer.TICK_NANOS / gateways);
        }
        return ticks;
    }
}
