package tipfleet.serving.api;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.storage.store.StoredTransaction;

/** Collects one page of transactions. It looks one item further, so that the last page's {@code next} is null. */
final class Page {
    /**
     * A page ends early once it holds this much, or one request for 100 huge transactions would stop any replica.
     * Where it ends depends only on the ledger, so replicas still agree (P1).
     */
    static final int MAX_DATA_BYTES = 16 << 20;

    private final int limit;
    private final List<StoredTransaction> items = new ArrayList<>();
    private int dataBytes;
    private boolean more;

    Page(int limit) {
        this.limit = limit;
    }

    /** Returns whether it wants to see another. */
    boolean offer(StoredTransaction item) {
        more = items.size() == limit || dataBytes >= MAX_DATA_BYTES;
        if (!more) {
            items.add(item);
            dataBytes += item.transaction().data().length()
                    + item.transaction().ethereum().length();
        }
        return !more;
    }

    List<StoredTransaction> items() {
        return items;
    }

    @Nullable
    Cursor next() {
        return more ? Cursor.at(items.getLast()) : null;
    }
}
