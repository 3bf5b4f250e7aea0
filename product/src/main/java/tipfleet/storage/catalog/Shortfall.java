package tipfleet.storage.catalog;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tipfleet.storage.index.Indexes;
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
 * @param isHidden the archive's catalogs say all, but it lacks the runs that {@code archived} leaves out
 */
public record Shortfall(Catalog known, Catalog archived, long blocksBelow, long blocksFrom, boolean isHidden) {
    /** Null if nothing is short. {@code namedCount} is the most that a catalog's name claims, whether or not it can be read. */
    static @Nullable Shortfall of(Catalog known, Catalog archived, long namedCount) {
        long sealedTop = namedCount >= known.settledCount() ? known.topHeight() : archived.topHeight();
        Shortfall found = new Shortfall(
                known.withoutDroppedBy(archived),
                archived,
                Math.min(known.firstHeight(), archived.lowestHeight()),
                Math.max(known.firstHeight(), sealedTop + 1),
                false);
        return found.runs().isEmpty() ? null : found;
    }

    /** The archive lacks those runs of its catalog. Where they are block records, the blocks may have gone with them. */
    public static Shortfall hiddenBy(Catalog named, List<SortedRun> missing) {
        long below = 0;
        long from = Long.MAX_VALUE;
        for (SortedRun run : missing) {
            if (run.kind().equals(Indexes.BLOCKS)) {
                below = run.first() < named.firstHeight() ? named.firstHeight() : below;
                from = run.last() < named.firstHeight() ? from : Math.min(from, run.first());
            }
        }
        Set<SortedRun> lacking = Set.copyOf(missing);
        List<SizedRun> there = named.allRuns().stream()
                .filter(each -> !lacking.contains(each.run()))
                .toList();
        return new Shortfall(named, new Catalog(named.salt(), named.first(), named.top(), there), below, from, true);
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
                Math.min(blocksFrom, later.blocksFrom),
                isHidden && later.isHidden);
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
        if (isHidden) {
            return "the archive has lost runs that its catalog names, such as " + runs().getFirst();
        }
        return "the archive's catalog is behind this replica's, at height %d of %d%s, as when a backup has been put in its place"
                .formatted(
                        archived.topHeight(),
                        known.topHeight(),
                        known.lowestHeight() < blocksBelow
                                ? " and without the blocks imported below " + blocksBelow
                                : "");
    }
}
