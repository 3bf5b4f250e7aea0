package tipfleet.serving.rpc;

import static tipfleet.serving.rpc.RpcException.Code.INVALID_INPUT;
import static tipfleet.serving.rpc.RpcException.Code.INVALID_PARAMS;
import static tipfleet.serving.rpc.RpcException.Code.TOO_LARGE;

import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.serving.admission.RefusalException;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.query.BlockId;
import tipfleet.serving.query.ChainView;
import tipfleet.serving.query.LogPattern;
import tipfleet.serving.query.LogRangeRead;
import tipfleet.serving.query.OutOfTimeException;
import tipfleet.serving.query.ReadLimitException;
import tipfleet.storage.blockfile.EventKey;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.store.StoredTransaction;

/** One call of {@code eth_getLogs}. */
final class LogSearch {
    static final int MAX_RANGE = 2_000;

    /** A range that is reversed by more blocks is taken for a mistake. */
    private static final int MOST_REVERSED = 64;

    /** While so many blocks are searched, the members of as many more are fetched. */
    private static final int STRETCH_BLOCKS = 128;

    /** Indexers such as Ponder split their range on these words, and give up on any others. */
    private static final String TOO_WIDE = "block range too large: ";

    /** Subsquid splits its range only on one of these two. */
    static final String TOO_MANY = "query returned more than ";

    private static final String TOO_BIG = "response is too big: ";

    private final LogFilter filter;
    private final ChainView chain;
    private final ResultBuffer results;
    private final BlockScan scan;
    private final RpcObjects objects;

    LogSearch(LogFilter filter, ChainView chain, ResultBuffer results, BlockScan scan) {
        this.scan = scan;
        this.filter = filter;
        this.chain = chain;
        this.results = results;
        this.objects = new RpcObjects(results, chain);
    }

    /** The same error, in the words for a search if it is about size. */
    static RpcException reworded(RpcException error) {
        String why = String.valueOf(error.getMessage()).replace(ResultBuffer.TOO_LARGE_WORDS, "");
        return error.code == TOO_LARGE
                ? new RpcException(TOO_LARGE, TOO_WIDE + (why.startsWith(TOO_MANY) ? "" : TOO_BIG) + why)
                : error;
    }

    static RpcQuery<?> query(LogFilter filter) {
        return new RpcQuery<>(new LogRangeRead(filter.from(), filter.to()), new Renderer(filter), (out, why) -> {
            throw RpcException.notOnChain(INVALID_INPUT, "unknown block: that hash", why, out.chain);
        });
    }

    private record Renderer(LogFilter filter) implements BiConsumer<ResultWriter, LogRangeRead.Range> {
        @Override
        public void accept(ResultWriter out, LogRangeRead.Range range) {
            new LogSearch(filter, out.chain, out.results, out.scan).run(range);
        }
    }

    private BlockHeader blockAt(long height) {
        return chain.block(new BlockId.ByHeight(height)).orElseThrow(() -> RpcException.pruned(chain));
    }

    private void run(LogRangeRead.Range range) {
        results.json.raw("[");
        if (filter.from() instanceof BlockId.ByHash) {
            search(blockAt(range.from()), true);
        } else {
            searchRange(range.from(), range.to());
        }
        results.json.raw("]");
    }

    /**
     * Ethers' poller asks from above its last event up to each new block, and an error ends its process. That range is reversed after a
     * fork that shortens the chain, and when a listener is added between two polls.
     */
    private boolean isPollOfNoBlock(long from, long to) {
        return from > to
                && from - to <= MOST_REVERSED
                && filter.to() != BlockId.Tag.LATEST
                && chain.hasLevel(filter.to() instanceof BlockId.ByHeight ? FeatureLevel.ONE : FeatureLevel.TWO);
    }

