package tipfleet.storage.blockfile;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The filters of a chain of blocks, for one kind of key. Any thread may use it while it holds the blocks' indexes.
 *
 * <p>Asking a filter is one load from main memory, and nearly all of its cost is the wait for that. So a block is asked through its column
 * of the {@link FilterTable} if it has one, and blocks are asked, and prefetched, a group at a time.
 */
public final class ChainFilters {
    private static final int GROUP = Integer.SIZE;
    private static final int NO_COLUMN = -1;

    private final KeyIndex[] indexes;
    private final BloomFilter[] filters;
    private final int[] columns;
    private FilterTable.@Nullable Rows rows;

    /** @param inTable for each block, its column of one table, or null */
    public ChainFilters(
            List<BlockIndex> chain, List<FilterTable.@Nullable Column> inTable, Function<BlockIndex, KeyIndex> kind) {
        indexes = chain.stream().map(kind).toArray(KeyIndex[]::new);
        filters = Stream.of(indexes).map(KeyIndex::filter).toArray(BloomFilter[]::new);
        columns = new int[indexes.length];
        for (int place = 0; place < columns.length; place++) {
            FilterTable.Column column = inTable.get(place);
            columns[place] = column == null ? NO_COLUMN : column.number;
            rows = column == null ? rows : column.rowsOf(indexes[place]);
        }
    }

    /** Follows a look-up into the first block before place {@code to} that may have the key. */
    public void prefetch(Key key, int to, Prefetcher ahead) {
        if (rows != null) {
            rows.prefetch(key.fingerprint(), ahead);
        }
        prefetch(key, 0, to, ahead);
    }

    private void prefetch(Key key, int from, int to, Prefetcher ahead) {
        int end = Math.min(to, from + GROUP);
        for (int place = from; place < end; place++) {
            if (columns[place] == NO_COLUMN) {
                filters[place].prefetch(key.fingerprint(), ahead);
            }
        }
        ahead.then(() -> {
            int passed = ask(from, end, key.fingerprint());
            if (passed != 0) {
                prefetchBlock(from + Integer.numberOfTrailingZeros(passed), key, ahead);
            } else if (end < to) {
                prefetch(key, end, to, ahead);
            }
        });
    }

    /** Follows a look-up into each of the first so many blocks in that range that may have the key. */
    public void prefetchEach(Key key, int from, int to, int blocks, Prefetcher ahead) {
        Candidates places = candidates(key, from, to);
        for (int left = blocks; left > 0 && places.hasNext(); left--) {
            prefetchBlock(places.next(), key, ahead);
        }
    }

    /** The blocks that may have the key, from place {@code from} in the chain up to, but not including, {@code to}. */
    public Candidates candidates(Key key, int from, int to) {
        return new Candidates(key.fingerprint(), from, to);
    }

    /** A look-up in a block begins with its own filter. */
    private void prefetchBlock(int place, Key key, Prefetcher ahead) {
        filters[place].prefetch(key.fingerprint(), ahead);
        indexes[place].prefetch(key, ahead);
    }

    /** A bit for each block of a group that may have the key, with the lowest for that at {@code from}. */
    private int ask(int from, int to, long fingerprint) {
        long bits = BloomFilter.bits(fingerprint);
        int row = FilterTable.Rows.rowOf(fingerprint);
        int passed = 0;
        for (int place = from; place < to; place++) {
            long word = rows == null || columns[place] == NO_COLUMN
                    ? filters[place].word(fingerprint)
                    : rows.word(row, columns[place]);
            // Only zero has 64 trailing zeros.
            passed |= Long.numberOfTrailingZeros(bits & ~word) >>> 6 << (place - from);
        }
        return passed;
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
                passed = ask(groupStart, groupEnd, fingerprint);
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
