package tipfleet.storage.search;

import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Says whether the present thread's reads may wait for an owner or the archive, and until when. By default none may. */
public final class SlowReads {
    private static final ScopedValue<Optional<LongSupplier>> DEADLINE_NANOS = ScopedValue.newInstance();

    private static final ScopedValue<Boolean> ONLY_HERE = ScopedValue.newInstance();

    private SlowReads() {}

    /** Runs a query that may not even begin to ask owners. It throws {@link NotCoveredException} where it would. */
    public static <T> T onlyHere(Supplier<T> query) {
        return ScopedValue.where(ONLY_HERE, true).call(query::get);
    }

    /** Call it before asking an owner. */
    public static void requireOwners() {
        if (ONLY_HERE.isBound()) {
            throw new NotCoveredException();
        }
    }

    /**
     * Runs a query whose reads may wait, best on a virtual thread. A read that cannot finish by the deadline throws
     * {@link HistoryUnavailableException}.
     *
     * @param deadlineNanos by {@link System#nanoTime}
     */
    public static <T> T allow(long deadlineNanos, Supplier<T> query) {
        return allow(() -> deadlineNanos, query);
    }

    /** The same, with a deadline that is asked for before each wait, on any thread that reads for the query. */
    public static <T> T allow(LongSupplier deadlineNanos, Supplier<T> query) {
        return ScopedValue.where(DEADLINE_NANOS, Optional.of(deadlineNanos)).call(query::get);
    }

    /** Runs a part of such a query with reads that may not wait after all. */
    static <T> T forbid(Supplier<T> part) {
        return ScopedValue.where(DEADLINE_NANOS, Optional.empty()).call(part::get);
    }

    public static boolean areAllowed() {
        return DEADLINE_NANOS.orElse(Optional.empty()).isPresent();
    }

    /** Throws {@link NotCoveredException} if this thread must not wait. */
    public static long deadlineNanos() {
        return deadline().getAsLong();
    }

    /** What gives {@link #deadlineNanos}, for other threads that read for the same query. It throws alike. */
    static LongSupplier deadline() {
        if (!areAllowed()) {
            throw new NotCoveredException();
        }
        return DEADLINE_NANOS.get().orElseThrow();
    }

    /** How long a read may still wait. Throws if it may not. */
    public static Duration timeLeft() {
        long left = deadlineNanos() - System.nanoTime();
        if (left <= 0) {
            throw new HistoryUnavailableException("old history was not read in time", null);
        }
        return Duration.ofNanos(left);
    }
}
