package tipfleet.storage.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.ImportedPast;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.HeightRange;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.run.SortedRun;

/**
 * Tells which imports a catalog has. They are no part of the settled log, so no stamp or log hash shows that a restore has undone one, or
 * that the same hashes were then imported with other content. Their runs of {@link Indexes#ASSETS} do: those are never merged, and each is
 * named for its content and its import.
 */
public final class ImportedRuns {
    private ImportedRuns() {}

    /** The import that has given the catalog those heights. */
    public static ImportedPast.Import identify(Catalog catalog, HeightRange heights) {
        List<byte[]> names = runs(catalog).stream()
                .filter(heights::meets)
                .map(run -> run.name().getBytes(UTF_8))
                .toList();
        return new ImportedPast.Import(
                heights.first(), heights.last(), Hash.sha256(names).w0());
    }

    /** Whether the catalog has some heights of that past from another import. */
    public static boolean contradict(Catalog catalog, @Nullable ImportedPast past) {
        return past != null && past.imports().stream().anyMatch(made -> hasOtherThan(made, catalog));
    }

    /** Whether the catalog has some of that import's heights, and not just that import's runs for them. */
    public static boolean hasOtherThan(ImportedPast.Import made, Catalog catalog) {
        HeightRange heights = new HeightRange(made.firstHeight(), made.lastHeight());
        return runs(catalog).stream().anyMatch(heights::meets)
                && !identify(catalog, heights).equals(made);
    }

    /** Whether a folder's or a copy's imports are the fleet's. Heights that its past has and its archive lacks count, since this may be their only copy. */
    public static boolean areTheFleets(Catalog catalog, Catalog archived, @Nullable ImportedPast past) {
        Set<SortedRun> fleets = Set.copyOf(runs(archived));
        return !contradict(catalog, past)
                && runs(catalog).stream()
                        .allMatch(run -> run.last() < archived.lowestHeight()
                                ? past != null && past.firstHeight() <= run.first()
                                : fleets.contains(run));
    }

    private static List<SortedRun> runs(Catalog catalog) {
        return catalog.runs(Indexes.ASSETS).stream()
                .map(SizedRun::run)
                .filter(run -> run.last() < catalog.firstHeight())
                .toList();
    }
}
