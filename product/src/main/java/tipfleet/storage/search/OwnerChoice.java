package tipfleet.storage.search;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.index.Index;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.run.Search;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.run.SortedRun;

/** Decides what is worth asking a key's other owners, since a round for what they lack only delays the archive. Any thread may use it. */
final class OwnerChoice {
    private final BooleanSupplier outgrown;
    private final PeerMisses misses;

    /** @param outgrown whether history has outgrown this disk */
    OwnerChoice(BooleanSupplier outgrown, LongSupplier clock) {
        this.outgrown = outgrown;
        misses = new PeerMisses(clock);
    }

    /** Null if the search should go straight to the archive, by that walk. */
    @Nullable
    Question questionFor(Search rest, Catalog catalog, Duties duties, Need.@Nullable Sequel sequel, ArchiveWalk walk) {
        SortedRun base = baseAhead(rest, catalog);
        Index kept = base != null && base.covers(rest.range().start()) ? base.kind() : rest.kind();
        // Other owners are unlikely to have what the first has found no room for.
        boolean doubtful = !kept.isBase()
                && outgrown.getAsBoolean()
                && duties.keepsLongest(kept, rest.key().point());
        // A search that has stopped within a base on this disk lacks a run behind it, which others may have.
        boolean sparesBase =
                base != null && ((!kept.isBase() && walk.isHere(base)) || !misses.isWorthAsking(base.kind()));
        if ((kept.isBase() && sparesBase)
                || (doubtful && !misses.isWorthAsking(kept))
                || duties.holders(kept, rest.key().point()).isEmpty()) {
            return null;
        }
        // The first owner that has the newer runs is then the last to be asked, and the need is the same
        // however far into the base a query searches.
        Search asked = base != null && sparesBase
                ? rest.over(rest.range().within(base.last() + 1, rest.range().top()))
                : rest;
        Need.InRun ahead = base != null && sparesBase ? walk.needBelow(base) : null;
        return new Question(new Need.AtOwners(asked, kept.isBase(), sequel, ahead), rest, doubtful, base, sparesBase);
    }

    /** The base in which a search begins, or else the first that it comes down to. Its owners may not be the index's own. */
    private static @Nullable SortedRun baseAhead(Search search, Catalog catalog) {
        Index kind = search.kind().base();
        ScanRange range = search.range();
        for (SizedRun each :
                kind == null ? List.<SizedRun>of() : catalog.runs(kind).reversed()) {
            SortedRun base = each.run();
            if (range.ascending()
                    ? base.covers(range.start())
                    : !range.within(base.first(), base.last()).isEmpty()) {
                return base;
            }
        }
        return null;
    }

    /** What the owners are asked about the rest of one search. */
    final class Question {
        final Need.AtOwners need;
        private final Search rest;
        private final boolean doubtful;
        private final @Nullable SortedRun base;
        private final boolean sparesBase;

        private Question(
                Need.AtOwners need, Search rest, boolean doubtful, @Nullable SortedRun base, boolean sparesBase) {
            this.need = need;
            this.rest = rest;
            this.doubtful = doubtful;
            this.base = base;
            this.sparesBase = sparesBase;
        }

        /** Learns from the owners' findings, and gives them as findings of the whole rest. Call it once. */
        Findings answered(Findings found) {
            Findings ofRest = base != null
                            && sparesBase
                            && found.complete(need.search())
                            && found.entries().size() < rest.limit()
                    ? new Findings(found.entries(), base.last())
                    : found;
            if (doubtful) {
                tally(rest.kind(), rest.range(), ofRest);
            }
            if (base != null && !sparesBase) {
                tally(base.kind(), rest.range().within(base.first(), base.last()), ofRest);
            }
            return ofRest;
        }

        /** Notes whether the peers had anything of those heights. A search that ended before them shows nothing. */
        private void tally(Index kind, ScanRange heights, Findings found) {
            if (found.nextHeight() == heights.start()) {
                misses.missed(kind);
            } else if (found.entries().size() == rest.limit()
                    ? heights.contains(found.entries().getLast().height())
                    : found.complete(rest) || heights.contains(found.nextHeight())) {
                misses.hit(kind);
            }
        }
    }
}
