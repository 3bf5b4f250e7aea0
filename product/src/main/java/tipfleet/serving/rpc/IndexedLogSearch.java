package tipfleet.serving.rpc;

import static tipfleet.serving.rpc.RpcException.Code.TOO_LARGE;

import java.util.List;
import tipfleet.serving.query.ChainView;
import tipfleet.serving.query.EventSearch;
import tipfleet.serving.query.LogPattern;
import tipfleet.serving.query.OutOfTimeException;
import tipfleet.serving.query.ReadLimitException;
import tipfleet.storage.blockfile.EventKey;
import tipfleet.storage.ethereum.Quantity;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.store.NotIndexedException;
import tipfleet.storage.store.StoredTransaction;

/** Writes the logs of some contracts or topics over any range, which it finds through the index. */
final class IndexedLogSearch {
    /** For a range that is too long to scan. A transaction that the index gives in vain counts as one result. */
    private static final int MOST_RESULTS = 10_000;

    private static final int MOST_MISSES = 2_000;
    static final int CLOSING_BYTES = 2;

    private final LogPattern pattern;
    private final ChainView chain;
    private final ResultBuffer results;
    private final RpcObjects objects;
    private final ScanRange range;
    private long height;
    private int found;
    private int misses;

    /** How far it had come while the index was still of use. */
    private long usefulHeight;

    /** How far it had come after the last power of two of its transactions, and after half as many. */
    private long markedHeight;

    private long earlyHeight;
    private int transactions;

    IndexedLogSearch(LogPattern pattern, ChainView chain, ResultBuffer results, ScanRange range) {
        this.pattern = pattern;
        this.chain = chain;
        this.results = results;
        this.range = range;
        objects = new RpcObjects(results, chain);
    }

    /** Returns false, with nothing written, if the range is short enough to scan and the index has been of little use. */
    boolean run(List<EventKey> keys) {
        int start = results.json.length();
        if (range.bottom() < chain.firstHeight()) {
            throw RpcException.pruned(chain);
        }

        // A key costs about what a scanned block does. It never counts for more than the scan would.
        chain.countScannedBlocks(Math.min(keys.size() - 1, range.top() - range.bottom()) + 1);
        EventSearch search = new EventSearch(chain, keys, range);
        try {
            search.run(stored -> write(stored, search));
        } catch (RpcException | ReadLimitException e) {
            // A short range with more misses would be scanned, which may read too much.
            long end = height - range.bottom() <= LogSearch.MAX_RANGE ? usefulHeight : height;
            throw tooLarge(e, range.bottom(), end);
        } catch (NotIndexedException e) {
            throw e.topicsLackTo == null
                    ? e
                    : new UnindexedTopicsException(advice(range.bottom(), range.bottom() + LogSearch.MAX_RANGE));
        } catch (OutOfTimeException e) {
            throw new OutOfTimeException(advice(range.bottom(), Math.min(usefulHeight, earlyHeight)));
        }
        if (isInVain()) {
            results.json.truncate(start);
        }
        return !isInVain();
    }

    /** The error for a limit that the heights from one to below the other would have kept to. */
    static RpcException tooLarge(RuntimeException limit, long from, long end) {
        return new RpcException(TOO_LARGE, limit.getMessage() + ". " + advice(from, end));
    }

    /** Names the heights from one to below the other, or else the first alone. These are Infura's words, which indexers parse. */
    static String advice(long from, long end) {
        return "Try with this block range [%s, %s]"
                .formatted(Quantity.format(from), Quantity.format(Math.max(from, end - 1)));
    }

    /** A scan skips blocks by all of the pattern's conditions, and the index by only one. */
    private boolean isInVain() {
        return isShort() && misses > MOST_MISSES;
    }

    private boolean isShort() {
        return range.top() - range.bottom() < LogSearch.MAX_RANGE;
    }

    private boolean write(StoredTransaction stored, EventSearch search) {
        int before = found;
        height = stored.block().height();
        usefulHeight = misses > MOST_MISSES ? usefulHeight : height;
        if (Integer.bitCount(++transactions) == 1) {
            earlyHeight = markedHeight;
            markedHeight = height;
        }
        pattern.forEachMatch(stored, (log, position) -> {
            found++;
            results.json.separate();
            objects.log(stored, log, position, false);
            results.requireRoom(CLOSING_BYTES);
        });
        if (found > before || search.isFiled(stored)) {
            misses += found > before ? 0 : 1;
            if (misses > 0 && isShort()) {
                chain.noteDetour();
            }
            chain.countRead(stored);
        }
        if (found + misses > MOST_RESULTS && !isShort()) {
            throw new RpcException(TOO_LARGE, LogSearch.TOO_MANY + MOST_RESULTS + " results");
        }
        return !isInVain();
    }
}
