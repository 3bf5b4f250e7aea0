package tipfleet.storage.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.run.SortedRun;

/**
 * The archive's catalogs say less than this replica has seen sealed: a backup was put in the archive's place, or a catalog is damaged.
 *
 * @param archived all that the archive's catalogs say
 * @param blocksFrom the lowest height whose block the archive may lack
 */
public record Shortfall(Catalog known, Catalog archived, long blocksFrom) {
    /** Null if nothing is short. {@code namedCount} is the most that a catalog's name claims, whether or not it can be read. */
    static @Nullable Shortfall of(Catalog known, Catalog archived, long namedCount) {
        long sealedTop = namedCount >= known.settledCount() ? known.topHeight() : archived.topHeight();
        Shortfall found =
                new Shortfall(known.withoutDroppedBy(archived), archived, Math.max(known.firstHeight(), sealedTop + 1));
        return found.runs().isEmpty() ? null : found;
    }

    /** The runs that the archive may lack. */
    public List<SortedRun> runs() {
        return known.runs().stream().map(SizedRun::run).filter(this::concerns).toList();
    }

    public boolean concerns(SortedRun run) {
        return known.covers(run) && !archived.covers(run);
    }

    @Override
    public String toString() {
        return "the archive's catalog is behind this replica's, at height %d of %d, as when a backup has been put in its place"
                .formatted(archived.topHeight(), known.topHeight());
    }
}
