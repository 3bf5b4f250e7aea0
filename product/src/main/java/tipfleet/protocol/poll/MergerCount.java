package tipfleet.protocol.poll;

import java.util.Arrays;
import tipfleet.protocol.Timing;

/**
 * How many mergers a node asks one kind of front to use. A dead host's link stays open for minutes, beside that of its successor, so only
 * fronts that were heard lately can start merging. All count towards keeping it, since those that use a merger no longer poll the node.
 */
public final class MergerCount {
    static final long LATELY = 3 * Timing.SECOND;

    private int count;

    /** Takes, for each open link, when it was opened or last brought a poll. Returns the new count. */
    public int update(long[] heardAt, long now) {
        count = Mergers.neededBy((int) Arrays.stream(heardAt)
                .filter(at -> count > 0 || now - at < LATELY)
                .count());
        return count;
    }
}
