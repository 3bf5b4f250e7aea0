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
            if (times.needsPing(now)) {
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

        assertThat(times.needsPing(ping(times, 2 * SECOND, MILLISECOND))).isFalse();
        assertThat(times.needsPing(ping(times, 3 * SECOND, 30 * MILLISECOND))).isTrue();
    }

    @Test
    void replicaIsNotPingedWhileItMayBeGatheringAnswers() {
        var times = new LinkTimes();
        times.setGathering(15 * MILLISECOND);
        times.sentCalls(1, 0);
        times.awaitReply(0);

        assertThat(times.needsPing(18 * MILLISECOND)).isFalse();
        assertThat(times.isQuiet(18 * MILLISECOND, false)).isFalse();
        assertThat(times.needsPing(21 * MILLISECOND)).isTrue();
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

    @Test
    void oneOfNinetyLinksSendsNoPingInAShortStallNorAfterIt() {
        var times = new LinkTimes();
        ping(times, 0, MILLISECOND);
        times.told(new LinkWindow(0, 1, 0, 90, false, 0));
        times.sentCalls(0, 100 * MILLISECOND);
        times.awaitReply(100 * MILLISECOND);

        assertThat(times.needsPing(150 * MILLISECOND)).isFalse();
        assertThat(times.needsPing(200 * MILLISECOND)).isTrue();
        assertThat(times.needsPing(ping(times, 200 * MILLISECOND, 30 * MILLISECOND)))
                .isFalse();
    }

    @Test
    void slowRepliesOnANewLinkAreLagUnlessTheyAllTakeTheSameTime() {
        var full = new LinkTimes();
        var far = new LinkTimes();
        var busy = new LinkWindow(0, 1, 0, 90, true, 0);
        full.told(busy);
        far.told(busy);
        for (int i = 0; i < 5; i++) {
            ping(full, i * SECOND, (400 + i * 37 % 100) * MILLISECOND);
            ping(far, i * SECOND, (80 + i % 2) * MILLISECOND);
        }

        assertThat(full.roundTripNanos()).isLessThanOrEqualTo(10 * MILLISECOND);
        assertThat(full.lagNanos()).isEqualTo(300 * MILLISECOND);
        assertThat(far.roundTripNanos()).isEqualTo(80 * MILLISECOND);
        assertThat(far.lagNanos()).isZero();
    }

    @Test
    void slowCallsOnManyLinksDoNotFillTheirReplicaWithPings() {
        var link = new LinkTimes();
        link.told(new LinkWindow(0, 1, 0, 90, false, 0));

        int pings = 0;
        for (long now = SECOND; now < 11 * SECOND; now += 10 * MILLISECOND) {
            if (link.isQuiet(now, true)) {
                ping(link, now, MILLISECOND);
                pings++;
            }
        }

        assertThat(90 * pings / 10).as("pings a second from all links").isBetween(100, 200);
    }

    /** Returns when the reply came. */
    private static long ping(LinkTimes times, long sentNanos, long tookNanos) {
        times.beginPing(0, sentNanos);
        times.heard(sentNanos + tookNanos);
        times.endPing();
        return sentNanos + tookNanos;
    }
}
