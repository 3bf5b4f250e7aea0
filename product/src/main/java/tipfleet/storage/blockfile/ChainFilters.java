package tipfleet.storage.blockfile;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The filters of a chain of blocks, for one kind of key. Any thread may use it while it holds the blocks' indexes.
 *
 * <p>Asking a filter is one load from main memory, and nearly all of its cost is the wait for that. So they are asked, and
 * prefetched, a group at a time.
 */
public final class ChainFilters {
    /** About as many loads as a core keeps in flight. Most look-ups that succeed do so in the first group. */
    private static final int GROUP = 16;

    private final KeyIndex[] indexes;
    private final BloomFilter[] filters;

    public ChainFilters(List<BlockIndex> chain, Function<BlockIndex, KeyIndex> kind) {
        indexes = chain.stream().map(kind).toArray(KeyIndex[]::new);
        filters = Stream.of(indexes).map(KeyIndex::filter).toArray(BloomFilter[]::new);
    }

    /** Follows a look-up into the first block before place {@code to} that may have the key. */
    public void prefetch(Key key, int to, Prefetcher ahead) {
        prefetch(key, 0, to, ahead);
    }

    private void prefetch(Key key, int from, int to, Prefetcher ahead) {
        int end = Math.min(to, from + GROUP);
        for (int place = from; place < end; place++) {
            filters[place].prefetch(key.fingerprint(), ahead);
        }
        ahead.then(() -> {
            int passed = BloomFilter.askAll(filters, from, end, key.fingerprint());
            if (passed != 0) {
                indexes[from + Integer.numberOfTrailingZeros(passed)].prefetch(key, ahead);
            } else if (end < to) {
                prefetch(key, end, to, ahead);
            }
        });
    }

    /** Follows a look-up into each of the first so many blocks in that range that may have the key. */
    public void prefetchEach(Key key, int from, int to, int blocks, Prefetcher ahead) {
        Candidates places = candidates(key, from, to);
        for (int left = blocks; left > 0 && places.hasNext(); left--) {
            indexes[places.next()].prefetch(key, ahead);
        }
    }

    /** The blocks that may have the key, from place {@code from} in the chain up to, but not including, {@code to}. */
    public Candidates candidates(Key key, int from, int to) {
        return new Candidates(key.fingerprint(), from, to);
    }

    /** Places in the chain, in rising order. */
    public final class Candidates {
        private final long fingerprint;
        private final int end;
        private int groupStart;
        private int groupEnd;

        /** A bit for each of the group's candidates that has not been given yet. */
        private int passed;

        private Candidates(long fingerprint, int from, int to) {
            this.fingerprint = fingerprint;
            this.groupEnd = from;
            this.end = to;
        }

        public boolean hasNext() {
            while (passed == 0 && groupEnd < end) {
                groupStart = groupEnd;
                groupEnd = Math.min(end, groupStart + GROUP);
                passed = BloomFilter.askAll(filters, groupStart, groupEnd, fingerprint);
            }
            return passed != 0;
        }

        /** Call it once after each {@link #hasNext} that returned true. */
        public int next() {
            int place = groupStart + Integer.numberOfTrailingZeros(passed);
            passed &= passed - 1;
            return place;
        }
    }
}
