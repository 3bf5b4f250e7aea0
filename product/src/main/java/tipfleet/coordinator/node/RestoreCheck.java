package tipfleet.coordinator.node;

import java.io.IOException;
import java.time.Duration;
import tipfleet.runtime.control.AdminClient.RestoreWord;
import tipfleet.runtime.net.ApiException;
import tipfleet.storage.archive.Archive;

/** What a restore needs the operator's word for, and what that word must not contradict. Safe for any thread. */
final class RestoreCheck {
    private static final Duration ARCHIVE_TIMEOUT = Duration.ofSeconds(5);

    private final Archive archive;

    RestoreCheck(Archive archive) {
        this.archive = archive;
    }

    /**
     * Nodes that a restore leaves running give older answers for as long as they cannot read the restored fleet's archive. Only the operator can
     * say that there are none: a firewall refuses connections as an idle host does, and a second site may have the first one's addresses.
     */
    static void requireWord(boolean theyAreDead, boolean isClone) {
        if (!theyAreDead && !isClone) {
            throw new ApiException(409, "nodes_may_be_alive", RestoreWord.NEEDED);
        }
    }

    /** A clone on the fleet's own archive would end that fleet, and take the place of its tips. */
    void requireUnusedBackup() throws IOException {
        if (!SpareRecord.isOfNewestRecord(marked())) {
            throw new ApiException(
                    409,
                    "archive_may_be_live",
                    "this archive may be a running fleet's: it is no backup, or a fleet has run on it since. Give the clone"
                            + " a new copy from `tipfleet backup`");
        }
    }

    /** An empty node may not have learnt its fleet's id yet. */
    Archive marked() throws IOException {
        return archive.marker(ARCHIVE_TIMEOUT).map(archive::of).orElse(archive);
    }
}
