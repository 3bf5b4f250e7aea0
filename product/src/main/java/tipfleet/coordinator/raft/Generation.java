package tipfleet.coordinator.raft;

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

    boolean isAfter(Generation other) {
        return ORDER.compare(this, other) > 0;
    }
}
