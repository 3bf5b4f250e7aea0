package tipfleet.coordinator.node;

import java.util.concurrent.atomic.LongAdder;
import tipfleet.protocol.Timing;

/**
 * Sets how far apart fronts keep their polls, so that polls take a bounded share of this node's core, however many fronts
 * and requests there are. The cost of a poll is measured, since it differs tenfold between machines.
 *
 * <p>Say a poll costs 50 µs and 20 gateways are polling. Their 40% of the core is 8,000 polls a second, so each polls
 * every 2.5 ms. Gateways and replicas are counted apart, or a monitor that asks every replica would slow all gateways.
 */
final class PollPacing {
    static final long WINDOW = 250 * Timing.MILLISECOND;

    private static final double GATEWAYS_SHARE = 0.4;
    private static final double BOTH_SHARES = 0.6;

    /** The thread has other work, which is put down to the polls when they are few. So their cost has a ceiling. */
    private static final double MOST_NANOS_A_POLL = 80_000;

    /** The fronts of one kind. Any thread may count a poll and read the spacing. */
    static final class Fronts {
        private final LongAdder polls = new LongAdder();
        private final LongAdder active = new LongAdder();
        private volatile long window;
        private volatile long spacingNanos;

        /** Takes what the last call for this front returned, or -1. */
        long count(long lastWindow) {
            long now = window;
            polls.increment();
            if (lastWindow != now) {
                active.increment();
            }
            return now;
        }

        long spacingNanos() {
            return spacingNanos;
        }

        private void pace(double nanosAPoll, double share, long nextWindow) {
            spacingNanos = (long) (active.sumThenReset() * nanosAPoll / share);
            window = nextWindow;
        }
    }

    final Fronts gateways = new Fronts();
    final Fronts replicas = new Fronts();

    private double nanosAPoll = MOST_NANOS_A_POLL;
    private long cpuBefore;
    private long windows;

    /** Call it once in each {@link #WINDOW}, with the processor time so far of the thread that answers polls. */
    void endWindow(long cpuNanos) {
        long fromGateways = gateways.polls.sumThenReset();
        long all = fromGateways + replicas.polls.sumThenReset();
        double measured = Math.min(MOST_NANOS_A_POLL, (cpuNanos - cpuBefore) / (double) Math.max(1, all));
        nanosAPoll = (nanosAPoll + measured) / 2;
        cpuBefore = cpuNanos;
        double usedByGateways = Math.min(GATEWAYS_SHARE, fromGateways * nanosAPoll / WINDOW);
        gateways.pace(nanosAPoll, GATEWAYS_SHARE, ++windows);
        replicas.pace(nanosAPoll, BOTH_SHARES - usedByGateways, windows);
    }
}
