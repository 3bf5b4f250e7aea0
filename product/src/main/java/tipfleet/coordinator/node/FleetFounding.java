package tipfleet.coordinator.node;

import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import tipfleet.coordinator.raft.LogPosition;
import tipfleet.protocol.chain.Chain;
import tipfleet.runtime.control.Seats;
import tipfleet.runtime.net.FleetIdentity;
import tipfleet.runtime.os.FleetId;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchiveKeys;

/** How a coordinator gets the fleet's id. The nodes agree on it through the archive's marker. */
public final class FleetFounding {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    /** Peers come first, since a mistyped {@code --archive} may name another fleet's. */
    private static final Duration PATIENCE_WITH_PEERS = Duration.ofSeconds(2);

    private FleetFounding() {}

    /** The id of a new fleet: the one that an import or another node's {@code --create} has drawn, or else a fresh one. */
    public static FleetId create(Archive archive) throws IOException {
        FleetId fleet = archive.mark(FleetId.random(), TIMEOUT);
        Archive marked = archive.of(fleet);
        ArchiveRecords.Stored newest = ArchiveRecords.newestStored(marked, LogPosition.START);
        if (newest == null) {
            excludeImports(marked);
        }
        // The first two nodes may have elected a leader already, whose records have no block.
        Chain chain = newest == null || newest.record().position().equals(FirstRecord.POSITION) ? null : newest.chain();
        if (chain != null && (chain.head() != null || !chain.staged().isEmpty())) {
            throw new SetupException(
                    ("the archive %s belongs to fleet %s, which has blocks. To add this node to it, start it"
                                    + " without --create. To bring it back, use `tipfleet restore`. A new fleet needs an empty archive")
                            .formatted(archive, fleet));
        }
        return fleet;
    }

    /** An import writes its manifest and then looks for this mark, so at least one of the two sees the other. */
    private static void excludeImports(Archive archive) throws IOException {
        if (!hasImport(archive)) {
            String mark = ArchiveKeys.FOUNDINGS + UUID.randomUUID();
            archive.put(mark, new byte[0], TIMEOUT);
            if (!hasImport(archive)) {
                return;
            }
            archive.delete(mark, TIMEOUT);
        }
        throw new SetupException("an import into the archive " + archive
                + " has not finished. Wait for it, run it again, or give an empty archive");
    }

    private static boolean hasImport(Archive archive) throws IOException {
        return !archive.list(ArchiveKeys.IMPORTS, null, 1, TIMEOUT).isEmpty();
    }

    /** For a running node that has no id. A folder of 0.4.0 may draw it; an empty one may only read it. */
    public static void learnInBackground(FleetIdentity identity, Archive archive, Seats seats) {
        if (identity.isUpgrading()) {
            identity.findInBackground(Duration.ZERO, new UpgradeArchive(archive, seats)::markUnused);
        } else {
            identity.findInBackground(
                    PATIENCE_WITH_PEERS,
                    () -> archive.marker(TIMEOUT)
                            .orElseThrow(
                                    () -> new IOException(
                                            "no peer has told it one, and the archive " + archive
                                                    + " has no marker. Check --coordinators and --archive; a new fleet needs --create")));
        }
    }
}
