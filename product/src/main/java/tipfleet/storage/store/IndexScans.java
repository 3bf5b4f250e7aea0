package tipfleet.storage.store;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.storage.index.CountIndex;
import tipfleet.storage.index.Index;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.index.MergeRule;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.Gap;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.search.HistoryUnavailableException;

/**
 * Scans any index along a chain: in the runs as far as those are sealed, and otherwise in entries that it takes from block files.
 * Any thread may use it.
 */
final class IndexScans {
    /** Gives a scan the entries at a height that the runs lack, as far as the rest of its range has them. */
    @FunctionalInterface
    interface Blocks {
        List<RunEntry> find(long height, ScanRange rest);
    }

    private static final class Gaps {
        final Catalog catalog;
        private final Map<Index, List<Gap>> byKind = new ConcurrentHashMap<>();

        Gaps(Catalog catalog) {
            this.catalog = catalog;
        }

        List<Gap> of(Index kind) {
            List<Gap> known = byKind.get(kind);
            return known != null ? known : byKind.computeIfAbsent(kind, _ -> Gap.of(kind, catalog));
        }
    }

    private final SealedHistory sealed;
    private final BlockSearches blocks;
    private final WindowEvents events;
    private final EventReads eventReads;

    /** A catalog has thousands of runs, and changes about once a minute. */
    private volatile Gaps gaps = new Gaps(Catalog.EMPTY);

    IndexScans(SealedHistory sealed, BlockFiles files) {
        this.sealed = sealed;
        events = new WindowEvents(files);
        eventReads = new EventReads(files, events);
        blocks = new BlockSearches(files);
    }

    Blocks inFiles(Index kind, Bytes key, LongFunction<BlockInfo> blockAt) {
        return (height, rest) -> blocks.find(kind, blockAt.apply(height), key, rest);
    }

    WindowEvents events() {
        return events;
    }

    EventReads eventReads() {
        return eventReads;
    }

    /** The first of the index's gaps that a scan of the range would come to. */
    @Nullable
    @SuppressWarnings("ReferenceEquality") // Comparing two catalogs takes as long as finding the gaps.
    Gap firstGap(Index kind, ScanRange range) {
        Catalog catalog = sealed.catalog();
        Gaps known = gaps;
        if (known.catalog != catalog) {
            known = new Gaps(catalog);
            gaps = known;
        }
        List<Gap> all = known.of(kind);
        for (Gap gap : range.ascending() ? all : all.reversed()) {
            if (gap.meets(range)) {
                return gap;
            }
        }
        return null;
    }

    /**
     * How many sealed transactions name the account. An owner may have merged runs that this replica has not heard of, so the result may
     * reach above the top. For the same reason a search may find a run's subtotal, and then that of a wider run which includes it.
     */
    CountIndex.Subtotal count(Index counts, Address account, ScanRange down) {
        Deque<CountIndex.Subtotal> apart = new ArrayDeque<>();
        List<RunEntry> entries = new ArrayList<>();
        Bytes key = Bytes.wrap(account.toBytes());
        scan(counts, key, down, down.top(), inFiles(counts, key, sealed::block), entries::add);
        for (RunEntry entry : entries) {
            var some = CountIndex.Subtotal.read(
                    entry.height(), ByteBuffer.wrap(entry.value().array()));
            apart.removeIf(newer -> newer.highest() <= some.highest());
            if (!apart.isEmpty() && apart.getLast().lowest() <= some.highest()) {
                throw new HistoryUnavailableException("two runs of counts overlap at height " + some.highest(), null);
            }
            apart.add(some);
        }
        return new CountIndex.Subtotal(
                down.bottom(),
                apart.stream().mapToLong(CountIndex.Subtotal::highest).reduce(down.top(), Math::max),
                apart.stream().mapToLong(CountIndex.Subtotal::count).sum());
    }

    /** Every height of the range must be on the chain. */
    void scan(Index kind, Bytes key, ScanRange range, long sealedTop, Blocks inBlocks, Predicate<RunEntry> wantsMore) {
        if (kind.equals(Indexes.BLOCKS) || kind.mergeRule() == MergeRule.NEWEST || key.length() != kind.keyBytes()) {
            throw new IllegalArgumentException(kind + " has no list under the key " + key);
        }
        Gap gap = firstGap(kind, range.within(0, sealedTop));
        ScanRange covered = gap == null
                ? range
                : range.ascending() ? range.within(0, gap.first() - 1) : range.within(gap.last() + 1, range.top());
        if (scanCovered(kind, key, covered, sealedTop, inBlocks, wantsMore) && gap != null) {
            throw new NotIndexedException(kind, gap);
        }
    }

    /** Returns whether more entries are wanted than the range has. */
    private boolean scanCovered(
            Index kind, Bytes key, ScanRange range, long sealedTop, Blocks inBlocks, Predicate<RunEntry> wantsMore) {
        Queue<RunEntry> fromRuns = new ArrayDeque<>();
        boolean runsHaveMore = true;
        ScanRange rest = range;
        while (!rest.isEmpty() && rest.limit() > 0) {
            List<RunEntry> found = List.of();
            RunEntry entry = fromRuns.poll();
            if (entry != null && !rest.contains(entry.height())) {
                // Its block's file has given it already.
                continue;
            }
            if (entry != null && entry.index() != RunEntry.MORE) {
                found = List.of(entry);
                rest = rest.after(entry.height(), entry.index());
            } else if (entry != null || rest.start() > sealedTop) {
                long height = entry == null ? rest.start() : entry.height();
                found = inBlocks.find(height, rest);
                rest = rest.from(rest.beyond(height, height));
            } else if (runsHaveMore) {
                int asked = Math.min(rest.limit(), ScanRange.MOST_ENTRIES);
                fromRuns.addAll(
                        sealed.search(kind, key, rest.within(0, sealedTop).withLimit(asked)));
                runsHaveMore = fromRuns.size() == asked;
            } else {
                rest = rest.from(rest.beyond(0, sealedTop));
            }
            for (RunEntry each : found) {
                if (!wantsMore.test(each)) {
                    return false;
                }
            }
            rest = rest.withLimit(rest.limit() - found.size());
        }
        return rest.limit() > 0;
    }
}
