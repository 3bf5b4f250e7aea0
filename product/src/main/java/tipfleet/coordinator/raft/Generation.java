package tipfleet.coordinator.raft;

import java.time.Instant;
import java.util.Comparator;

/**
 * One Raft group. A new one is founded whenever the last has lost its quorum, and members ignore the Raft messages of
 * any but their own.
 *
 * @param id drawn by the founder, since two founders may claim one number
 */
public record Generation(int number, long id) {
    private static final Comparator<Generation> ORDER =
            Comparator.comparingInt(Generation::number).thenComparingLong(Generation::id);

    private static final long FIRST_SECOND =
            Instant.parse("2020-01-01T00:00:00Z").getEpochSecond();

    /** In the year 2083. A later date is taken for a mistake, which leaves room to count on. */
    private static final long LAST_SECOND = 2_000_000_000;

    /**
     * A number above the highest that is known, and no lower than the date in seconds. A founding takes over a second, so
     * numbers do not run ahead of the date. Say generation 6 is lost with the archive, whose copy knows only of 3. If the
     * restore took 4, a disk of 6 could return and outrank every tip served since.
     */
    static int numberAbove(int highest, Instant now) {
        long date = now.getEpochSecond() - FIRST_SECOND;
        return Math.toIntExact(Math.max(highest + 1L, date > LAST_SECOND ? 0 : date));
    }

    boolean isAfter(Generation other) {
        return ORDER.compare(this, other) > 0;
    }
}
