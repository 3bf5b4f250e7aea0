package tipfleet.store.run;

import java.util.List;

/** Several cursors as one. Of entries with equal keys, it shows only the one from the newest cursor. */
public final class MergedEntries extends Entries {
    private final Entries[] sources;

    /**
     * From {@link #first} on, the numbers of the sources that have an entry, in order of key and then of age. There
     * are only a few, so shifting them is quicker than keeping a heap.
     */
    private final int[] order;

    private int first;
    private boolean started;

    public MergedEntries(List<? extends Entries> newestFirst) {
        sources = newestFirst.toArray(Entries[]::new);
        order = new int[sources.length];
        first = sources.length;
    }

    @Override
    public boolean next() {
        if (!started) {
            started = true;
            for (int source = 0; source < sources.length; source++) {
                order[--first] = source;
                advance(first);
            }
        } else if (first < order.length) {
            while (first + 1 < order.length && compareKey(sources[order[first + 1]]) == 0) {
                advance(first + 1);
            }
            advance(first);
        }
        if (first == order.length) {
            return false;
        }
        Entries lowest = sources[order[first]];
        show(lowest.bytes, lowest.at);
        return true;
    }

    /** Moves the source at that place, which is the first or the second, to its next entry and its new place. */
    private void advance(int place) {
        int source = order[place];
        Entries entries = sources[source];
        if (!entries.next()) {
            order[place] = order[first++];
            return;
        }
        int to = place;
        for (; to + 1 < order.length; to++) {
            int other = order[to + 1];
            int comparison = entries.compareKey(sources[other]);
            if (comparison < 0 || (comparison == 0 && source < other)) {
                break;
            }
            order[to] = other;
        }
        order[to] = source;
    }
}
