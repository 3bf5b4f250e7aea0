package tipfleet.storage.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.HeightRange;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.run.SortedRun;

/**
 * The archive's catalogs say less than this replica has seen sealed: a backup was put in the archive's place, or a catalog is damaged.
 *
 * @param archived all that the archive's catalogs say
 * @param blocksBelow the archive may lack the imported blocks below this height
 * @param blocksFrom it may also lack those from this height up
 */
public record Shortfall(Catalog known, Catalog archived, long blocksBelow, long blocksFrom) {
    /** Null if nothing is short. {@code namedCount} is the most that a catalog's name claims, whether or not it can be read. */
    static @Nullable Shortfall of(Catalog known, Catalog archived, long namedCount) {
        long sealedTop = namedCount >= known.settledCount() ? known.topHeight() : archived.topHeight();
        Shortfall found = new Shortfall(
                known.withoutDroppedBy(archived),
                archived,
                Math.min(known.firstHeight(), archived.lowestHeight()),
                Math.max(known.firstHeight(), sealedTop + 1));
        return found.runs().isEmpty() ? null : found;
    }

    /** The heights whose blocks the archive may lack: those of an imported past, and the newest. */
    public List<HeightRange> heights() {
        return List.of(
                new HeightRange(known.lowestHeight(), blocksBelow - 1), new HeightRange(blocksFrom, known.topHeight()));
    }

    /** Whether the archive may lack that block, which may have been sealed since. */
    public boolean concerns(long height) {
        return height < blocksBelow || height >= blocksFrom;
    }

    /** What is owed if a later shortfall is found before this one is paid. */
    Shortfall plus(Shortfall later) {
        Shortfall worse = blocksFrom < later.blocksFrom || blocksBelow > later.blocksBelow ? this : later;
        return new Shortfall(
                worse.known,
                worse.archived,
                Math.max(blocksBelow, later.blocksBelow),
                Math.min(blocksFrom, later.blocksFrom));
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
        return "the archive's catalog is behind this replica's, at height %d of %d%s, as when a backup has been put in its place"
                .formatted(
                        archived.topHeight(),
                        known.topHeight(),
                        known.lowestHeight() < blocksBelow
                                ? " and without the blocks imported below " + blocksBelow
                                : "");
    }
}
