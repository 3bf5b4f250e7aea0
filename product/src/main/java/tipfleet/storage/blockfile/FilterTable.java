package tipfleet.storage.blockfile;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The filters of the window's large blocks, side by side, so that one row says which blocks may have a key. Asking each block's own filter
 * would touch a page of memory for each. Any thread may use it.
 *
 * <p>A filter's words and the table's rows both divide the range of fingerprints evenly. A block's word in a row is the union of its own words
 * that overlap the row, so filling a column needs no keys. A column passes every key that its filter does, and about one other in 40.
 */
public final class FilterTable {
    /** A segment, the blocks that have yet to settle, and some forks. Further blocks are asked one by one. */
    static final int COLUMNS = 64;

    private static final int ROW_BITS = 15;
    private static final int ROWS = 1 << ROW_BITS;
    private static final int ROW_BYTES = COLUMNS * Long.BYTES;

    /** Smaller filters stay in the processor's caches. That is about 8,000 transactions. */
    private static final int LEAST_FILTER_BYTES = 16 << 10;

    /** One kind of key. It takes 16 MiB. */
    static final class Rows {
        private final MemorySegment words = Arena.ofAuto().allocate((long) ROWS * ROW_BYTES, ROW_BYTES);

        static int rowOf(long fingerprint) {
            return (int) (fingerprint >>> (Long.SIZE - ROW_BITS));
        }

        long word(int row, int column) {
            return words.getAtIndex(ValueLayout.JAVA_LONG, row * COLUMNS + column);
        }

        void prefetch(long fingerprint, Prefetcher ahead) {
            ahead.touch(words, (long) rowOf(fingerprint) * ROW_BYTES, ROW_BYTES);
        }

        private void fill(int column, BloomFilter filter) {
            for (int row = 0; row < ROWS; row++) {
                long first = (long) row << (Long.SIZE - ROW_BITS);
                words.setAtIndex(
                        ValueLayout.JAVA_LONG, row * COLUMNS + column, filter.union(first, first | (-1L >>> ROW_BITS)));
            }
        }
    }

    /** One block's place. Close it once, when no reader of the block is left. */
    public final class Column implements AutoCloseable {
        final int number;
        private final BlockIndex index;
        private final Rows transactionRows;
        private final Rows accountRows;

        private Column(int number, BlockIndex index, Rows transactionRows, Rows accountRows) {
            this.number = number;
            this.index = index;
            this.transactionRows = transactionRows;
            this.accountRows = accountRows;
        }

        /** The rows that have the filter of these keys, which must be the block's. */
        Rows rowsOf(KeyIndex keys) {
            return keys.equals(index.transactionKeys()) ? transactionRows : accountRows;
        }

        @Override
        public void close() {
            taken.accumulateAndGet(~(1L << number), (all, others) -> all & others);
        }
    }

    /** A bit for each column. */
    private final AtomicLong taken = new AtomicLong();

    private @Nullable Rows transactions;
    private @Nullable Rows accounts;

    /** Copies a block's filters. Null if the table is full, the block is small, or it is of format 1, which has a third filter. */
    public synchronized @Nullable Column add(BlockIndex index) {
        int number = Long.numberOfTrailingZeros(~taken.get());
        if (number == COLUMNS
                || index.transactionKeys().filter().sizeBytes() < LEAST_FILTER_BYTES
                || !index.accountKeys().equals(index.historyKeys())) {
            return null;
        }
        if (transactions == null || accounts == null) {
            transactions = new Rows();
            accounts = new Rows();
        }
        transactions.fill(number, index.transactionKeys().filter());
        accounts.fill(number, index.accountKeys().filter());
        taken.accumulateAndGet(1L << number, (all, added) -> all | added);
        return new Column(number, index, transactions, accounts);
    }
}
