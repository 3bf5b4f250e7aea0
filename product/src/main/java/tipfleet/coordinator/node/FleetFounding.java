package tipfleet.coordinator.node;

import tipfleet.protocol.chain.Chain;
import org.slf4j.LoggerFactory;
import org.slf4j.Logger;
import java.util.Optional;
import java.io.IOException;
import java.time.Duration;
import tipfleet.runtime.net.FleetIdentity;
import tipfleet.runtime.os.FleetId;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.archive.ArchiveKeys;

/** How a coordinator gets the fleet's id. The nodes agree on it through the archive's marker. */
public final class FleetFounding {
    private static final Logger LOG = LoggerFactory.getLogger(FleetFounding.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Duration FIRST_LOOK = Duration.ofSeconds(5);
    /** Peers come first, since a mistyped {@code --archive} may name another fleet's. */
    private static final Duration PATIENCE_WITH_PEERS = Duration.ofSeconds(2);

    private FleetFounding() {}

    /** The id of a new fleet: the one that another node's {@code --create} has just drawn, or else a fresh one. */
    public static FleetId create(Archive archive) throws IOException {
        FleetId fleet = archive.mark(FleetId.random(), TIMEOUT);
        // The first two nodes may have elected a leader already, whose records have no block.
        Chain chain = ArchiveRecords.newestChain(archive.of(fleet));
        if (chain != null && (chain.head() != null || !chain.staged().isEmpty())) {
            throw new SetupException(
                    ("the archive %s belongs to fleet %s, which has blocks. To add this node to it, start it"
                                    + " without --create. To bring it back, use `tipfleet restore`. A new fleet needs an empty archive")
                            .formatted(archive, fleet));
        }
        return fleet;
    }

    /** Refuses a used archive before a folder of 0.4.0 is converted. If it is away, {@link #learnInBackground} will. */
    static void requireUnusedForUpgrade(Archive archive) {
        try {
            Optional<FleetId> fleet = archive.marker(FIRST_LOOK);
            if (fleet.isPresent()) {
                requireUnused(archive, fleet.get());
            }
        } catch (ArchiveAwayException e) {
            LOG.debug("cannot look into the archive before the upgrade", e);
        }
    }

    /** Any record outranks a log of 0.4.0. An upgrade writes none until every node has joined, so it is not this one's. */
    private static FleetId requireUnused(Archive archive, FleetId fleet) throws ArchiveAwayException {
        if (!archive.of(fleet).list(ArchiveKeys.RECORDS, null, 1, FIRST_LOOK).isEmpty()) {
            throw new SetupException(
                    ("this folder is of 0.4.0, and fleet %s has already run on the archive %s. An upgrade needs an empty"
                                    + " archive. If the folder is an old copy from that fleet, start the node on an empty one")
                            .formatted(fleet, archive));
        }
        return fleet;
    }

    /** For a running node that has no id. A folder of 0.4.0 may draw it; an empty one may only read it. */
    public static void learnInBackground(FleetIdentity identity, Archive archive) {
        if (identity.isUpgrading()) {
            identity.findInBackground(Duration.ZERO, () -> requireUnused(archive, archive.mark(FleetId.random(), TIMEOUT)));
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
