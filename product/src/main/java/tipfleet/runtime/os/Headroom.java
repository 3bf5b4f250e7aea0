package tipfleet.runtime.os;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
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

    /** A small core moves 150 to 250 MB a second, so a transfer at this rate leaves about half of what was idle. */
    private static final long BYTES_PER_IDLE_CORE_SECOND = 150_000_000;

    private static final double FULL_UNDER_IDLE = 0.07;
    private static final double BUSY_UNDER_IDLE = 0.2;

    /** On a small virtual machine, a process's packets and reads can cost several times as much as its own threads. */
    private static final double LEAST_OWN_SHARE = 0.125;

    private static final OperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    private static @Nullable ProcessorTime before;
    private static double ownShare;
    private static double ownCores;
    private static long usedBeforeNanos;
    private static long beforeNanos;
    private static double idleShare = 1;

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

    /**
     * The cores that this process's threads would get with no time left idle. A quota lowers that, and so does what its packets cost outside it.
     * It is infinite if the process does too little to tell.
     */
    public static synchronized double obtainableCores() {
        double busyShare = 1 - idleShare();
        return ownShare > LEAST_OWN_SHARE && ownCores > 0 ? ownCores / busyShare : Double.POSITIVE_INFINITY;
    }

    /** From 0 to 1, over the last period that has ended. Periods end only at calls, so a rare caller gets a long mean. */
    public static synchronized double idleShare() {
        long nowNanos = System.nanoTime();
        if (before == null || nowNanos - beforeNanos >= PERIOD_NANOS) {
            try {
                ProcessorTime now = ProcessorTime.ofOwnCores();
                // Under a container's quota, the JDK gives these as parts of the quota.
                double unused = 1 - Math.max(0, SYSTEM.getCpuLoad());
                long usedNanos = SYSTEM.getProcessCpuTime();
                ownCores = before == null ? 0 : (double) (usedNanos - usedBeforeNanos) / (nowNanos - beforeNanos);
                usedBeforeNanos = usedNanos;
                ownShare = Math.max(
                        SYSTEM.getProcessCpuLoad(),
                        ownCores / Runtime.getRuntime().availableProcessors());
                idleShare = before == null ? 1 : Math.min(unused, now.idleShareSince(before));
                before = now;
                beforeNanos = nowNanos;
            } catch (IOException e) {
                LOG.debug("cannot read the processor's times, as when descriptors have run out", e);
            }
        }
        return idleShare;
    }
}
