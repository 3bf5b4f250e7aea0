package tipfleet.serving.executor;

import java.util.concurrent.TimeUnit;
import tipfleet.protocol.Timing;
import tipfleet.storage.search.HistoryUnavailableException;

/**
 * Bounds each wait of a costly call for an owner or the archive. The call as a whole has ten seconds, but while the archive
 * hangs it must be refused as promptly as any other (P3), and free its thread. Any thread that reads for it may use this.
 */
final class HistoryWait {
    /** Short enough for a gateway to ask a second replica, and still refuse within 2 s. */
    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(850);

    /** A large read earns time, at about 16 MB a second. */
    private static final long NANOS_PER_BYTE = 60;

    private long allowedNanos = PATIENCE_NANOS;
    private long endNanos = Timing.NEVER;
    private int count;

    /** How many waits have begun. */
    synchronized int count() {
        return count;
    }

    /** When the wait that begins now must end. Waits with no read between them share their time. */
    synchronized long deadlineNanos(long nowNanos) {
        count++;
        endNanos = Math.min(endNanos, nowNanos + allowedNanos);
        return endNanos;
    }

    /** Throws if the last wait used up its time. The reader may have been about to try another way, which would wait again. */
    synchronized void requireInTime(long nowNanos) {
        if (nowNanos >= endNanos) {
            throw new HistoryUnavailableException("old history was not read in time", null);
        }
    }

    /** The call is about to read so many bytes more. */
    synchronized void movedOn(long bytes) {
        allowedNanos = PATIENCE_NANOS + bytes * NANOS_PER_BYTE;
        endNanos = Timing.NEVER;
    }
}
