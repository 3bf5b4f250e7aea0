package tipfleet.coordinator.node;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.ImportedPast;
import tipfleet.protocol.leader.FleetStatus;
import tipfleet.protocol.message.NodeReport;
import tipfleet.runtime.control.AdminClient;
import tipfleet.runtime.net.ApiException;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.run.Catalog;

/**
 * Keeps an imported past out of the chain until the fleet can answer from it. Every later tip has that past, and a replica that lacks its
 * catalog refuses most queries. Each method throws the {@link ApiException} to answer with. Safe for any thread.
 */
final class PastCheck {
    private static final Duration TIMEOUT = Duration.ofSeconds(4);
    private static final int NAMED_REPLICAS = 5;

    private final ObjectStore archive;

    PastCheck(ObjectStore archive) {
        this.archive = archive;
    }

    /** A backup has the fleet's id too, so only something that an import has just written tells the two apart. */
    void requireManifest(String key) {
        try {
            if (archive.listAll(ArchiveKeys.IMPORT_MANIFESTS, TIMEOUT).stream()
                    .noneMatch(object -> object.key().equals(key))) {
                throw otherArchive();
            }
        } catch (IOException e) {
            throw away(e);
        }
    }

    void require(ImportedPast past, FleetStatus status) {
        Chain chain = status.chain();
        ImportedPast known = chain.past();
        if (known != null && (known.firstHeight() < past.firstHeight() || known.equals(past))) {
            return;
        } else if (chain.level() < FeatureLevel.TWO) {
            throw new ApiException(
                    409, "upgrade_unfinished", "the fleet takes no import until every node runs release 0.8.0");
        } else if (known != null && !past.continues(known)) {
            throw new ApiException(
                    409, "past_changed", "another import has added blocks meanwhile; run this one again");
        }
        requireCatalog(past, chain);
        List<String> behind = status.replicas().stream()
                .filter(replica -> replica.state() == ReplicaState.SERVING && !canServe(replica, past))
                .map(FleetStatus.Replica::id)
                .toList();
        if (!behind.isEmpty()) {
            throw new ApiException(
                    409,
                    AdminClient.REPLICAS_BEHIND,
                    "%d serving replicas have yet to read the import's catalog, such as %s"
                            .formatted(
                                    behind.size(),
                                    String.join(", ", behind.subList(0, Math.min(NAMED_REPLICAS, behind.size())))));
        }
    }

    /** Call it after the commit, since the log ignores an import during a rewind. */
    static void requireTaken(ImportedPast past, Chain chain) {
        if (chain.past() == null || chain.past().firstHeight() > past.firstHeight()) {
            throw new ApiException(409, AdminClient.REWINDING, "the fleet is in the middle of a rewind");
        }
    }

    private void requireCatalog(ImportedPast past, Chain chain) {
        try {
            Catalog catalog = new ArchivedCatalogs(archive, chain).read();
            if (catalog.lowestHeight() > past.firstHeight() || catalog.firstHeight() != past.ownFirstHeight()) {
                throw otherArchive();
            }
        } catch (IOException e) {
            throw away(e);
        }
    }

    private static boolean canServe(FleetStatus.Replica replica, ImportedPast past) {
        NodeReport report = replica.report();
        return report != null && report.lowestSealed() != null && report.lowestSealed() <= past.firstHeight();
    }

    private ApiException otherArchive() {
        return new ApiException(
                409,
                "other_archive",
                "the fleet's archive, " + archive
                        + ", lacks what this import has written. Give that --archive, and not a copy");
    }

    private static ApiException away(IOException cause) {
        return new ApiException(503, "archive_away", "an import needs the archive: " + cause.getMessage());
    }
}
