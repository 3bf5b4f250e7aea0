package tipfleet.serving.query;

import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.search.OverlappedReads;
import tipfleet.storage.store.StoredTransaction;

/** A page of all the chain's transactions. */
public record ChainTransactionsRead(Paging paging) implements PageRead<StoredTransaction> {
    /** Any number of blocks in a row may be empty, so a page ends after so many. */
    private static final int MOST_BLOCKS = 1_024;

    private static final int SMALL_BLOCK_BYTES = 1 << 20;

    @Override
    public Lookup<Page<StoredTransaction>> page(ChainView chain) {
        ScanRange range = paging.range(chain);
        Long historyFrom = chain.historyFrom(paging.heights());
        PageBuilder<StoredTransaction> page = PageBuilder.ofTransactions(paging.limit());
        List<Long> heights = Heights.of(range).limit(MOST_BLOCKS).boxed().toList();
        boolean full = heights.stream()
                .gather(Gatherers.windowFixed(OverlappedReads.AT_ONCE))
                .anyMatch(some -> fill(page, chain, ChainView.overlapped(some, chain::header)));
        if (full || range.top() - range.bottom() < MOST_BLOCKS) {
            return Lookup.of(page.build(paging::at, historyFrom));
        }
        List<StoredTransaction> items = page.items();
        Cursor next = items.isEmpty()
                ? paging.at(chain.header(heights.getLast()), paging.ascending() ? Integer.MAX_VALUE : 0)
                : paging.at(items.getLast());
        return Lookup.of(new Page<>(items, next, historyFrom));
    }

    /** Offers the blocks' transactions, and returns whether the page is full. The blocks that it has room for are read side by side. */
    private boolean fill(PageBuilder<StoredTransaction> page, ChainView chain, List<BlockHeader> blocks) {
        Iterator<@Nullable List<StoredTransaction>> ahead = Collections.emptyIterator();
        for (int i = 0; i < blocks.size() && !page.isFull(); i++) {
            if (!ahead.hasNext()) {
                int end = i;
                for (int room = page.room();
                        end < blocks.size() && blocks.get(end).transactionCount() <= room;
                        end++) {
                    room -= blocks.get(end).transactionCount();
                }
                ahead = OverlappedReads.each(blocks.subList(i, end), SMALL_BLOCK_BYTES, block -> whole(block, chain))
                        .iterator();
            }
            List<StoredTransaction> small = ahead.hasNext() ? ahead.next() : null;
            if (small == null) {
                BlockTransactionsRead.fill(page, chain.snapshot(), blocks.get(i), paging);
            } else {
                boolean _ = small.stream().allMatch(page::offer);
            }
        }
        return page.isFull();
    }

    private List<StoredTransaction> whole(BlockHeader block, ChainView chain) {
        PageBuilder<StoredTransaction> all = new PageBuilder<>(block.transactionCount(), _ -> 0);
        BlockTransactionsRead.fill(all, chain.snapshot(), block, paging);
        return all.items();
    }

    @Override
    public String label() {
        return "transactions";
    }
}
