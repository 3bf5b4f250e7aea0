package tipfleet.storage.duty;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import tipfleet.runtime.os.Headroom;

/**
 * The waits of history's background work. No answer's correctness rests on any of them.
 *
 * @param clock monotonic nanoseconds
 * @param patience how long a replica waits for each replica whose turn comes before its own
 * @param grace how long replaced runs stay in the archive, for readers that have not heard of their successor
 * @param paced whether cuts and merges pause, to leave most of the core idle
 * @param busy whether the machine has no time for merges now
 */
public record HistoryTiming(
        LongSupplier clock, Duration patience, Duration grace, boolean paced, BooleanSupplier busy) {
    public static final HistoryTiming DEFAULT =
            new HistoryTiming(System::nanoTime, Duration.ofSeconds(10), Duration.ofMinutes(10), true, Headroom::isBusy);

    /** For a machine that is never busy. */
    public HistoryTiming(LongSupplier clock, Duration patience, Duration grace, boolean paced) {
        this(clock, patience, grace, paced, () -> false);
    }
}
