package tipfleet.storage.search;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import tipfleet.storage.index.Index;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.parts.LocalRuns;
import tipfleet.storage.parts.RunWalk;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.Head;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.run.Search;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.run.SortedRun;

/**
 * One pass of a search over a catalog's runs. For those that this disk lacks it notes needs and stops, and the next pass finds their
 * supplies. One thread owns it.
 */
final class ArchiveWalk extends RunWalk<ArchiveWalk.UnreadPartException> {
    /** Filters spare most of them any further read. */
    private static final int RUNS_AT_ONCE = 16;

    /** A part that the search cannot do without was not read. */
    static final class UnreadPartException extends Exception {
        private static final long serialVersionUID = 1;

        final Supply.Failure failure;

        UnreadPartException(Part part, Supply.Failure failure) {
            super(part + " is " + failure, null, false, false);
            this.failure = failure;
        }
    }

    /** Where a walk finds runs. */
    record Places(LocalRuns local, ArchivedRuns archived, NeedSource own) {}

    /** One run's share of a search. */
    private record Step(SortedRun run, Search search) {}

    /** What this disk had of a step, and the supply for the rest. That is null if it has yet to arrive. */
    private record Taken(
            List<RunEntry> here,
            Need.@Nullable InRun need,
            @Nullable Supply supply) {}

    private final Search search;
    private final Catalog catalog;
    private final Need.@Nullable Sequel sequel;
    private final Need.@Nullable InRun askedAhead;
    private final Places places;
    private final QueryReads reads;

    /** @param askedAhead a base's need that went with the owners' search. Their findings have not been taken off its limit */
    ArchiveWalk(
            Search search,
            Catalog catalog,
            Need.@Nullable Sequel sequel,
            Need.@Nullable InRun askedAhead,
            Places places,
            QueryReads reads) {
        super(search, new ArrayList<>());
        this.search = search;
        this.catalog = catalog;
        this.sequel = sequel;
        this.askedAhead = askedAhead;
        this.places = places;
        this.reads = reads;
    }

    /** The findings are incomplete only if the catalog lacks some heights. */
    Findings find() throws UnreadPartException {
        Index base = search.kind().base();
        List<SortedRun> bases = base == null
                ? List.of()
                : catalog.runs(base).reversed().stream().map(SizedRun::run).toList();
        try {
            return new Findings(found, walk(bases));
        } catch (NotCoveredException e) {
            askAhead(bases);
            throw e;
        }
    }

    /** Whether this disk has the key's part of that base. */
    boolean isHere(SortedRun base) {
        return places.local().has(base.partOf(search.key().point()));
    }

    /** What a falling search will ask of a base below its start. Null if this disk has the part, or only this replica may read it. */
    Need.@Nullable InRun needBelow(SortedRun base) {
        return isHere(base) || places.archived().needsVouching(base)
                ? null
                : needOfHead(base, search.over(search.range().from(base.last())));
    }

    /**
     * A key that the newest runs have not settled is most often quiet, absent or old. So the next base is asked in the same round as the
     * runs above it. A hash is in one place at most, and all its bases are asked.
     */
    private void askAhead(List<SortedRun> basesNewestFirst) {
        for (SortedRun base : search.range().ascending() ? List.<SortedRun>of() : basesNewestFirst) {
            ScanRange range = search.range().from(base.last());
            if (range.isEmpty() || !base.covers(range.start())) {
                continue;
            }
            if (!isHere(base)) {
                var _ = ask(needOfHead(base, search.over(range)));
            }
            if (!search.kind().isHashed()) {
                return;
            }
        }
    }

    /**
     * A rising search comes to the head's entries last, if at all, so they are not followed. A falling one with nothing to follow asks for
     * all the base's heights, so that a query can ask before it knows how far down it will read.
     */
    private Need.InRun needOfHead(SortedRun base, Search rest) {
        ScanRange range = rest.range();
        if (range.ascending()) {
            return new Need.InRun(rest, base, catalog.shards(), null);
        } else if (askedAhead != null && askedAhead.run().equals(base)) {
            return askedAhead;
        }
        long bottom = sequel == null ? base.first() : range.bottom();
        Search asked = rest.over(new ScanRange(bottom, range.top(), false, range.pastIndex(), range.limit()));
        return new Need.InRun(asked, base, catalog.shards(), sequel);
    }

