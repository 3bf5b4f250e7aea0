package tipfleet.storage.search;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.index.Index;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.parts.LocalRuns;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.Search;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.run.SortedRun;

/**
 * Searches sealed history: on this disk, then at the key's other owners, and then in the archive. The last two are needs of the query's
 * {@link QueryReads}. Only a run that was really read counts as searched, so a failure never looks like "not found". Any thread may use it.
 */
public final class HistorySearch {
    /** Few enough that a result which nobody asks for again dies before a collection promotes it. A power of two. */
    private static final int REMEMBERED = 512;

    private static final int LARGEST_REMEMBERED_BYTES = 64 << 10;
    private static final long LATELY_NANOS = 1_000_000_000;
    private static final long CATALOG_AGE_NANOS = 1_000_000_000;

    private record Result(Search search, Findings findings) {}

    /** How far one query's search has come. */
    private static final class Progress {
        Findings found;

        /** Null until this disk has fallen short. Needs name its runs, so the search keeps it. */
        @Nullable
        Catalog catalog;

        Need.@Nullable Sequel sequel;
        OwnerChoice.@Nullable Question question;
        Need.@Nullable InRun askedAhead;

        @Nullable
        CompletableFuture<Catalog> newerCatalog;

        Progress(Findings here) {
            found = here;
        }
    }

    private final LocalRuns local;
    private final ArchiveWalk.Places places;
    private final ArchivedCatalogs catalogs;
    private final HistoryTiming timing;
    private final IntSupplier branch;
    private final OwnerChoice owners;

    /** Answers never change. This spares the owners and the archive a key that is asked for again and again. */
    private final AtomicReferenceArray<@Nullable Result> recent = new AtomicReferenceArray<>(REMEMBERED);

    private volatile long archiveReadNanos = System.nanoTime() - LATELY_NANOS;

    /**
     * @param own meets the needs of queries that have no other source
     * @param branch gives {@link Search#branch}
     */
    public HistorySearch(
            LocalRuns local,
            ArchivedRuns archived,
            ArchivedCatalogs catalogs,
            HistoryTiming timing,
            NeedSource own,
            IntSupplier branch,
            BooleanSupplier outgrown) {
        this.local = local;
        this.catalogs = catalogs;
        this.timing = timing;
        this.branch = branch;
        places = new ArchiveWalk.Places(local, archived, own);
        owners = new OwnerChoice(outgrown, timing.clock());
    }

    /** All that the search asks for. If some of it is elsewhere, this is a {@link QueryReads#step}. */
    public List<RunEntry> find(Search search, Shards shards, Duties duties) {
        QueryReads reads = QueryReads.current();
        if (reads != null) {
            return reads.step(() ->
                    finish(search, reads.kept(search, () -> new Progress(atHand(search, shards))), duties, reads));
        }
        Findings found = atHand(search, shards);
        if (!found.complete(search)) {
            throw new NotCoveredException();
        }
        return found.entries();
    }

    public boolean readArchiveLately() {
        return System.nanoTime() - archiveReadNanos < LATELY_NANOS;
    }

    private Findings atHand(Search search, Shards shards) {
        Findings found = onDisk(search, shards);
        Result result = found.complete(search) ? null : recent.get(slot(search));
        return result != null && result.search().equals(search) ? result.findings() : found;
    }

    /** An empty run need not be here. Its parts may have other owners than the account, and each page of a history would ask them. */
    private Findings onDisk(Search search, Shards shards) {
        List<RunEntry> here = new ArrayList<>();
        Findings found = new Findings(here, local.search(search, shards, here));
        while (!found.complete(search)) {
            SortedRun empty = emptyRunAt(search.kind(), found.nextHeight());
            if (empty == null) {
                break;
            }
            found = new Findings(found.entries(), search.range().beyond(empty.first(), empty.last()));
            if (!found.complete(search)) {
                List<RunEntry> more = new ArrayList<>();
                found = found.followedBy(new Findings(more, local.search(found.rest(search), shards, more)));
            }
        }
        return found;
    }

    private @Nullable SortedRun emptyRunAt(Index kind, long height) {
        for (SizedRun each : catalogs.newest().runs(kind).reversed()) {
            if (each.run().first() <= height) {
                return each.run().covers(height) && each.isEmpty() ? each.run() : null;
            }
        }
        return null;
    }

