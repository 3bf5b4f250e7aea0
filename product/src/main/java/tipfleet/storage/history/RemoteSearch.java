package tipfleet.storage.history;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.Search;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.run.SortedRun;

/**
 * Finishes a search that this disk could not: by asking the key's other holders in turn, and then the archive. One that
 * fails or has only the newer runs hands on at once, and one that is slow gets a hedge beside it. The first complete
 * answer wins. Only a run that was really read counts as searched, so a failure never looks like "not found".
 */
final class RemoteSearch {
    /** About twice a slow round trip between small machines. */
    private static final long HEDGE_NANOS = 6_000_000;

    /** The archive takes 30 ms a read and charges for each, so it is not asked for a mere hiccup. */
    private static final long ARCHIVE_HEDGE_NANOS = 40_000_000;

    /** Filters spare most of them any further read. */
    private static final int RUNS_AT_ONCE = 16;

    private static final int CACHE_BYTES = 8 << 20;

    private final LocalRuns local;
    private final ArchivedRuns archived;
    private final PeerSearch peers;
    private final HistoryCounters counters;

    /** Answers never change, so a hot old key costs its owner one call from each replica for each segment. */
    private final Cache<Search, List<RunEntry>> recent = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(CACHE_BYTES)
            .weigher((Search _, List<RunEntry> found) -> 256
                    + found.stream()
                            .mapToInt(entry -> 64 + entry.value().length())
                            .sum())
            .build();

    RemoteSearch(LocalRuns local, ArchivedRuns archived, PeerSearch peers, HistoryCounters counters) {
        this.local = local;
        this.archived = archived;
        this.peers = peers;
        this.counters = counters;
    }

    /** Throws {@link NotCoveredException} unless this thread may wait. */
    List<RunEntry> finish(Search search, Findings start, Catalog catalog, Duties duties) {
        List<RunEntry> found = recent.getIfPresent(search);
        if (found == null) {
            found = race(search, start, catalog, duties);
            recent.put(search, found);
        }
        return found;
    }

    private List<RunEntry> race(Search search, Findings start, Catalog catalog, Duties duties) {
        long deadlineNanos = SlowReads.deadlineNanos();
        List<String> holders = duties.holders(search.kind(), search.key().point());
        BlockingQueue<CompletableFuture<Findings>> ended = new LinkedBlockingQueue<>();
        Findings best = start;
        Exception failure = null;
        for (int asked = 0, pending = 0; pending > 0 || asked <= holders.size(); ) {
            if (asked <= holders.size()) {
                String holder = asked < holders.size() ? holders.get(asked) : null;
                CompletableFuture<Findings> attempt = Parallel.start(
                        best, from -> from.followedBy(ask(holder, from.rest(search), catalog, deadlineNanos)));
                var _ = attempt.whenComplete((_, _) -> ended.add(attempt));
                asked++;
                pending++;
            }
            long left = SlowReads.timeLeft().toNanos();
            long patience = asked < holders.size() ? HEDGE_NANOS : asked == holders.size() ? ARCHIVE_HEDGE_NANOS : left;
            try {
                CompletableFuture<Findings> attempt = ended.poll(Math.min(left, patience), TimeUnit.NANOSECONDS);
                if (attempt != null) {
                    pending--;
                    Findings found = Parallel.await(attempt);
                    best = found.unsearchedTop() < best.unsearchedTop() ? found : best;
                }
            } catch (IOException e) {
                failure = e;
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new HistoryUnavailableException("the replica is stopping", e);
            }
            if (best.complete(search)) {
                return best.entries();
            }
        }
        throw new HistoryUnavailableException("neither an owner nor the archive gave old history: " + failure, failure);
    }

    private Findings ask(@Nullable String holder, Search search, Catalog catalog, long deadlineNanos)
            throws IOException {
        if (holder == null) {
            return searchArchive(search, catalog, deadlineNanos);
        }
        counters.peerCalls.increment();
        return peers.ask(holder, search, Duration.ofNanos(Math.max(1, deadlineNanos - System.nanoTime())));
    }

    private Findings searchArchive(Search search, Catalog catalog, long deadlineNanos) throws IOException {
        List<SortedRun> runs = catalog.runs(search.kind()).reversed().stream()
                .map(SizedRun::run)
                .filter(run -> run.first() <= search.top() && run.last() >= search.bottom())
                .toList();
        List<RunEntry> found = new ArrayList<>();
        long top = search.top();
        for (int from = 0; from < runs.size(); from += RUNS_AT_ONCE) {
            List<SortedRun> wave = runs.subList(from, Math.min(runs.size(), from + RUNS_AT_ONCE));
            List<CompletableFuture<List<RunEntry>>> results = wave.stream()
                    .map(each -> Parallel.start(each, run -> searchRun(run, search, catalog.shards(), deadlineNanos)))
                    .toList();
            for (int i = 0; i < wave.size() && wave.get(i).last() >= top; i++) {
                found.addAll(Parallel.await(results.get(i)));
                top = wave.get(i).first() - 1;
                if (found.size() >= search.limit()) {
                    return new Findings(found.subList(0, search.limit()), -1);
                }
            }
        }
        return new Findings(found, top);
    }

    private List<RunEntry> searchRun(SortedRun run, Search whole, Shards shards, long deadlineNanos)
            throws IOException {
        Search search = whole.within(run.last(), run.first(), whole.limit());
        List<RunEntry> found = new ArrayList<>();
        Findings here = new Findings(found, local.search(search, shards, found));
        if (!here.complete(search)) {
            Part part = new Part(run, run.partIndex(search.key().point()));
            found.addAll(archived.find(part, shards, here.rest(search), deadlineNanos));
        }
        return found;
    }
}
