package tipfleet.storage.search;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.os.Parallel;
import tipfleet.runtime.os.ReadMeter;

/**
 * Makes one query's independent reads of old history side by side. In turn, a thousand reads of the archive at 20 ms each
 * would outlast any deadline. Reads that this disk can answer stay on the query's thread, at its priority.
 */
public final class OverlappedReads {
    /** How many items to give {@link #each} at a time, when there are many more. */
    public static final int AT_ONCE = 32;

    private OverlappedReads() {}

    /**
     * The result of each read, which must have no side effects. It throws as the reads do, and only when all have ended.
     *
     * @param mostBytes a read that would take more is given up, and gives null. That bounds the memory of all together, and
     *     the caller then makes that one by itself
     */
    public static <T, R> List<@Nullable R> each(List<T> items, int mostBytes, Function<T, @Nullable R> read) {
        LongConsumer queryMeter = ReadMeter.current();
        List<@Nullable R> results = new ArrayList<>();
        Map<Integer, CompletableFuture<Optional<R>>> waiting = new HashMap<>();
        try {
            for (T item : items) {
                Supplier<Optional<R>> capped = () -> new Cap(mostBytes, queryMeter).run(() -> read.apply(item));
                try {
                    results.add(SlowReads.forbid(capped).orElse(null));
                } catch (NotCoveredException e) {
                    LongSupplier deadlineNanos = SlowReads.deadline();
                    waiting.put(results.size(), Parallel.start(capped, each -> {
                        awaitOwners(e);
                        return SlowReads.allow(deadlineNanos, each);
                    }));
                    results.add(null);
                }
            }
            waiting.forEach((index, result) -> results.set(index, result.join().orElse(null)));
            return results;
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException failure ? failure : e;
        } finally {
            // The caller's pin of the snapshot must outlast every read.
            waiting.values().forEach(result -> result.handle((_, _) -> true).join());
        }
    }

    /** The first try may have asked them already. */
    private static void awaitOwners(NotCoveredException firstTry) throws IOException {
        CompletableFuture<?> arrival = firstTry.arrival();
        if (arrival != null) {
            Parallel.await(arrival);
        }
    }

    private static final class Cap extends ReadMeter {
        private final int mostBytes;
        private final LongConsumer queryMeter;

        /** A read may itself overlap several. */
        private final AtomicLong bytes = new AtomicLong();

        Cap(int mostBytes, LongConsumer queryMeter) {
            this.mostBytes = mostBytes;
            this.queryMeter = queryMeter;
        }

        <R> Optional<R> run(Supplier<@Nullable R> read) {
            try {
                return measure(() -> Optional.ofNullable(read.get()));
            } catch (Exceeded e) {
                if (!equals(e.cap)) {
                    throw e;
                }
                return Optional.empty();
            }
        }

        @Override
        protected void charged(long more) {
            if (bytes.addAndGet(more) > mostBytes) {
                throw new Exceeded(this);
            }
            queryMeter.accept(more);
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
