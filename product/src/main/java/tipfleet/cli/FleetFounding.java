package tipfleet.cli;

import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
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
    private static final Duration RETRY = Duration.ofSeconds(1);
    /** Peers come first, since a mistyped {@code --archive} may name another fleet's. */
    private static final Duration PATIENCE_WITH_PEERS = Duration.ofSeconds(2);

    private FleetFounding() {}

    /** The id of a new fleet: the one that another node's {@code --create} has just drawn, or else a fresh one. */
    public static FleetId create(Archive archive) throws ArchiveAwayException {
        FleetId fleet = archive.mark(FleetId.random(), TIMEOUT);
        if (!archive.of(fleet).list(ArchiveKeys.RECORDS, null, 1, TIMEOUT).isEmpty()) {
            throw new SetupException(
                    ("the archive %s belongs to fleet %s, which has run. To add this node to it, start it"
                                    + " without --create. To bring it back, use `tipfleet restore`. A new fleet needs an empty archive")
                            .formatted(archive, fleet));
        }
        return fleet;
    }

    /** For a running node that has no id. A folder of 0.4.0 may draw it; an empty one may only read it. */
    static void learnInBackground(FleetIdentity identity, Archive archive) {
        Thread.ofVirtual().name("fleet-id").start(() -> {
            try {
                Thread.sleep(identity.isUpgrading() ? Duration.ZERO : PATIENCE_WITH_PEERS);
                for (String last = ""; identity.id() == null; Thread.sleep(RETRY)) {
                    String trouble = learn(identity, archive);
                    if (identity.id() == null && !trouble.equals(last)) {
                        LOG.warn("this node knows no fleet yet, and no peer has told it: {}", trouble);
                    }
                    last = trouble;
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        });
    }

    /** Returns what to say if the id is still unknown. */
    private static String learn(FleetIdentity identity, Archive archive) {
        try {
            if (identity.isUpgrading()) {
                identity.adopt(archive.mark(FleetId.random(), TIMEOUT));
            } else {
                archive.marker(TIMEOUT).ifPresent(identity::adopt);
            }
            return "the archive " + archive + " has no marker. Check --archive and --coordinators";
        } catch (ArchiveAwayException | SetupException e) {
            return String.valueOf(e.getMessage());
        }
    }
}
