package tipfleet.storage.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.BlockIndex;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.search.OverlappedReads;

/** Finds the sealed transactions of a {@link HistoryPage}. Any thread may use it. */
final class SealedPages {
    private static final int CACHED_INDEXES = 8;

    /** Twice a full-size block's index. A larger one is not read beside others. */
    private static final int USUAL_INDEX_BYTES = 2 << 20;

    private record Loaded(BlockInfo block, BlockIndex index) {}

    /** An entry, and what was left of the range when the page came to it. */
    private record Step(RunEntry entry, ScanRange rest) {
        boolean needsBlock() {
            return entry.index() == RunEntry.MORE;
        }
    }

    private final SealedHistory sealed;
    private final BlockFiles files;

    /** For paging through the busiest accounts, whose runs leave most of each block to the block's own index. */
    private final AtomicReferenceArray<@Nullable Loaded> indexes = new AtomicReferenceArray<>(CACHED_INDEXES);

    SealedPages(SealedHistory sealed, BlockFiles files) {
        this.sealed = sealed;
        this.files = files;
    }

    /** Adds the transactions in a range of sealed heights, until the page is full. */
    void fill(HistoryPage page, ScanRange range) {
        Bytes key = Bytes.wrap(page.address.toBytes());
        ScanRange rest = range;
        for (boolean more = true; more && page.room() > 0 && !rest.isEmpty(); ) {
            int asked = Math.min(page.room(), ScanRange.MOST_ENTRIES);
            List<RunEntry> entries = sealed.search(Indexes.HISTORY, key, rest.withLimit(asked));
            more = entries.size() == asked;
            sealed.prefetchBlocks(entries);
            List<Step> steps = new ArrayList<>();
            for (RunEntry entry : entries) {
                long height = entry.height();
                if (rest.contains(height)) {
                    steps.add(new Step(entry, rest));
                    rest = steps.getLast().needsBlock()
                            ? rest.from(rest.beyond(height, height))
                            : rest.after(height, entry.index());
                }
            }
            take(steps, page);
        }
    }

    /** What one block's index gave tells how many more the page will need, and those are read side by side. */
    private void take(List<Step> steps, HistoryPage page) {
        Iterator<@Nullable List<TransactionPlace>> ahead = Collections.emptyIterator();
        int usual = page.room();
        for (int i = 0; i < steps.size() && page.room() > 0; i++) {
            Step step = steps.get(i);
            if (!step.needsBlock()) {
                page.add(List.of(TransactionPlace.of(sealed.block(step.entry().height()), step.entry())));
                continue;
            }
            if (!ahead.hasNext()) {
                List<Step> blocks = nextBlocks(steps.subList(i, steps.size()), page.room(), usual);
                ahead = OverlappedReads.each(
                                blocks,
                                blocks.size() == 1 ? Integer.MAX_VALUE : USUAL_INDEX_BYTES,
                                each -> placesOf(each, page))
                        .iterator();
            }
            List<TransactionPlace> found = Objects.requireNonNullElseGet(ahead.next(), () -> placesOf(step, page));
            usual = Math.max(1, found.size());
            page.add(found);
        }
    }

    /** The blocks that it takes to fill the room, if each gives so many. */
    private static List<Step> nextBlocks(List<Step> steps, int room, int each) {
        List<Step> blocks = new ArrayList<>();
        int left = room;
        for (int i = 0; i < steps.size() && left > 0 && blocks.size() < OverlappedReads.AT_ONCE; i++) {
            if (steps.get(i).needsBlock()) {
                blocks.add(steps.get(i));
                left -= each;
            } else {
                left--;
            }
        }
        return blocks;
    }

    private List<TransactionPlace> placesOf(Step step, HistoryPage page) {
        BlockInfo block = sealed.block(step.entry().height());
        int slot = (int) (block.height() % CACHED_INDEXES);
        try {
            BlockFile file = files.reader(block);
            Loaded loaded = indexes.get(slot);
            if (loaded == null || !loaded.block().equals(block)) {
                loaded = new Loaded(block, file.loadIndex());
                indexes.set(slot, loaded);
            }
            return page.placesIn(file, loaded.index(), step.rest());
        } catch (IOException e) {
            indexes.set(slot, null);
            throw files.failed(block, e);
        }
    }
}
