package tipfleet.serving.query;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.storage.blockfile.EventKey;
import tipfleet.storage.index.Postings;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.search.OverlappedReads;
import tipfleet.storage.store.Snapshot;
import tipfleet.storage.store.StoredTransaction;

/**
 * Reads the transactions that are filed under any of some keys, in a range's order. It may also give neighbours of
 * those, and replicas differ in which, so nothing of an answer may depend on a transaction unless it {@link #isFiled}.
 */
public final class EventSearch {
    /** Blocks asked of the index at first. Each later scan of a key asks for more. */
    private static final int FIRST_BLOCKS = 8;

    private static final int MOST_BLOCKS = 256;

    /** Bounds what is held for all keys together. */
    private static final int MOST_QUEUED = 8_192;

    private static final int LONGEST_SPAN = 32;
    private static final int SPANS_AT_ONCE = 64;
    private static final int USUAL_SPAN_BYTES = 512 << 10;

    /** Neighbours in one block, which take one read. */
    private record Span(long height, int first, int count, Postings postings) {}

    private final ChainView chain;
    private final Set<EventKey> keys;
    private final ScanRange range;
    private final BiFunction<EventKey, ScanRange, List<RunEntry>> postings;
    private final ObjLongConsumer<BitSet> narrowing;
    private final List<KeyScan> scans = new ArrayList<>();
    private final Deque<Span> spans = new ArrayDeque<>();

    /** Those of the block that was read last. */
    private Snapshot.@Nullable Ranges ranges;

    private long rangesHeight;

    /** The range's limit says about how many transactions will be wanted. */
    public EventSearch(ChainView chain, List<EventKey> keys, ScanRange range) {
        this(chain, keys, range, chain.snapshot()::postings, (_, _) -> {});
    }

    /** @param narrowing clears, among the indexes of the transactions at a height, those that need not be read */
    EventSearch(
            ChainView chain,
            List<EventKey> keys,
            ScanRange range,
            BiFunction<EventKey, ScanRange, List<RunEntry>> postings,
            ObjLongConsumer<BitSet> narrowing) {
        this.postings = postings;
        this.narrowing = narrowing;
        this.chain = chain;
        this.keys = Set.copyOf(keys);
        this.range = range;
        for (EventKey key : keys) {
            scans.add(new KeyScan(key));
        }
    }

    public boolean isFiled(StoredTransaction stored) {
        List<EventKey> own = new ArrayList<>();
        EventKey.forEach(stored.transaction(), own::add);
        return own.stream().anyMatch(keys::contains);
    }

    /** A transaction comes without its {@code ethereum} member if that does not count. */
    public void run(Predicate<StoredTransaction> wantsMore) {
        for (int wanted = range.limit(); ; wanted = Math.min(2 * wanted, SPANS_AT_ONCE * LONGEST_SPAN)) {
            List<Span> batch = nextSpans(wanted);
            if (batch.isEmpty()) {
                return;
            }
            List<@Nullable List<StoredTransaction>> small =
                    OverlappedReads.each(batch, USUAL_SPAN_BYTES, span -> read(span, span.first(), span.count()));
            for (int i = 0; i < batch.size(); i++) {
                List<StoredTransaction> whole = small.get(i);
                if (!(whole != null ? whole.stream() : oneAtATime(batch.get(i))).allMatch(wantsMore)) {
                    return;
                }
            }
        }
    }

    private Stream<StoredTransaction> oneAtATime(Span span) {
        return inOrder(IntStream.range(span.first(), span.first() + span.count())
                        .boxed()
                        .toList())
                .stream()
                .flatMap(index -> read(span, index, 1).stream());
    }

    private List<StoredTransaction> read(Span span, int first, int count) {
        if (ranges == null || rangesHeight != span.height()) {
            ranges = chain.snapshot().ranges(chain.header(span.height()));
            rangesHeight = span.height();
        }
        List<StoredTransaction> read = inOrder(ranges.read(first, count));
        return span.postings().hasMembers()
                ? read
                : read.stream()
                        .map(each -> new StoredTransaction(
                                each.block(), each.index(), span.postings().counted(each.transaction())))
                        .toList();
    }

    private List<Span> nextSpans(int transactions) {
        List<Span> batch = new ArrayList<>();
        for (int taken = 0; taken < transactions && batch.size() < SPANS_AT_ONCE; ) {
            if (!spans.isEmpty()) {
                batch.add(spans.remove());
                taken += batch.getLast().count();
            } else if (!queueNextBlock()) {
                break;
            }
        }
        return batch;
    }

    private boolean queueNextBlock() {
        List<KeyScan> empty = new ArrayList<>(scans);
        empty.removeIf(scan -> !scan.queued.isEmpty() || !scan.hasMore);
        Iterator<List<RunEntry>> found = ChainView.overlapped(empty, scan -> postings.apply(scan.key, scan.rest))
                .iterator();
        for (KeyScan scan : empty) {
            scan.add(found.next());
        }
        scans.removeIf(scan -> scan.queued.isEmpty());
        if (scans.isEmpty()) {
            return false;
        }
        LongStream heights =
                scans.stream().mapToLong(scan -> scan.queued.element().height());
        long height = (range.ascending() ? heights.min() : heights.max()).orElseThrow();
        List<Postings> ofKeys = scans.stream()
                .filter(scan -> scan.queued.element().height() == height)
                .map(scan -> Postings.decode(scan.queued.remove().value()))
                .toList();
        BitSet union = new BitSet();
        ofKeys.forEach(postings -> union.or(postings.transactions()));
        narrowing.accept(union, height);
        queueSpans(height, new Postings(union, ofKeys.getFirst().hasMembers()));
        return true;
    }

    private void queueSpans(long height, Postings postings) {
        BitSet wanted = postings.transactions();
        int past = Math.min(range.pastIndex(), wanted.length());
        int lowest = height == range.start() && range.ascending() ? past + 1 : 0;
        int end = height == range.start() && !range.ascending() ? past : wanted.length();
        List<Span> ofBlock = new ArrayList<>();
        for (int first = wanted.nextSetBit(lowest); first >= 0 && first < end; ) {
            int count = Math.min(LONGEST_SPAN, Math.min(end, wanted.nextClearBit(first)) - first);
            ofBlock.add(new Span(height, first, count, postings));
            first = wanted.nextSetBit(first + count);
        }
        spans.addAll(inOrder(ofBlock));
    }

    private <T> List<T> inOrder(List<T> rising) {
        return range.ascending() ? rising : rising.reversed();
    }

    private final class KeyScan {
        final EventKey key;
        final Queue<RunEntry> queued = new ArrayDeque<>();
        ScanRange rest = range.ascending()
                ? ScanRange.up(range.bottom(), range.top(), capped(FIRST_BLOCKS))
                : ScanRange.down(range.top(), range.bottom(), capped(FIRST_BLOCKS));
        boolean hasMore = !range.isEmpty();

        KeyScan(EventKey key) {
            this.key = key;
        }

        void add(List<RunEntry> found) {
            queued.addAll(found);
            hasMore = found.size() == rest.limit();
            if (hasMore) {
                rest = rest.after(found.getLast().height(), 0).withLimit(capped(8 * rest.limit()));
            }
        }

        private int capped(int blocks) {
            return Math.min(blocks, Math.min(MOST_BLOCKS, MOST_QUEUED / keys.size()));
        }
    }
}
