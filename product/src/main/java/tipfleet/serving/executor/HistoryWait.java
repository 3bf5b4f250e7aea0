package tipfleet.serving.executor;

import java.util.concurrent.TimeUnit;
import tipfleet.protocol.Timing;
import tipfleet.storage.search.HistoryUnavailableException;

/**
 * Bounds each wait of a costly call for an owner or the archive. The call as a whole has ten seconds, but while the archive
 * hangs it must be refused as promptly as any other (P3), and free its thread. That thread owns it.
 */
final class HistoryWait {
    /** Short enough for a gateway to ask a second replica, and still refuse within 2 s. */
    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(850);

    /** A large read earns time, at about 16 MB a second. */
    private static final long NANOS_PER_BYTE = 60;

    private long endNanos = Timing.NEVER;

    /** When the wait that begins now, for so many bytes, must end. Waits with no read between them share their time. */
    long deadlineNanos(long nowNanos, long bytes) {
        endNanos = Math.min(endNanos, nowNanos + PATIENCE_NANOS) + bytes * NANOS_PER_BYTE;
        return endNanos;
    }

    /** Throws if the last wait used up its time. The reader may have been about to try another way, which would wait again. */
    void requireInTime(long nowNanos) {
        if (nowNanos >= endNanos) {
            throw new HistoryUnavailableException("old history was not read in time", null);
        }
    }

    /** The call is about to read something more. */
    void movedOn() {
        endNanos = Timing.NEVER;
    }
}
