package tipfleet.serving.query;

import java.util.List;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.search.OverlappedReads;
import tipfleet.storage.store.StoredTransaction;

/** A page of all the chain's transactions. */
public record ChainTransactionsRead(Paging paging) implements PageRead<StoredTransaction> {
    /** Any number of blocks in a row may be empty, so a page ends after so many. */
    private static final int MOST_BLOCKS = 1_024;

    @Override
    public Lookup<Page<StoredTransaction>> page(ChainView chain) {
        ScanRange range = paging.range(chain);
        Long historyFrom = chain.historyFrom(paging.heights());
        PageBuilder<StoredTransaction> page = PageBuilder.ofTransactions(paging.limit());
        List<Long> heights = Heights.of(range).limit(MOST_BLOCKS).boxed().toList();
        boolean full = OverlappedReads.all(heights, chain::header).anyMatch(block -> {
            BlockTransactionsRead.fill(page, chain.snapshot(), block, paging);
            return page.isFull();
        });
        if (full || range.top() - range.bottom() < MOST_BLOCKS) {
            return Lookup.of(page.build(paging::at, historyFrom));
        }
        List<StoredTransaction> items = page.items();
        Cursor next = paging.mayPassOver(items)
                ? paging.at(chain.header(heights.getLast()), paging.ascending() ? Integer.MAX_VALUE : 0)
                : paging.at(items.getLast());
        return Lookup.of(new Page<>(items, next, historyFrom));
    }

    @Override
    public String label() {
        return "transactions";
    }
}