    private List<RunEntry> finish(Search search, Progress progress, Duties duties, QueryReads reads) {
        if (progress.found.complete(search)) {
            return progress.found.entries();
        }
        Catalog catalog = progress.catalog;
        if (catalog == null) {
            catalog = catalogs.newest();
            progress.catalog = catalog;
            progress.sequel = sequelOf(search, catalog);
            Search rest = rest(search, progress);
            var walk = new ArchiveWalk(rest, catalog, progress.sequel, null, places, reads);
            progress.question = owners.questionFor(rest, catalog, duties, progress.sequel, walk);
        }
        if (progress.question != null) {
            if (!(reads.get(progress.question.need, places.own()) instanceof Supply.Entries answer)) {
                throw new HistoryUnavailableException("the owners of old history are too slow", null);
            }
            progress.found = progress.found.followedBy(progress.question.answered(answer.findings()));
            progress.askedAhead = progress.question.need.ahead();
            progress.question = null;
        }
        if (!progress.found.complete(search)) {
            Findings all = progress.found.followedBy(inArchive(rest(search, progress), progress, catalog, reads));
            if (!all.complete(search)) {
                throw new HistoryUnavailableException(
                        "the catalog has no run of " + search.kind() + " at height " + all.nextHeight(), null);
            }
            progress.found = all;
        }
        remember(search, progress.found);
        return progress.found.entries();
    }

    private Search rest(Search search, Progress progress) {
        return progress.found.rest(search).on(branch.getAsInt());
    }

    /** A replica that has been cut off or stuck may know only of runs that have been collected since. It then finds their successors. */
    private Findings inArchive(Search rest, Progress progress, Catalog known, QueryReads reads) {
        archiveReadNanos = System.nanoTime();
        try {
            try {
                return new ArchiveWalk(rest, known, progress.sequel, progress.askedAhead, places, reads).find();
            } catch (ArchiveWalk.UnreadPartException e) {
                Catalog newest = e.failure == Supply.Failure.MISSING ? reads.resultOf(refresh(progress)) : known;
                if (newest.equals(known)) {
                    throw e;
                }
                return new ArchiveWalk(rest, newest, sequelOf(rest, newest), null, places, reads).find();
            }
        } catch (ArchiveWalk.UnreadPartException | IOException e) {
            throw new HistoryUnavailableException("neither an owner nor the archive gave old history: " + e, e);
        }
    }

    private CompletableFuture<Catalog> refresh(Progress progress) {
        if (progress.newerCatalog == null) {
            progress.newerCatalog = Parallel.start(catalogs, _ -> {
                catalogs.refresh(timing.clock().getAsLong(), CATALOG_AGE_NANOS);
                return catalogs.newest();
            });
        }
        return progress.newerCatalog;
    }

    /** Null unless the search finds transactions, and this disk lacks the old headers that they need. */
    private Need.@Nullable Sequel sequelOf(Search search, Catalog catalog) {
        Index kind = Indexes.BLOCKS.base();
        boolean findsTransactions =
                search.kind().equals(Indexes.TRANSACTIONS) || search.kind().equals(Indexes.HISTORY);
        List<SizedRun> bases = kind == null || !findsTransactions ? List.of() : catalog.runs(kind);
        if (bases.isEmpty()) {
            return null;
        }
        SortedRun headers = bases.getLast().run();
        long below = local.lowestHeight(Indexes.BLOCKS);
        return below <= headers.first() || local.hasWhole(headers)
                ? null
                : new Need.Sequel(headers, catalog.shards(), below);
    }

    private void remember(Search search, Findings findings) {
        int bytes = 0;
        for (RunEntry entry : findings.entries()) {
            bytes += entry.value().length();
        }
        if (bytes <= LARGEST_REMEMBERED_BYTES) {
            recent.set(slot(search), new Result(search, findings));
        }
    }

    private static int slot(Search search) {
        return (int) Shards.mix(
                        search.key().point() + search.limit(),
                        search.range().start()
                                + search.range().pastIndex()
                                + search.kind().id())
                & (REMEMBERED - 1);
    }
}
