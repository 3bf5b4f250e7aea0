package tipfleet.storage.search;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.blockfile.DamagedFileException;
import tipfleet.storage.index.Index;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.parts.LocalRuns;
import tipfleet.storage.parts.RunWalk;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.Head;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.run.Search;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.run.SortedRun;

/** One search of a catalog's runs. It reads in the archive those that this disk lacks. One thread owns it. */
final class ArchiveWalk extends RunWalk<IOException> {
    /** Filters spare most of them any further read. */
    private static final int RUNS_AT_ONCE = 16;

    /** One run's share of a search. */
    private record Step(SortedRun run, Search search) {}

    private final Search search;
    private final Catalog catalog;
    private final LocalRuns local;
    private final ArchivedRuns archived;
    private final long deadlineNanos;

    ArchiveWalk(Search search, Catalog catalog, LocalRuns local, ArchivedRuns archived, long deadlineNanos) {
        super(search, new ArrayList<>());
        this.search = search;
        this.catalog = catalog;
        this.local = local;
        this.archived = archived;
        this.deadlineNanos = deadlineNanos;
    }

    /** The findings are incomplete only if the catalog lacks some heights. */
    Findings find() throws IOException {
        Index base = search.kind().base();
        List<SizedRun> bases = base == null ? List.of() : catalog.runs(base);
        return new Findings(
                found, walk(bases.reversed().stream().map(SizedRun::run).toList()));
    }

    /** While a part of the base is being mended, a search of a few runs reads those. One of all history is refused. */
    @Override
    protected @Nullable Head head(SortedRun base, Search rest) throws IOException {
        Head here = local.head(base, rest, catalog.shards());
        try {
            return here != null
                    ? here
                    : archived.search(
                            base.partOf(rest.key().point()),
                            catalog.shards(),
                            deadlineNanos,
                            reader -> reader.findHead(rest));
        } catch (DamagedFileException | ArchivedRuns.MissingPartException e) {
            long runs = catalog.runs(rest.kind()).stream()
                    .filter(each -> !rest.range()
                            .within(each.run().first(), each.run().last())
                            .isEmpty())
                    .count();
            if (runs > RUNS_AT_ONCE) {
                throw e;
            }
            return null;
        }
    }

    @Override
    protected long searchRuns(Search some, LongUnaryOperator skip) throws IOException {
        ScanRange range = some.range().withLimit(some.limit() - found.size());
        List<SizedRun> runs = catalog.runs(some.kind());
        List<Step> batch = new ArrayList<>();
        int atOnce = 1;
        long next = skip.applyAsLong(range.start());
        for (SizedRun each : range.ascending() ? runs : runs.reversed()) {
            SortedRun run = each.run();
            if (!range.contains(next) || !run.covers(next)) {
                continue;
            }
            batch.add(new Step(run, some.over(range.from(next).within(run.first(), run.last()))));
            next = skip.applyAsLong(range.beyond(run.first(), run.last()));
            // A run that a base leads to is likely to end the search.
            if (batch.size() >= (catalog.isFolded(run) ? atOnce : RUNS_AT_ONCE)) {
                if (fillFrom(batch)) {
                    return -1;
                }
                batch.clear();
                atOnce = Math.min(RUNS_AT_ONCE, 2 * atOnce);
            }
        }
        return fillFrom(batch) ? -1 : next;
    }

    /** Takes the steps, with those in the archive side by side, and returns whether the search has reached its limit. */
    private boolean fillFrom(List<Step> steps) throws IOException {
        List<CompletableFuture<List<RunEntry>>> results = new ArrayList<>();
        int certain = found.size();
        for (int i = 0; i < steps.size() && certain < search.limit(); i++) {
            Step step = steps.get(i);
            List<RunEntry> entries = new ArrayList<>();
            Findings here = new Findings(entries, local.search(step.search(), catalog.shards(), entries));
            certain += entries.size();
            results.add(CompletableFuture.completedFuture(entries));
            if (!here.complete(step.search())) {
                results.add(Parallel.start(
                        step.run().partOf(search.key().point()),
                        part -> archived.find(part, catalog.shards(), here.rest(step.search()), deadlineNanos)));
            }
        }
        for (var result : results) {
            List<RunEntry> entries = Parallel.await(result);
            found.addAll(entries.subList(0, Math.min(entries.size(), search.limit() - found.size())));
            if (found.size() == search.limit()) {
                return true;
            }
        }
        return false;
    }
}
