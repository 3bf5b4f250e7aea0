package tipfleet.serving.importing;

import tipfleet.protocol.Terms;
import tipfleet.protocol.chain.Chain;
import tipfleet.storage.catalog.ImportedRuns;
import tipfleet.storage.run.Catalog;

/**
 * Decides when a folder's {@link ImportedRuns} must be compared with the archive's. The chain alone shows neither an import that a restore has
 * merely undone, nor one of release 0.7.0.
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
}
