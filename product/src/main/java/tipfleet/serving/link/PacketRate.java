package tipfleet.serving.link;

import java.util.concurrent.TimeUnit;

/**
 * How many of its gateways' ticks a replica asks each to leave between two writes. On a small machine the packets cost
 * more than the queries, and 1,500 a second take a tenth of its core. Any thread may use it.
 */
final class PacketRate {
    static final int MAX_TICKS = 3;
    static final int HIGH_PER_SECOND = 1500;

    /** Below half of the high mark, since going from two ticks to one may double the rate. */
    static final int LOW_PER_SECOND = 700;

    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final int cores;
    private long sinceNanos;
    private int packets;
    private int ticks;

    PacketRate(int cores, long nowNanos) {
        this.cores = cores;
        sinceNanos = nowNanos;
    }

    /** Counts one read from any link, and returns the ticks to ask for. */
    synchronized int received(long nowNanos) {
        packets++;
        if (nowNanos - sinceNanos >= PERIOD_NANOS) {
            double perSecond = packets * 1e9 / (nowNanos - sinceNanos) / cores;
            int step = perSecond > HIGH_PER_SECOND ? 1 : perSecond < LOW_PER_SECOND ? -1 : 0;
            ticks = Math.clamp(ticks + step, 0, MAX_TICKS);
            sinceNanos = nowNanos;
            packets = 0;
        }
        return ticks;
    }
}
