package tipfleet.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.SelectStrategy;
import org.junit.jupiter.api.Test;

class WakeLimiterTest {
    private long nowNanos;
    private int sleeps;
    private final WakeLimiter limiter = new WakeLimiter(() -> nowNanos, nanos -> {
        sleeps++;
        nowNanos += Math.max(0, nanos);
    });

    @Test
    void quietLoopWakesForEachEvent() throws Exception {
        for (int i = 0; i < 1000; i++) {
            nowNanos += WakeLimiter.ROUND_NANOS;
            assertThat(limiter.calculateStrategy(() -> 1, false)).isEqualTo(SelectStrategy.SELECT);
        }
    }

    @Test
    void busyLoopSleepsOutWhatIsLeftOfEachRound() throws Exception {
        becomeBusy();
        long startNanos = nowNanos;

        for (int i = 0; i < 1000; i++) {
            nowNanos += WakeLimiter.ROUND_NANOS / 3;
            assertThat(limiter.calculateStrategy(() -> 8, false)).isEqualTo(8);
        }

        assertThat(nowNanos - startNanos).isEqualTo(1000 * WakeLimiter.ROUND_NANOS);
    }

    @Test
    void tasksNeverWaitForARound() throws Exception {
        becomeBusy();

        assertThat(limiter.calculateStrategy(() -> 3, true)).isEqualTo(3);
        assertThat(sleeps).isEqualTo(1);
    }

    @Test
    void clientThatSendsOneRequestAtATimeSeldomMeetsARound() throws Exception {
        int events = 100_000;
        for (int i = 0; i < events; i++) {
            nowNanos += WakeLimiter.ROUND_NANOS / 10;
            limiter.calculateStrategy(() -> 1, false);
        }

        assertThat(sleeps).isBetween(1, events / 50);
    }

    private void becomeBusy() throws Exception {
        while (sleeps == 0) {
            nowNanos += WakeLimiter.ROUND_NANOS / 8;
            limiter.calculateStrategy(() -> 8, false);
        }
    }
}
