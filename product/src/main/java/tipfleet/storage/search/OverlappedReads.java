package tipfleet.storage.search;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.os.ColdReadException;
import tipfleet.runtime.os.ReadMeter;

/**
 * Makes one query's independent reads wait together. When one lacks something, the others still run, so that all their needs go in one
 * {@link Round} and the disk fetches all their pages at once. In turn, a thousand reads of the archive would outlast any deadline.
 */
public final class OverlappedReads {
    /** How many items to give {@link #each} at a time, when there are many more. */
    public static final int AT_ONCE = 32;

    /** A read starts again after each round, and its supplies are kept meanwhile. So a long one is better made by itself. */
    private static final int MOST_ROUNDS = 16;

    private static final long MOST_KEPT_BYTES = 48 << 20;

    private OverlappedReads() {}

    /**
     * The result of each read, which must have no side effects. It throws as the reads do.
     *
     * @param mostBytes a read that would take more may be given up, and gives null. That bounds the memory of all together, and the
     *     caller then makes that one by itself. With {@link Integer#MAX_VALUE} none is given up
     */
    public static <T, R> List<@Nullable R> each(List<T> items, int mostBytes, Function<T, @Nullable R> read) {
        QueryReads reads = QueryReads.current();
        // A suspending query's own meter stops it sooner than any cap would.
        boolean capped = mostBytes < Integer.MAX_VALUE && (reads == null || QueryReads.mayWait());
        Batch<T, R> batch = new Batch<>(items, capped ? item -> new Cap(mostBytes).run(() -> read.apply(item)) : read);
        if (reads == null || !reads.waitsHere()) {
            return batch.pass();
        }
        return reads.step(() -> capped && (batch.passes >= MOST_ROUNDS || reads.keptBytes() > MOST_KEPT_BYTES)
                ? batch.results
                : batch.pass());
    }

    private static final class Batch<T, R> {
        private final List<T> items;
        private final Function<T, @Nullable R> read;
        private final BitSet done = new BitSet();
        final List<@Nullable R> results;
        int passes;

        Batch(List<T> items, Function<T, @Nullable R> read) {
            this.items = items;
            this.read = read;
            results = new ArrayList<>(Collections.<@Nullable R>nCopies(items.size(), null));
        }

        /** Makes the reads that have not ended, and then stops if any of them did. */
        List<@Nullable R> pass() {
            passes++;
            RuntimeException stop = null;
            for (int i = done.nextClearBit(0); i < items.size(); i = done.nextClearBit(i + 1)) {
                try {
                    results.set(i, read.apply(items.get(i)));
                    done.set(i);
                } catch (NotCoveredException | ColdReadException e) {
                    stop = e;
                }
            }
            if (stop != null) {
                throw stop;
            }
            return results;
        }
    }

    private static final class Cap extends ReadMeter {
        private final LongConsumer queryMeter = ReadMeter.current();
        private long leftBytes;

        Cap(int mostBytes) {
            leftBytes = mostBytes;
        }

        <R> @Nullable R run(Supplier<@Nullable R> read) {
            try {
                return measure(() -> Optional.ofNullable(read.get())).orElse(null);
            } catch (Exceeded e) {
                if (!equals(e.cap)) {
                    throw e;
                }
                return null;
            }
        }

        @Override
        protected void charged(long bytes) {
            leftBytes -= bytes;
            if (leftBytes < 0) {
                throw new Exceeded(this);
            }
            queryMeter.accept(bytes);
        }
    }

    private static final class Exceeded extends RuntimeException {
        private static final long serialVersionUID = 1;

        final transient Cap cap;

        Exceeded(Cap cap) {
            super(null, null, false, false);
            this.cap = cap;
        }
    }
}
