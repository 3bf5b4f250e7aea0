package tipfleet.runtime.os;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How much processor time this process's cores or its container's quota have to spare, for work that can wait. A low priority does not do the same job,
 * since what the kernel and the hypervisor spend on a thread's packets has no priority. Any thread may ask.
 */
public final class Headroom {
    private static final Logger LOG = LoggerFactory.getLogger(Headroom.class);
    /** Blocks come in bursts about this far apart, so a shorter look would see only a burst or only a calm. */
    private static final long PERIOD_NANOS = 2_000_000_000;

    /** A reading takes milliseconds while its code is cold, so only {@link #isBusyNow} takes them this often. */
    private static final long STEP_NANOS = PERIOD_NANOS / 8;

    /** A small core moves 150 to 250 MB a second, so a transfer at this rate leaves about half of what was idle. */
    private static final long BYTES_PER_IDLE_CORE_SECOND = 150_000_000;

    private static final double FULL_UNDER_IDLE = 0.07;
    private static final double BUSY_UNDER_IDLE = 0.2;

    /** On a small virtual machine, a process's packets and reads can cost several times as much as its own threads. */
    private static final double LEAST_OWN_SHARE = 0.125;

    private static final OperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    /**
     * @param quotaBusyNanos the time so far for which the container's quota was in use, or without one the whole machine
     * @param quotaOwnNanos the part of that which this process used
     */
    private record Reading(
            long nanos, ProcessorTime cores, long usedNanos, double quotaBusyNanos, double quotaOwnNanos) {
        double idleShareSince(Reading earlier) {
            return Math.min(
                    1 - (quotaBusyNanos - earlier.quotaBusyNanos) / (nanos - earlier.nanos),
                    cores.idleShareSince(earlier.cores));
        }
    }

    /** The first is the last one that is a whole period old, once there is one. */
    private static final ArrayDeque<Reading> READINGS = new ArrayDeque<>();

    private static double ownShare;
    private static double ownCores;
    private static double idleShare = 1;
    private static double lastIdleShare = 1;

    private Headroom() {}

    /** How fast a transfer that can wait may go now. */
    public static long spareBytesPerSecond() {
        return (long) (idleShare() * Runtime.getRuntime().availableProcessors() * BYTES_PER_IDLE_CORE_SECOND);
    }

    /** Whether there is hardly any to spare, and this process's own work is a large part of the cause. */
    public static synchronized boolean isFull() {
        return idleShare() < FULL_UNDER_IDLE && ownShare > LEAST_OWN_SHARE;
    }

    /** Like {@link #isFull}, but also if a merge would make it so. */
    public static synchronized boolean isBusy() {
        return idleShare() < BUSY_UNDER_IDLE && ownShare > LEAST_OWN_SHARE;
    }

    /** The same for only the last quarter of a second or so. Any import makes it true, so it takes another sign to call it an overload. */
    public static synchronized boolean isBusyNow() {
        readIfOlder(STEP_NANOS);
        return lastIdleShare < BUSY_UNDER_IDLE && ownShare > LEAST_OWN_SHARE;
    }

    /**
     * The cores that this process's threads would get with no time left idle. A quota lowers that, and so does what its packets cost outside it.
     * It is infinite if the process does too little to tell.
     */
    public static synchronized double obtainableCores() {
        double busyShare = 1 - idleShare();
        return ownShare > LEAST_OWN_SHARE && ownCores > 0 ? ownCores / busyShare : Double.POSITIVE_INFINITY;
    }

    /** From 0 to 1, over the last period. Readings are taken only at calls, so a rare caller gets a long mean. */
    public static synchronized double idleShare() {
        readIfOlder(PERIOD_NANOS);
        return idleShare;
    }

    private static void readIfOlder(long ageNanos) {
        long nowNanos = System.nanoTime();
        Reading last = READINGS.peekLast();
        if (last == null || nowNanos - last.nanos() >= ageNanos) {
            try {
                READINGS.add(read(last, nowNanos));
                lastIdleShare = last == null ? 1 : READINGS.getLast().idleShareSince(last);
                measure(nowNanos);
            } catch (IOException e) {
                LOG.debug("cannot read the processor's times, as when descriptors have run out", e);
            }
        }
    }

    /** The JDK gives its loads since they were last asked for, and under a container's quota as parts of that. */
    private static Reading read(@Nullable Reading last, long nowNanos) throws IOException {
        ProcessorTime cores = ProcessorTime.ofOwnCores();
        double busy = Math.max(0, SYSTEM.getCpuLoad());
        double own = Math.max(0, SYSTEM.getProcessCpuLoad());
        return new Reading(
                nowNanos,
                cores,
                SYSTEM.getProcessCpuTime(),
                last == null ? 0 : last.quotaBusyNanos() + busy * (nowNanos - last.nanos()),
                last == null ? 0 : last.quotaOwnNanos() + own * (nowNanos - last.nanos()));
    }

    private static void measure(long nowNanos) {
        Reading first = null;
        while (nowNanos - READINGS.element().nanos() >= PERIOD_NANOS) {
            first = READINGS.remove();
        }
        if (first == null) {
            return;
        }
        READINGS.addFirst(first);
        Reading last = READINGS.getLast();
        double nanos = nowNanos - first.nanos();
        ownCores = (last.usedNanos() - first.usedNanos()) / nanos;
        ownShare = Math.max(
                (last.quotaOwnNanos() - first.quotaOwnNanos()) / nanos,
                ownCores / Runtime.getRuntime().availableProcessors());
        idleShare = last.idleShareSince(first);
    }
}
