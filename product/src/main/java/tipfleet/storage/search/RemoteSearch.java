package tipfleet.storage.search;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.index.Index;
import tipfleet.storage.parts.ArchiveTurns;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.parts.LocalRuns;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.run.Search;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.run.SortedRun;

/**
 * Finishes a search that this disk could not: with the key's other owners, and then with the archive. Only a run that was
 * really read counts as searched, so a failure never looks like "not found".
 */
public final class RemoteSearch {

    private static final long LONGEST_QUEUED_NANOS = 500_000_000;

    /** Few enough that a result which nobody asks for again dies before a collection promotes it. A power of two. */
    private static final int REMEMBERED = 512;

    private static final int LARGEST_REMEMBERED_BYTES = 64 << 10;

    /** After this long, owners that lacked a run may have it. */
    private static final long SHORTFALL_NANOS = 1_000_000_000;

    private static final long LATELY_NANOS = 1_000_000_000;

    private static final long CATALOG_AGE_NANOS = 1_000_000_000;

    private record Result(Search search, Findings findings, long foundNanos) {}

    private final LocalRuns local;
    private final ArchivedRuns archived;
    private final ArchivedCatalogs catalogs;
    private final HistoryTiming timing;
    private final PeerSearch peers;
    private final BooleanSupplier outgrown;
    private final ArchiveTurns searchTurns;

    /** Answers never change. This brings one to the query that is tried again, and spares a hot key's owner. */
    private final AtomicReferenceArray<@Nullable Result> recent = new AtomicReferenceArray<>(REMEMBERED);

    private volatile long archiveReadNanos = System.nanoTime() - LATELY_NANOS;
    private final PeerMisses misses;

    public RemoteSearch(
            LocalRuns local,
            ArchivedRuns archived,
            ArchivedCatalogs catalogs,
            HistoryTiming timing,
            PeerSearch peers,
            BooleanSupplier repairing,
            BooleanSupplier outgrown) {
        this.catalogs = catalogs;
        this.timing = timing;
        this.outgrown = outgrown;
        searchTurns = new ArchiveTurns(repairing, timing.clock());
        this.local = local;
        this.archived = archived;
        this.peers = peers;
        misses = new PeerMisses(timing.clock());
    }

    /** Throws {@link NotCoveredException} unless the answer is remembered or this thread may wait. */
    public List<RunEntry> finish(Search search, Findings here, Duties duties) {
        try {
            Findings found = recall(search);
            found = found == null ? askOwners(search, here, duties) : found;
            if (!found.complete(search)) {
                found = remember(search, found.followedBy(askArchive(found.rest(search))));
            }
            if (!found.complete(search)) {
                throw new IOException(
                        "the catalog has no run of " + search.kind() + " at height " + found.nextHeight());
            }
            return found.entries();
        } catch (IOException e) {
            throw new HistoryUnavailableException("neither an owner nor the archive gave old history: " + e, e);
        }
    }

    public boolean readArchiveLately() {
        return System.nanoTime() - archiveReadNanos < LATELY_NANOS;
    }

    private Findings askOwners(Search search, Findings here, Duties duties) throws IOException {
        Search rest = here.rest(search);
        SortedRun base = baseAhead(rest);
        Index kept = base != null && base.covers(here.nextHeight()) ? base.kind() : search.kind();
        // Other owners are unlikely to have what the first has found no room for.
        boolean doubtful = !kept.isBase()
                && outgrown.getAsBoolean()
                && duties.keepsLongest(kept, search.key().point());
        SortedRun spared = base == null || misses.isWorthAsking(base.kind()) ? null : base;
        if ((kept.isBase() && spared != null) || (doubtful && !misses.isWorthAsking(kept))) {
            return here;
        }
        List<String> holders = duties.holders(kept, search.key().point());
        // A replica of release 0.6.0 searches only downward.
        if (holders.isEmpty() || (search.range().ascending() && catalogs.level() == FeatureLevel.BASE)) {
            return here;
        }
        SlowReads.requireOwners();
        CompletableFuture<Findings> answer = (spared == null
                        ? peers.ask(holders, rest)
                        : askAbove(spared, holders, rest))
                .thenApply(more -> {
                    if (doubtful) {
                        tally(kept, rest.range(), rest, more);
                    }
                    if (base != null && spared == null) {
                        tally(base.kind(), rest.range().within(base.first(), base.last()), rest, more);
                    }
                    return remember(search, here.followedBy(more));
                });
        if (!SlowReads.areAllowed()) {
            throw new NotCoveredException(answer);
        }
        return Parallel.await(answer);
    }

