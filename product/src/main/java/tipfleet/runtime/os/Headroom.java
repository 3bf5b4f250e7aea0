package tipfleet.runtime.os;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How much processor time this machine has to spare, for work that can wait. A low priority does not do the same job,
 * since what the kernel and the hypervisor spend on a thread's packets has no priority. Any thread may ask.
 */
public final class Headroom {
    private static final Logger LOG = LoggerFactory.getLogger(Headroom.class);
    /** Blocks come in bursts about this far apart, so a shorter look would see only a burst or only a calm. */
    private static final long PERIOD_NANOS = 2_000_000_000;

    /** A small core moves 150 to 250 MB a second, so a transfer at this rate leaves about half of what was idle. */
    private static final long BYTES_PER_IDLE_CORE_SECOND = 150_000_000;

    private static @Nullable ProcessorTime before;
    private static long beforeNanos;
    private static double idleShare = 1;

    private Headroom() {}

    /** How fast a transfer that can wait may go now. */
    public static long spareBytesPerSecond() {
        return (long) (idleShare() * Runtime.getRuntime().availableProcessors() * BYTES_PER_IDLE_CORE_SECOND);
    }

    /** From 0 to 1, over the last period that has ended. Periods end only at calls, so a rare caller gets a long mean. */
    public static synchronized double idleShare() {
        long nowNanos = System.nanoTime();
        if (before == null || nowNanos - beforeNanos >= PERIOD_NANOS) {
            try {
                ProcessorTime now = ProcessorTime.now();
                idleShare = before == null ? 1 : now.idleShareSince(before);
                before = now;
                beforeNanos = nowNanos;
            } catch (IOException e) {
                LOG.debug("cannot read the processor's times, as when descriptors have run out", e);
            }
        }
        return idleShare;
    }
}
