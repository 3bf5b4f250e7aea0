package tipfleet.protocol.leader;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** How many of a group of replicas have come how far along the head's branch. It has one entry for each block. */
final class Tally {
    private final NavigableMap<Long, Integer> countByOrder = new TreeMap<>();
    private int size;

    void add(long order, int change) {
        countByOrder.merge(order, change, (old, added) -> old + added == 0 ? null : old + added);
        size += change;
    }

    int size() {
        return size;
    }

    int holdersOf(long order) {
        return countByOrder.tailMap(order).values().stream()
                .mapToInt(Integer::intValue)
                .sum();
    }

    /** The order of the newest block that at least this many (and at least one) hold, or 0. */
    long heldBy(int count) {
        int holders = 0;
        for (Map.Entry<Long, Integer> entry : countByOrder.descendingMap().entrySet()) {
            holders += entry.getValue();
            if (holders >= count) {
                return entry.getKey();
            }
        }
        return 0;
    }
}
