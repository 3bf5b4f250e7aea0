package tipfleet.coordinator.node;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.Chain;
import tipfleet.runtime.net.ApiException;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.history.ArchivedCatalogs;

/**
 * Readies an archive for a restore. A copy of a live one is no snapshot: it may have catalogs that were published after its newest
 * record. They name blocks that the copy may lack, and that the ledger may now replace, and they would hide every new catalog.
 */
final class CopiedArchive {
    private static final Logger LOG = LoggerFactory.getLogger(CopiedArchive.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private CopiedArchive() {}

    /** Deletes those catalogs. If none would be left that joins up with the record, it changes nothing, and says so. */
    static void trimToNewestRecord(Archive archive) {
        try {
            // An empty node may not have learnt its fleet's id yet.
            trim(archive.marker(TIMEOUT).map(archive::of).orElse(archive));
        } catch (IOException e) {
            throw new ApiException(503, "archive_away", "cannot restore from the archive: " + e.getMessage());
        }
    }

    private static void trim(ObjectStore archive) throws IOException {
        // In this order, a catalog that a live fleet publishes meanwhile is never taken for one of them.
        List<ArchivedCatalogs.Listed> catalogs = new ArchivedCatalogs(archive).list();
        Chain chain = ArchiveRecords.newestChain(archive);
        if (chain == null || catalogs.isEmpty() || catalogs.getFirst().settledCount() <= chain.settledCount()) {
            return;
        }
        List<ArchivedCatalogs.Listed> later = catalogs.stream()
                .takeWhile(catalog -> catalog.settledCount() > chain.settledCount())
                .toList();
        long sealed =
                later.size() == catalogs.size() ? 0 : catalogs.get(later.size()).settledCount();
        if (sealed < chain.settledCount() - chain.recentSettled().size()) {
            throw new ApiException(
                    409,
                    "archive_torn",
                    "this copy of the archive has no catalog from the time of its newest record; copy it again as the manual says");
        }
        for (ArchivedCatalogs.Listed catalog : later) {
            LOG.warn("deleting {}, which is later than the archive's newest record", catalog.key());
            archive.delete(catalog.key(), TIMEOUT);
        }
    }
}