    private void searchRange(long from, long to) {
        if (isPollOfNoBlock(from, to)) {
            return;
        }
        if (Math.max(from, to) > chain.tip().height()) {
            if (from <= to && chain.hasReached(to)) {
                // The client may have been told that height a moment ago, and ethers' poller would not survive an
                // error.
                throw new RefusalException(Refusals.AHEAD_OF_TIP);
            }
            throw new RpcException(INVALID_PARAMS, "block range extends beyond current head block");
        }
        if (from > to) {
            throw new RpcException(INVALID_PARAMS, "invalid block range params");
        }
        ScanRange range = ScanRange.up(from, to, ScanRange.MOST_ENTRIES);
        List<EventKey> keys = from < to ? keys(range) : List.of();
        if (!keys.isEmpty() && new IndexedLogSearch(filter.pattern(), chain, results, range).run(keys)) {
            return;
        }
        if (to - from >= MAX_RANGE) {
            throw new RpcException(
                    INVALID_PARAMS,
                    TOO_WIDE + TOO_BIG + "at most " + MAX_RANGE + " blocks. "
                            + IndexedLogSearch.advice(from, from + MAX_RANGE));
        }
        chain.countScannedBlocks(to - from + 1);
        // Counted back from the end, since a height may be too near 2^63 to add to.
        for (long left = to - from; left >= 0; left -= STRETCH_BLOCKS) {
            long first = to - left;
            chain.prefetchMembers(first, first + Math.min(left, 2 * STRETCH_BLOCKS - 1));
            try {
                searchStretch(first, first + Math.min(left, STRETCH_BLOCKS - 1), from, from == to);
            } catch (OutOfTimeException e) {
                throw from == to ? e : new OutOfTimeException(IndexedLogSearch.advice(from, from + (first - from) / 2));
            }
        }
    }

    /** The keys by which to search the indexes, or none if the blocks must be scanned. A range that is too long to scan can only try them. */
    private List<EventKey> keys(ScanRange range) {
        LogPattern pattern = filter.pattern();
        boolean isLong = range.top() - range.bottom() >= MAX_RANGE;
        boolean anyContract = pattern.addresses().isAnything();
        List<EventKey> bare =
                chain.hasLevel(FeatureLevel.THREE) && (anyContract || (!isLong && pattern.hasTooManyPairs()))
                        ? pattern.bareKeys()
                        : List.of();
        List<EventKey> paired = chain.hasLevel(FeatureLevel.ONE) && !anyContract ? pattern.keys() : List.of();
        if (!bare.isEmpty() && !paired.isEmpty()) {
            // Each key counts as a block, and a replica that lacks the topics may get by with fewer.
            chain.noteDetour();
        }
        return Stream.of(bare, paired)
                .filter(keys -> !keys.isEmpty() && (isLong || chain.indexes(keys.getFirst(), range)))
                .findFirst()
                .orElse(List.of());
    }

    /** @param lowest the first height of the whole search */
    private void searchStretch(long from, long to, long lowest, boolean only) {
        SpeculativeStep.each(
                LongStream.rangeClosed(from, to).boxed().toList(),
                chain,
                results,
                (height, speculation) -> new LogSearch(filter, speculation.chain, speculation.results, scan)
                        .search(blockAt(height), false),
                (height, speculation) -> {
                    try {
                        if (speculation == null || !speculation.tryAddTo(chain, results, true)) {
                            search(blockAt(height), only);
                        }
                        results.requireRoom(only ? 0 : IndexedLogSearch.CLOSING_BYTES);
                    } catch (RpcException | ReadLimitException e) {
                        throw only || (e instanceof RpcException error && error.code != TOO_LARGE)
                                ? e
                                : IndexedLogSearch.tooLarge(e, lowest, height);
                    }
                });
    }

    private void search(BlockHeader block, boolean only) {
        BitSet candidates = filter.pattern().candidates(block, chain);
        Consumer<StoredTransaction> matches = stored -> filter.pattern().forEachMatch(stored, (log, position) -> {
            results.json.separate();
            objects.log(stored, log, position, false);
        });
        if (only) {
            scan.run(block, candidates, 0, matches);
        } else {
            chain.forEachTransaction(block, candidates, matches);
        }
    }
}
