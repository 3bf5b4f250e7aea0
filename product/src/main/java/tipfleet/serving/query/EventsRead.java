package tipfleet.serving.query;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.store.StoredTransaction;

/** A page of the logs or transfers that match a pattern, by height, index and position. */
public record EventsRead<T>(EventPattern<T> pattern, Paging paging) implements PageRead<Placed<T>> {
    /** The index knows one condition of a pattern. A page ends after so many transactions that fail the others. */
    private static final int MOST_MISSES = 2_000;

    @Override
    public Lookup<Page<Placed<T>>> page(ChainView chain) {
        return Lookup.of(new Filling<>(pattern, paging, chain).page());
    }

    @Override
    public String label() {
        return pattern.label();
    }

    @Override
    public ReadKey key() {
        return pattern.readKey();
    }

    private static final class Filling<T> {
        private final EventPattern<T> pattern;
        private final Paging paging;
        private final ChainView chain;
        private final EventSearch search;
        private final List<Placed<T>> items = new ArrayList<>();
        private @Nullable StoredTransaction reached;
        private int position;
        private int misses;
        private long bytes;
        private boolean more;

        Filling(EventPattern<T> pattern, Paging paging, ChainView chain) {
            this.pattern = pattern;
            this.paging = paging;
            this.chain = chain;
            ScanRange rest = paging.range(chain);
            // The cursor's own transaction may have more.
            int past = Math.clamp(rest.pastIndex() + (rest.ascending() ? -1L : 1L), -1, Integer.MAX_VALUE);
            search = new EventSearch(
                    chain,
                    pattern.keys(),
                    new ScanRange(rest.bottom(), rest.top(), rest.ascending(), past, rest.limit()));
        }

        Page<Placed<T>> page() {
            search.run(this::offer);
            Cursor next = more && reached != null
                    ? new Cursor(paging.list(), BlockName.of(reached.block()), reached.index(), position)
                    : null;
            return new Page<>(items, next, chain.historyFrom(paging.heights()));
        }

        private boolean offer(StoredTransaction stored) {
            List<Placed<T>> matches = matches(stored);
            if (matches.isEmpty() && (isAtCursor(stored) || !search.isFiled(stored))) {
                return true;
            }
            // An item keeps its whole transaction in memory.
            more = misses == MOST_MISSES || bytes >= Page.MAX_DATA_BYTES;
            bytes += stored.transaction().weightBytes();
            if (matches.isEmpty() && !more) {
                misses++;
                // A cursor must live exactly as long as its last item's block.
                reached = items.isEmpty() ? stored : reached;
            }
            for (Placed<T> match : paging.ascending() ? matches : matches.reversed()) {
                more |= items.size() == paging.limit();
                if (!more) {
                    items.add(match);
                    reached = stored;
                    position = match.position();
                }
            }
            return !more;
        }

        private List<Placed<T>> matches(StoredTransaction stored) {
            Cursor cursor = isAtCursor(stored) ? paging.cursor() : null;
            List<Placed<T>> matches = new ArrayList<>();
            pattern.forEachMatch(stored, (item, at) -> {
                if (cursor == null || (paging.ascending() ? at > cursor.position() : at < cursor.position())) {
                    matches.add(new Placed<>(stored, at, item));
                }
            });
            return matches;
        }

        private boolean isAtCursor(StoredTransaction stored) {
            Cursor cursor = paging.cursor();
            return cursor != null
                    && cursor.index() == stored.index()
                    && cursor.block().height() == stored.block().height();
        }
    }
}
