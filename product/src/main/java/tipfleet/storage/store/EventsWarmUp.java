package tipfleet.storage.store;

import tipfleet.storage.duty.Duties;
import tipfleet.storage.duty.HistoryTiming;

/**
 * Keeps a replica that has restarted out of service until it has parsed the logs of its unsealed blocks from before format 3, which every
 * history and count needs. Unless others carry the load meanwhile, it is better to serve all else at once. Any thread may use it.
 */
final class EventsWarmUp {
    private static final int PATIENCES = 6;

    private final WindowEvents events;
    private final HistoryTiming timing;
    private final long endNanos;
    private boolean isOver;

    EventsWarmUp(WindowEvents events, HistoryTiming timing) {
        this.events = events;
        this.timing = timing;
        endNanos = timing.clock().getAsLong() + PATIENCES * timing.patience().toNanos();
    }

    /** Once false, it stays so. */
    synchronized boolean goesOn(Window window, Duties duties) {
        isOver = isOver
                || timing.clock().getAsLong() - endNanos >= 0
                || (duties.areKnown() && !duties.othersServe())
                || (window.isIndexed() && !events.lacksParties(window.indexedBlocks()));
        return !isOver;
    }
}
