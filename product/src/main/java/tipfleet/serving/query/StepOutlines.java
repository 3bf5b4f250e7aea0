package tipfleet.serving.query;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a replica remembers of the steps in which it has read long lists, so that a numbered page need not read all rows before it. An
 * outline says just what reading its step would, so no answer depends on which are remembered. Any thread may use it.
 */
public final class StepOutlines {
    /** An outline of 1,000 items takes 36 KB. */
    private static final int REMEMBERED = 128;

    /** An item's place on the chain, and whether the list shows it. */
    public record Item(long height, int index, int position, boolean shown) {}

    /**
     * A step without its transactions.
     *
     * @param next null if the list ends there
     * @param transactions like {@code bytes}, what the step takes of a request's budgets
     */
    public record Outline(List<Item> items, @Nullable Cursor next, int transactions, long bytes) {}

    /** All that decides a step, but for the highest block that it could see. */
    private record Key(
            Object list,
            long after,
            boolean ascending,
            int limit,
            @Nullable Cursor cursor,
            long firstHeight) {}

    private record Known(Outline outline, BlockName top) {}

    private final Cache<Key, Known> known = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(REMEMBERED)
            .build();

    /** The outline of that step on that chain, or null. Two lists that are equal must have the same items. */
    public @Nullable Outline find(Object list, Paging step, ChainView chain) {
        Known found = known.getIfPresent(key(list, step, chain));
        if (found == null) {
            return null;
        }
        long top = top(step, chain);
        // Later blocks add to the end of a rising list, which a step with a successor has not reached.
        boolean fits = (step.ascending() && found.outline().next() != null)
                ? top >= found.top().height()
                : top == found.top().height();
        return fits && found.top().isOnChain(chain.snapshot()) ? found.outline() : null;
    }

    /** Keeps the outline of a step that has been read from that chain. */
    public void remember(Object list, Paging step, ChainView chain, Outline outline) {
        if (!outline.items().isEmpty()) {
            known.put(key(list, step, chain), new Known(outline, BlockName.of(chain.header(top(step, chain)))));
        }
    }

    private static long top(Paging step, ChainView chain) {
        return step.heights().highestUpTo(chain.tip().height());
    }

    private static Key key(Object list, Paging step, ChainView chain) {
        return new Key(
                list, step.heights().after(), step.ascending(), step.limit(), step.cursor(), chain.firstHeight());
    }
}
