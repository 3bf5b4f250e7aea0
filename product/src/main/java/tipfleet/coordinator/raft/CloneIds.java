package tipfleet.coordinator.raft;

import java.util.List;

/**
 * The ids of restores that make a clone. Only the operator knows whether a restore replaces the fleet, and a clone's folder is otherwise
 * the same as the last copy of a real restore's tips. The word is kept in the id's upper half, so every release carries it along.
 */
public final class CloneIds {
    /** "CLON". */
    private static final long TAG = 0x434c4f4e;

    private CloneIds() {}

    public static long from(long random) {
        return TAG << Integer.SIZE | Integer.toUnsignedLong((int) random);
    }

    /** Whether a state with these restores descends from a clone that the other does not. */
    public static boolean isCloneOf(List<Long> restores, List<Long> other) {
        return restores.reversed().stream()
                .takeWhile(id -> !other.contains(id))
                .anyMatch(id -> id >>> Integer.SIZE == TAG);
    }
}
