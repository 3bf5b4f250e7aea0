package tipfleet.runtime.net;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Makes a busy event loop work in rounds, as a network card limits its interrupts. On a virtual machine, waking for a
 * packet costs more than handling it. So a loop that wakes often sleeps out each round, and then handles all that has come.
 * It goes on only while the rounds gather several events, which they do not for a client that sends one request at a time.
 */
final class WakeLimiter implements SelectStrategy {
    static final long ROUND_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    /** Rounds that gather fewer events than this save less than they delay. */
    static final int WORTHWHILE_EVENTS = 2;

    static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Rounds are judged by the mean of about this many. */
    private static final int MEMORY_ROUNDS = 16;

    private final LongSupplier clock;
    private final LongConsumer sleep;
    private boolean inRounds;
    private long sinceNanos;
    private int wakes;
    private double meanEvents;

    WakeLimiter(LongSupplier clock, LongConsumer sleep) {
        this.clock = clock;
        this.sleep = sleep;
        sinceNanos = clock.getAsLong();
    }

    @Override
    public int calculateStrategy(IntSupplier readyEvents, boolean hasTasks) throws Exception {
        if (hasTasks) {
            return readyEvents.get();
        }
        long nowNanos = clock.getAsLong();
        if (!inRounds) {
            countWake(nowNanos);
            return SELECT;
        }
        sleep.accept(sinceNanos + ROUND_NANOS - nowNanos);
        sinceNanos = clock.getAsLong();
        int events = readyEvents.get();
        meanEvents += (events - meanEvents) / MEMORY_ROUNDS;
        inRounds = meanEvents >= WORTHWHILE_EVENTS;
        return events;
    }

    private void countWake(long nowNanos) {
        wakes++;
        if (nowNanos - sinceNanos >= PERIOD_NANOS) {
            meanEvents = (double) wakes * ROUND_NANOS / (nowNanos - sinceNanos);
            inRounds = meanEvents >= WORTHWHILE_EVENTS;
            sinceNanos = nowNanos;
            wakes = 0;
        }
    }
}
