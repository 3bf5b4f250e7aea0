package tipfleet.serving.link;

import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;

/**
 * How many of its gateways' ticks a replica asks each to leave between two writes. On a small machine the packets cost
 * several times what the queries do. Any thread may use it.
 */
final class PacketRate {
    /** A replica asks for more than this only while its machine has no time to spare. */
    static final int MAX_TICKS = 3;

    /**
     * Over {@code high} reads a second for each core, the pause grows by a step. Under half of that it shrinks by one tick,
     * since going from two ticks to one may double the rate.
     */
    private record Limits(int high, int step, int maxTicks) {}

    /** With time to spare, a tick would only add half a millisecond to every wait. */
    private static final Limits ROOMY = new Limits(12_000, 1, MAX_TICKS);

    private static final Limits USUAL = new Limits(1500, 1, MAX_TICKS);

    /** Such a core is full during each import, which makes calls queue for hundreds of milliseconds. These pauses are the shorter wait. */
    private static final Limits STARVED = new Limits(300, 3, 15);

    private static final double STARVED_UNDER_IDLE = 0.25;
    private static final double RECOVERED_OVER_IDLE = 0.4;
    private static final double ROOMY_OVER_IDLE = 0.5;
    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final int cores;
    private final DoubleSupplier idleShare;
    private Limits limits = USUAL;
    private long sinceNanos;
    private int packets;
    private int ticks;

    PacketRate(int cores, DoubleSupplier idleShare, long nowNanos) {
        this.idleShare = idleShare;
        this.cores = cores;
        sinceNanos = nowNanos;
    }

    /** Counts one read from any link, and returns the ticks to ask for. */
    synchronized int received(long nowNanos) {
        packets++;
        if (nowNanos - sinceNanos >= PERIOD_NANOS) {
            double perSecond = packets * 1e9 / (nowNanos - sinceNanos) / cores;
            double idle = idleShare.getAsDouble();
            if (idle < STARVED_UNDER_IDLE) {
                limits = STARVED;
            } else if (idle > RECOVERED_OVER_IDLE || limits.equals(ROOMY)) {
                limits = idle > ROOMY_OVER_IDLE ? ROOMY : USUAL;
            }
            int step = perSecond > limits.high() ? limits.step() : 2 * perSecond < limits.high() ? -1 : 0;
            ticks = Math.clamp(ticks + step, 0, limits.maxTicks());
            sinceNanos = nowNanos;
            packets = 0;
        }
        return ticks;
    }
}
