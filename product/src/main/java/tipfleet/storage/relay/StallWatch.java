package tipfleet.storage.relay;

import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.runtime.os.ProcessorTime;

/**
 * Notices when the hypervisor stops this machine. A late timer would show that too, but also page faults and the node's
 * own busy threads, which a slower block does not help.
 */
final class StallWatch {
    private static final Logger LOG = LoggerFactory.getLogger(StallWatch.class);

    /** A quota's usual period. */
    private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();

    /** The kernel counts in ticks of 10 ms, so on one core this is two of them in a window. */
    private static final double STALLED_SHARE = 0.12;

    /** Pacing hides the stalls, and each block that tries full speed again costs the queries beside it. So that is rare. */
    private static final long MEMORY_NANOS = Duration.ofMinutes(10).toNanos();

    private boolean stalled;
    private long stallNanos;
    private @Nullable ProcessorTime before;
    private long beforeNanos;

    /** Whether this machine has been stopped lately, while a block arrived. */
    boolean hasStalled() {
        return stalled;
    }

    /** Call it often while a block arrives. Returns whether {@link #hasStalled} has changed. */
    boolean look(long nowNanos) {
        boolean was = stalled;
        if (stallsNow(nowNanos)) {
            stalled = true;
            stallNanos = nowNanos;
        }
        stalled &= nowNanos - stallNanos < MEMORY_NANOS;
        return stalled != was;
    }

    private boolean stallsNow(long nowNanos) {
        ProcessorTime earlier = before;
        if (earlier != null && nowNanos - beforeNanos < WINDOW_NANOS) {
            return false;
        }
        beforeNanos = nowNanos;
        try {
            before = ProcessorTime.now();
            return earlier != null && before.stolenShareSince(earlier) > STALLED_SHARE;
        } catch (IOException e) {
            LOG.debug("cannot read the processor's times, as when descriptors have run out", e);
            return false;
        }
    }
}
