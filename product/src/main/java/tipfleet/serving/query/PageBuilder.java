package tipfleet.serving.query;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import tipfleet.storage.store.StoredTransaction;

/** Collects one page of a list. It looks one item further, so that the last page's {@code next} is null. */
final class PageBuilder<T> {

    private final int limit;
    private final ToIntFunction<T> weight;
    private final List<T> items = new ArrayList<>();
    private int dataBytes;
    private boolean more;

    PageBuilder(int limit, ToIntFunction<T> weight) {
        this.limit = limit;
        this.weight = weight;
    }

    static PageBuilder<StoredTransaction> ofTransactions(int limit) {
        return new PageBuilder<>(limit, stored -> stored.transaction().weightBytes());
    }

    /** Returns whether it wants to see another. */
    boolean offer(T item) {
        more = items.size() == limit || dataBytes >= Page.MAX_DATA_BYTES;
        if (!more) {
            items.add(item);
            dataBytes += weight.applyAsInt(item);
        }
        return !more;
    }

    /** Offers them in turn, and returns whether it has taken all. */
    boolean offerAll(List<T> offered) {
        for (T item : offered) {
            if (!offer(item)) {
                return false;
            }
        }
        return true;
    }

    int room() {
        return limit - items.size();
    }

    /** Whether it has turned an item away. */
    boolean isFull() {
        return more;
    }

    List<T> items() {
        return items;
    }

    /** The page, with the cursor that {@code at} gives for its last item unless the list ends there. */
    Page<T> build(Function<T, Cursor> at, @Nullable Long historyFrom) {
        return new Page<>(items, more ? at.apply(items.getLast()) : null, historyFrom);
    }
}
