package tipfleet.serving.replica;

import java.util.List;
import java.util.Set;
import tipfleet.protocol.Terms;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ImportedPast;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.run.SortedRun;

/**
 * Decides whether the imported blocks in a replica's folder are the fleet's. They are no part of the settled log, so nothing else shows
 * that a restore has undone their import, or that the same hashes were then imported with other content.
 */
final class PastProof {
    private PastProof() {}

    /** Whether the folder has a past, and the fleet has been restored or has lost tips since it had the earlier chain. */
    static boolean isNeeded(Catalog folder, Chain earlier, Chain granted) {
        int generation = Terms.generation(earlier.version());
        return folder.lowestHeight() < folder.firstHeight()
                && (!earlier.restores().equals(granted.restores())
                        || granted.lineage().stream()
                                .filter(start -> start.parent() <= generation && generation < start.generation())
                                .anyMatch(start -> start.parent() < generation || start.epoch() < earlier.epoch()));
    }

    /** Heights that the chain has and the archive lacks count as sound, since the folder may have their only copy. */
    static boolean holds(Catalog folder, Catalog archived, Chain granted) {
        ImportedPast past = granted.past();
        Set<SortedRun> fleets = Set.copyOf(importedRuns(archived));
        return importedRuns(folder).stream()
                .allMatch(run -> run.last() < archived.lowestHeight()
                        ? past != null && past.firstHeight() <= run.first()
                        : fleets.contains(run));
    }

    /** These runs are never merged, and each is named for its content and its import. */
    private static List<SortedRun> importedRuns(Catalog catalog) {
        return catalog.runs(Indexes.ASSETS).stream()
                .map(SizedRun::run)
                .filter(run -> run.last() < catalog.firstHeight())
                .toList();
    }
}
