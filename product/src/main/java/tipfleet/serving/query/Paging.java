package tipfleet.serving.query;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.store.StoredTransaction;

/**
 * Which page of a list is asked for.
 *
 * @param list names the list in that order
 * @param cursor where the page before ended
 */
public record Paging(
        Cursor.ListName list,
        Heights heights,
        boolean ascending,
        int limit,
        @Nullable Cursor cursor) {
    /** What is left of the chain for this page. Its limit is one more than the page's, to tell whether another follows. */
    ScanRange range(ChainView chain) {
        long top = heights.highestUpTo(chain.tip().height());
        if (top <= heights.after()) {
            return ScanRange.up(0, -1, 0);
        }
        long bottom = Math.max(heights.after() + 1, chain.firstHeight());
        ScanRange all = ascending ? ScanRange.up(bottom, top, limit + 1) : ScanRange.down(top, bottom, limit + 1);
        if (cursor == null) {
            return all;
        }
        long height = cursor.block().height();
        return all.contains(height) ? all.after(height, cursor.index()) : all.from(height);
    }

    Cursor at(BlockHeader block, int index) {
        return new Cursor(list, BlockName.of(block), index);
    }

    Cursor at(StoredTransaction last) {
        return at(last.block(), last.index());
    }

    // Written out, since caches compare it for every history query: see journal/query-layer.md.
    @Override
    public boolean equals(Object other) {
        return other instanceof Paging that
                && limit == that.limit
                && ascending == that.ascending
                && heights.equals(that.heights)
                && list.equals(that.list)
                && Objects.equals(cursor, that.cursor);
    }

    @Override
    public int hashCode() {
        return 31 * (31 * heights.hashCode() + Objects.hashCode(cursor)) + (ascending ? -limit : limit);
    }
}