    /** While a part of the base is being mended, a search of a few runs reads those. One of all history is refused. */
    @Override
    protected @Nullable Head head(SortedRun base, Search rest) throws UnreadPartException {
        Head here = places.local().head(base, rest, catalog.shards());
        if (here != null) {
            return here;
        }
        Need.InRun need = needOfHead(base, rest);
        Supply supply = ask(need);
        if (supply instanceof Supply.BaseHead met) {
            List<RunEntry> wanted = new ArrayList<>(met.head().newest());
            wanted.removeIf(entry -> !rest.range().contains(entry.height()));
            return new Head(wanted, met.head().older());
        }
        UnreadPartException unread = unread(need, supply);
        long runs = catalog.runs(rest.kind()).stream()
                .filter(each -> !rest.range()
                        .within(each.run().first(), each.run().last())
                        .isEmpty())
                .count();
        if (runs > RUNS_AT_ONCE || unread.failure == Supply.Failure.UNAVAILABLE) {
            throw unread;
        }
        return null;
    }

    @Override
    protected long searchRuns(Search some, LongUnaryOperator skip) throws UnreadPartException {
        ScanRange range = some.range().withLimit(some.limit() - found.size());
        List<SizedRun> runs = catalog.runs(some.kind());
        List<Step> batch = new ArrayList<>();
        int atOnce = 1;
        long next = skip.applyAsLong(range.start());
        for (SizedRun each : range.ascending() ? runs : runs.reversed()) {
            SortedRun run = each.run();
            if (!range.contains(next)) {
                break;
            } else if (!run.covers(next)) {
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

    /** Takes the steps, with those in the archive in one round, and returns whether the search has reached its limit. */
    private boolean fillFrom(List<Step> steps) throws UnreadPartException {
        List<Taken> taken = new ArrayList<>();
        int certain = found.size();
        boolean firstNeed = true;
        for (int i = 0; i < steps.size() && certain < search.limit(); i++) {
            Step step = steps.get(i);
            List<RunEntry> entries = new ArrayList<>();
            Findings here = new Findings(entries, places.local().search(step.search(), catalog.shards(), entries));
            certain += entries.size();
            if (here.complete(step.search())) {
                taken.add(new Taken(entries, null, null));
            } else {
                // Any run may fill a page, so the later ones' headers and transactions might be read for nothing.
                boolean followed = firstNeed || search.kind().isHashed();
                var need = new Need.InRun(
                        here.rest(step.search()), step.run(), catalog.shards(), followed ? sequel : null);
                taken.add(new Taken(entries, need, ask(need)));
                firstNeed = false;
            }
        }
        for (Taken step : taken) {
            if (add(step.here()) || (step.need() != null && add(entries(step.need(), step.supply())))) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the search has reached its limit. */
    private boolean add(List<RunEntry> entries) {
        found.addAll(entries.subList(0, Math.min(entries.size(), search.limit() - found.size())));
        return found.size() == search.limit();
    }

    private List<RunEntry> entries(Need.InRun need, @Nullable Supply supply) throws UnreadPartException {
        if (supply instanceof Supply.Entries met && met.findings().complete(need.search())) {
            return met.findings().entries();
        }
        throw unread(need, supply);
    }

    private @Nullable Supply ask(Need.InRun need) {
        return reads.ask(need, places.own(), places.archived().needsVouching(need.run()));
    }

    /** Stops the query if the supply has yet to arrive. A part that is missing or damaged is reported for mending. */
    private UnreadPartException unread(Need.InRun need, @Nullable Supply supply) {
        if (supply == null) {
            throw new NotCoveredException();
        }
        Part part = need.run().partOf(search.key().point());
        if (supply == Supply.Failure.MISSING || supply == Supply.Failure.SUSPECT) {
            places.archived().suspect(part);
            return new UnreadPartException(part, (Supply.Failure) supply);
        }
        return new UnreadPartException(part, Supply.Failure.UNAVAILABLE);
    }
}