    /** Leaves the base to the archive, so that the first owner which has the newer runs is the last to be asked. */
    private CompletableFuture<Findings> askAbove(SortedRun base, List<String> holders, Search down) {
        Search newer =
                down.over(down.range().within(base.last() + 1, down.range().top()));
        return peers.ask(holders, newer)
                .thenApply(found -> found.complete(newer) && found.entries().size() < down.limit()
                        ? new Findings(found.entries(), base.last())
                        : found);
    }

    /** Notes whether the peers had anything of those heights. A search that ended before them shows nothing. */
    private void tally(Index kind, ScanRange heights, Search asked, Findings found) {
        if (found.nextHeight() == heights.start()) {
            misses.missed(kind);
        } else if (found.entries().size() == asked.limit()
                ? heights.contains(found.entries().getLast().height())
                : found.complete(asked) || heights.contains(found.nextHeight())) {
            misses.forget(kind);
        }
    }

    /** The base in which a search begins, or else the first that it comes down to. Its owners may not be the index's own. */
    private @Nullable SortedRun baseAhead(Search search) {
        Index kind = search.kind().base();
        ScanRange range = search.range();
        for (SizedRun each : kind == null
                ? List.<SizedRun>of()
                : catalogs.newest().runs(kind).reversed()) {
            SortedRun base = each.run();
            if (range.ascending()
                    ? base.covers(range.start())
                    : !range.within(base.first(), base.last()).isEmpty()) {
                return base;
            }
        }
        return null;
    }

    private Findings askArchive(Search search) throws IOException {
        archiveReadNanos = System.nanoTime();
        return searchTurns.take(
                Math.min(SlowReads.timeLeft().toNanos(), LONGEST_QUEUED_NANOS),
                () -> searchNewestRuns(search, SlowReads.deadlineNanos()));
    }

    /** A replica that has been cut off or stuck may know only of runs that have been collected since. It then finds their successors. */
    private Findings searchNewestRuns(Search search, long deadlineNanos) throws IOException {
        Catalog known = catalogs.newest();
        try {
            return searchArchive(search, known, deadlineNanos);
        } catch (ArchivedRuns.MissingPartException e) {
            Catalog newest = Parallel.await(Parallel.start(known, _ -> {
                        catalogs.refresh(timing.clock().getAsLong(), CATALOG_AGE_NANOS);
                        return catalogs.newest();
                    })
                    .completeOnTimeout(known, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS));
            if (newest.equals(known)) {
                throw e;
            }
            return searchArchive(search, newest, deadlineNanos);
        }
    }

    private @Nullable Findings recall(Search search) {
        Result result = recent.get(slot(search));
        boolean usable = result != null
                && result.search().equals(search)
                && (result.findings().complete(search) || System.nanoTime() - result.foundNanos() < SHORTFALL_NANOS);
        return result != null && usable ? result.findings() : null;
    }

    private Findings remember(Search search, Findings findings) {
        int bytes = 0;
        for (RunEntry entry : findings.entries()) {
            bytes += entry.value().length();
        }
        if (bytes <= LARGEST_REMEMBERED_BYTES) {
            recent.set(slot(search), new Result(search, findings, System.nanoTime()));
        }
        return findings;
    }

    private static int slot(Search search) {
        return (int) Shards.mix(
                        search.key().point() + search.limit(),
                        search.range().start()
                                + search.range().pastIndex()
                                + search.kind().id())
                & (REMEMBERED - 1);
    }

    private Findings searchArchive(Search search, Catalog catalog, long deadlineNanos) throws IOException {
        return new ArchiveWalk(search, catalog, local, archived, deadlineNanos).find();
    }
}
