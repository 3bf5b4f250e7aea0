package tipfleet.runtime.os;

import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Hears what a query is about to read, and may stop it by throwing. That is how a query which turns out to be costly
 * leaves the threads of cheap ones, and how one whose client has gone is cancelled. Interrupts will not do for that,
 * since they close the files that other queries are reading.
 */
public abstract class ReadMeter {
    /** Making an object of an index's entry, and using it, is about as much work as reading so many bytes. */
    public static final int ENTRY_BYTES = 128;

    private static final ScopedValue<ReadMeter> CURRENT = ScopedValue.newInstance();

    /**
     * Call it before reading or parsing this many bytes, cached or not, and let whatever it throws pass. Outside a query
     * it does nothing.
     */
    public static void charge(long bytes) {
        if (CURRENT.isBound()) {
            CURRENT.get().charged(bytes);
        }
    }

    /** What {@link #charge} does on this thread, for other threads that read for the same query. */
    public static LongConsumer current() {
        return CURRENT.isBound() ? CURRENT.get()::charged : _ -> {};
    }

    /** Runs the query on this thread, with its reads charged to this meter. */
    public final <T> T measure(Supplier<T> query) {
        return ScopedValue.where(CURRENT, this).call(query::get);
    }

    /** Adds what {@link #measure} binds to those bindings. */
    public final ScopedValue.Carrier within(ScopedValue.Carrier scope) {
        return scope.where(CURRENT, this);
    }

    protected abstract void charged(long bytes);
}
