package tipfleet.protocol.message;

/**
 * What a replica or a feed tells the operator of itself. Only the room for staged blocks depends on it.
 *
 * @param diskBudgetBytes 0 if it has none
 * @param unarchivedBlocks served blocks that it must keep until the archive has them
 * @param archiveReads since it started
 */
public record NodeReport(
        String version, long diskBytes, long diskBudgetBytes, long unarchivedBlocks, long archiveReads) {}
