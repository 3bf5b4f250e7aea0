package tipfleet.protocol.poll;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Timing;

/**
 * A front's readings of one other process's clock, over one connection. They catch a front that has been frozen.
 *
 * <pre>
 *   reading 500 arrives     the lease's poll is sent     request arrives     question sent     reading 590
 *          |-------------------------|-------------------------|------------------|-----------------|
 * </pre>
 *
 * <p>The two readings enclose the poll and the request. So if this clock is right, the request arrived less than 90 ms into
 * the lease, whatever the front's own clock did.
 */
public final class ClockWitness {
    /** A lease comes from one of the last few polls. Without a reading from before it, this witness only goes unused. */
    private static final int MOST_KEPT = 16;

    /** @param lastPoll the newest poll that had been sent when it arrived */
    private record Reading(long nanos, long lastPoll, long heardAt) {}

    final long machine;
    private final Runnable ask;

    /** The last reading before each of some polls, and then the newest. */
    private final Deque<Reading> readings = new ArrayDeque<>();

    private long askedAt = Timing.NEVER;

    /** {@code ask} soon sends it a {@link TipPoller#question}, and must not call the poller before returning. */
    public ClockWitness(long machine, Runnable ask) {
        this.machine = machine;
        this.ask = ask;
    }

    void ask(long now) {
        askedAt = Math.min(askedAt, now);
        ask.run();
    }

    void heard(long nanos, long lastPoll, long now) {
        askedAt = Timing.NEVER;
        if (!readings.isEmpty() && readings.getLast().lastPoll() == lastPoll) {
            readings.removeLast();
        } else if (readings.size() == MOST_KEPT) {
            readings.removeFirst();
        }
        readings.add(new Reading(nanos, lastPoll, now));
    }

    /** Whether the lease was running when this clock gave the reading. */
    boolean vouchesFor(TipLease lease, long nanos) {
        Reading first = lastBefore(lease);
        return first != null && nanos - first.nanos() < TipLease.USE;
    }

    /** A guess, by the front's clock, at whether it would vouch for the lease within this time. */
    boolean isPromising(TipLease lease, long patience, long now) {
        Reading first = lastBefore(lease);
        return first != null && !isLate(patience, now) && now + patience - first.heardAt() < TipLease.USE;
    }

    boolean isLate(long patience, long now) {
        return now - askedAt >= patience;
    }

    long heardAt() {
        return readings.isEmpty() ? Timing.LONG_AGO : readings.getLast().heardAt();
    }

    private @Nullable Reading lastBefore(TipLease lease) {
        for (Reading reading : readings.reversed()) {
            if (reading.lastPoll() < lease.poll()) {
                return reading;
            }
        }
        return null;
    }
}
