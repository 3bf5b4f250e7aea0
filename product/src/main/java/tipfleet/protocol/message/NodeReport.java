package tipfleet.protocol.message;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.LogHash;
import tipfleet.protocol.ledger.Hash;

/**
 * What a replica or a feed tells the operator of itself. Only the room for staged blocks, the list of missing ones, the first log hash and the end of an import depend on it.
 *
 * @param diskBudgetBytes 0 if it has none
 * @param unarchivedBlocks served blocks that it must keep until the archive has them
 * @param archiveReads since it started
 * @param lostBlocks those that it needs, and that neither its peers nor the archive have
 * @param logHash that of its settled entries, while the chain awaits one
 * @param busyPercent how much of its processor time a replica has lately used
 * @param lowestSealed the lowest height of the catalog that a replica answers from
 */
public record NodeReport(
        String version,
        long diskBytes,
        long diskBudgetBytes,
        long unarchivedBlocks,
        long archiveReads,
        List<Hash> lostBlocks,
        @Nullable LogHash logHash,
        @Nullable Integer busyPercent,
        @Nullable Long lowestSealed) {

    public NodeReport(String version, long diskBytes, long diskBudgetBytes, long unarchivedBlocks, long archiveReads) {
        this(version, diskBytes, diskBudgetBytes, unarchivedBlocks, archiveReads, List.of(), null, null);
    }

    /** For a node that has no catalog. */
    public NodeReport(
            String version,
            long diskBytes,
            long diskBudgetBytes,
            long unarchivedBlocks,
            long archiveReads,
            List<Hash> lostBlocks,
            @Nullable LogHash logHash,
            @Nullable Integer busyPercent) {
        this(
                version,
                diskBytes,
                diskBudgetBytes,
                unarchivedBlocks,
                archiveReads,
                lostBlocks,
                logHash,
                busyPercent,
                null);
    }
}
