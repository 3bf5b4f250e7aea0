package tipfleet.coordinator.node;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.RecoveryKeys;

/** The second copy that a backup keeps of its one record. */
public final class SpareRecord {
    private static final Logger LOG = LoggerFactory.getLogger(SpareRecord.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private SpareRecord() {}

    /** Whether a backup wrote the newest record. A fleet that runs on the archive writes a later one as soon as it has a leader. */
    public static boolean isOfNewestRecord(Archive archive) throws IOException {
        List<String> newest = RecoveryKeys.RECORDS.newest(archive, 1, TIMEOUT);
        return ArchiveRecords.recordIn(archive, ArchiveKeys.SPARE_RECORD)
                .filter(spare -> newest.contains(spare.key()))
                .isPresent();
    }

    /** For a restore: puts it in the place of a lost record, unless a generation has begun since, which may have served later tips. */
    public static void reinstate(Archive archive) throws IOException {
        if (!RecoveryKeys.RECORDS.newest(archive, 1, TIMEOUT).isEmpty()) {
            return;
        }
        ArchiveRecords.Stored spare =
                ArchiveRecords.recordIn(archive, ArchiveKeys.SPARE_RECORD).orElse(null);
        if (spare != null
                && RecoveryKeys.CLAIMS.newest(archive, 1, TIMEOUT).stream()
                        .allMatch(claim -> ArchiveKeys.claimGeneration(claim)
                                <= spare.record().position().generation())) {
            LOG.warn("the archive has lost {}; restoring from its spare", spare.key());
            archive.put(spare.key(), spare.content().array(), TIMEOUT);
        }
    }
}
