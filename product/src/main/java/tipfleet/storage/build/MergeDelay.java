package tipfleet.storage.build;

import java.util.function.LongSupplier;

/**
 * Lets merges wait out a peak or a catch-up, but only for so long. A delay is earned back by as much quiet time, so a replica that is
 * mostly busy still merges. One thread owns it.
 */
final class MergeDelay {
    private static final long LONGEST_NANOS = 300_000_000_000L;

    private final LongSupplier clock;
    private long askedNanos;
    private long spentNanos;

    MergeDelay(LongSupplier clock) {
        this.clock = clock;
        askedNanos = clock.getAsLong();
    }

    /** {@code hasTime} counts for all the time since the last call. */
    boolean putsOff(boolean hasTime) {
        long elapsed = clock.getAsLong() - askedNanos;
        askedNanos += elapsed;
        spentNanos = Math.clamp(spentNanos + (hasTime ? -elapsed : elapsed), 0, LONGEST_NANOS);
        return !hasTime && spentNanos < LONGEST_NANOS;
    }
}
