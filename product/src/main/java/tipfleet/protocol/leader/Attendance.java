package tipfleet.protocol.leader;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import tipfleet.protocol.log.ReplicatedState;

/** Where each replica stands in one leader's {@link RollCall}. Counting costs the same at any size of fleet. */
final class Attendance {
    enum Standing {
        AWAITED,
        /** Drained in an earlier term. A log that has lost commits may have lost the undoing of that. */
        DRAINED_BEFORE,
        DRAINED,
        /** Drained in this term, and then no more. */
        UNDRAINED,
        /** Heard, but on an empty disk, so it could have forgotten any tip. */
        BLANK,
        HEARD;

        /** Whether it has been heard or drained in this term. Undoing a drain must not stop a fleet that serves. */
        boolean isAccountedFor() {
            return this != AWAITED && this != DRAINED_BEFORE;
        }

        /** Whether it could know tips that the log has lost, and nobody has given up on it. */
        boolean mayKnowBetter() {
            return !isAccountedFor() || this == UNDRAINED;
        }

        private boolean hasSpoken() {
            return this == BLANK || this == HEARD;
        }
    }

    private final Map<String, Standing> standings = new TreeMap<>();
    private final Map<Standing, Integer> counts = new EnumMap<>(Standing.class);

    /** Begins with the roster, gone replicas included. */
    Attendance(ReplicatedState state) {
        state.roster()
                .forEach(entry ->
                        set(entry.id(), state.isDrained(entry.id()) ? Standing.DRAINED_BEFORE : Standing.AWAITED));
    }

    void heard(String replica, boolean blank) {
        Standing was = standing(replica);
        if (!was.hasSpoken()) {
            set(replica, blank && !was.isAccountedFor() ? Standing.BLANK : Standing.HEARD);
        }
    }

    void drainChanged(String replica, boolean drained) {
        Standing was = standing(replica);
        if (drained && !was.hasSpoken()) {
            set(replica, Standing.DRAINED);
        } else if (!drained && was == Standing.DRAINED) {
            set(replica, Standing.UNDRAINED);
        }
    }

    int size() {
        return standings.size();
    }

    int count(Predicate<Standing> condition) {
        return counts.entrySet().stream()
                .filter(entry -> condition.test(entry.getKey()))
                .mapToInt(Map.Entry::getValue)
                .sum();
    }

    /** In order. Takes time in proportion to the fleet. */
    List<String> names(Predicate<Standing> condition) {
        return standings.keySet().stream()
                .filter(replica -> condition.test(standing(replica)))
                .toList();
    }

    private Standing standing(String replica) {
        return standings.getOrDefault(replica, Standing.AWAITED);
    }

    private void set(String replica, Standing standing) {
        Standing was = standings.put(replica, standing);
        if (was != null) {
            counts.merge(was, -1, Integer::sum);
        }
        counts.merge(standing, 1, Integer::sum);
    }
}
