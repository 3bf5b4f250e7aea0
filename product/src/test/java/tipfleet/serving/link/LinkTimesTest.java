package tipfleet.serving.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LinkTimesTest {
    private static final long MILLISECOND = 1_000_000;
    private static final long SECOND = 1000 * MILLISECOND;

    @Test
    void replicaThatWaitsForTheArchiveIsPingedOnlyAfterTwoReadsCouldHaveEnded() {
        var times = new LinkTimes();
        times.heard(0);

        assertThat(times.isQuiet(10 * MILLISECOND, false)).isTrue();
        assertThat(times.isQuiet(60 * MILLISECOND, true)).isFalse();
        assertThat(times.isQuiet(100 * MILLISECOND, true)).isTrue();
    }

    @Test
    void replicaThatStaysSlowIsPingedLittleMoreThanAQuickOne() {
        var times = new LinkTimes();
        int pings = 0;
        for (long now = 0; now < 10 * SECOND; now += 10 * MILLISECOND) {
            if (times.needsPing(now, SECOND)) {
                now = ping(times, now, 30 * MILLISECOND);
                pings++;
            }
        }

        assertThat(pings).isBetween(9, 15);
    }

    @Test
    void oneSlowPingIsRepeatedAtOnceWhateverCameBefore() {
        var times = new LinkTimes();
        ping(times, 0, 30 * MILLISECOND);
        ping(times, SECOND, 30 * MILLISECOND);

        assertThat(times.needsPing(ping(times, 2 * SECOND, MILLISECOND), SECOND))
                .isFalse();
        assertThat(times.needsPing(ping(times, 3 * SECOND, 30 * MILLISECOND), SECOND))
                .isTrue();
    }

    @Test
    void replicaIsNotPingedWhileItMayBeGatheringAnswers() {
        var times = new LinkTimes();
        times.setGathering(15 * MILLISECOND);
        times.sentCalls(1, 0);
        times.awaitReply(0);

        assertThat(times.needsPing(18 * MILLISECOND, SECOND)).isFalse();
        assertThat(times.isQuiet(18 * MILLISECOND, false)).isFalse();
        assertThat(times.needsPing(21 * MILLISECOND, SECOND)).isTrue();
        assertThat(times.isQuiet(21 * MILLISECOND, false)).isTrue();
    }

    @Test
    void oneStallIsNoLagAndOneQuickReplyEndsALag() {
        var times = new LinkTimes();
        ping(times, 0, MILLISECOND);

        times.sentCalls(0, SECOND);
        ping(times, SECOND + 10 * MILLISECOND, 201 * MILLISECOND);
        assertThat(times.lagNanos()).isZero();

        ping(times, 2 * SECOND, 201 * MILLISECOND);
        times.awaitReply(3 * SECOND);
        assertThat(times.silenceNanos(3 * SECOND + 200 * MILLISECOND)).isZero();
        assertThat(times.silenceNanos(3 * SECOND + 400 * MILLISECOND)).isGreaterThan(ReplicaLink.DEAD_SILENCE_NANOS);

        ping(times, 4 * SECOND, MILLISECOND);
        assertThat(times.lagNanos()).isZero();
    }

    /** Returns when the reply came. */
    private static long ping(LinkTimes times, long sentNanos, long tookNanos) {
        times.beginPing(0, sentNanos);
        times.heard(sentNanos + tookNanos);
        times.endPing();
        return sentNanos + tookNanos;
    }
}
