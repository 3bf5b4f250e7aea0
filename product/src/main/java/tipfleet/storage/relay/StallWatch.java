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

    private @Nullable ProcessorTime before;
    private long beforeNanos;

    /** Call it often while a block arrives. It says yes at most once a window. */
    boolean stalled(long nowNanos) {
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
