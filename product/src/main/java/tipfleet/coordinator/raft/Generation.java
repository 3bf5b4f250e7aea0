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

    /** Founders that collide take numbers a little ahead of the date. Beyond this, the date or some earlier one is wrong. */
    private static final int SECONDS_AHEAD = 60;

    private static final int WIDEST_LEAP = 1 << 12;

    /**
     * A number above the highest that is known, and no lower than the date in seconds. Disks and the archive may have gone back, so
     * the next number may have been used, and a replica would then take one generation's chain for another's.
     *
     * @param leap a random number, which stands in for a date that is behind
     */
    static int numberAbove(int highest, Instant now, int leap) {
        long date = now.getEpochSecond() - FIRST_SECOND;
        boolean usable = date <= LAST_SECOND && date + SECONDS_AHEAD > highest;
        return Math.toIntExact(usable ? Math.max(highest + 1L, date) : highest + 1L + Math.floorMod(leap, WIDEST_LEAP));
    }

    boolean isAfter(Generation other) {
        return ORDER.compare(this, other) > 0;
    }
}
