package tipfleet.storage.blockfile;

import java.io.IOException;

/** Searches sorted keys that are usually spread evenly. It gallops from a guess, so it reads few cache lines. */
public final class EvenSearch {
    private static final int FIRST_STEP = 4;

    /** True up to some place, and false after it. */
    @FunctionalInterface
    public interface Test {
        boolean at(int place) throws IOException;
    }

    private EvenSearch() {}

    /** The last of so many places that passes, or else 0. The worst guess doubles the probes of a binary search. */
    public static int lastPassing(int places, int guess, Test test) throws IOException {
        int low = 0;
        int high = places;
        for (int probe = guess, step = FIRST_STEP; probe > low && probe < high; step *= 2) {
            if (test.at(probe)) {
                low = probe;
                probe += step;
            } else {
                high = probe;
                probe -= step;
            }
        }
        while (high - low > 1) {
            int middle = (low + high) >>> 1;
            if (test.at(middle)) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
