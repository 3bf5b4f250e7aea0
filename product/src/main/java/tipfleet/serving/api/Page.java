package tipfleet.serving.api;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import tipfleet.storage.store.StoredTransaction;

/** Collects one page of a list. It looks one item further, so that the last page's {@code next} is null. */
final class Page<T> {
    /**
     * A page ends early once it holds this much, or one request for 100 huge transactions would stop any replica.
     * Where it ends depends only on the ledger, so replicas still agree (P1).
     */
    static final int MAX_DATA_BYTES = 16 << 20;

    private final int limit;
    private final ToIntFunction<T> weight;
    private final List<T> items = new ArrayList<>();
    private int dataBytes;
    private boolean more;

    Page(int limit, ToIntFunction<T> weight) {
        this.limit = limit;
        this.weight = weight;
    }

    static Page<StoredTransaction> ofTransactions(int limit) {
        return new Page<>(limit, stored -> stored.transaction().weightBytes());
    }

    /** Returns whether it wants to see another. */
    boolean offer(T item) {
        more = items.size() == limit || dataBytes >= MAX_DATA_BYTES;
        if (!more) {
            items.add(item);
            dataBytes += weight.applyAsInt(item);
        }
        return !more;
    }

    List<T> items() {
        return items;
    }

    /** The cursor at the last item, unless the list ends there. */
    @Nullable
    Cursor next(Function<T, Cursor> at) {
        return more ? at.apply(items.getLast()) : null;
    }
}
