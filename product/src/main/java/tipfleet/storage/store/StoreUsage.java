package tipfleet.storage.store;

/**
 * How full a store is, for the operator.
 *
 * @param unsealedBytes the files of blocks that are not sealed yet
 * @param unsealedEntries settled blocks among those
 * @param missingBytes parts of its share that are still to be downloaded
 * @param offloadedBlocks unsealed blocks that are read from the archive, for want of room
 * @param borrowedBlocks those that are read from there because this replica has never had their files
 * @param oversizedRefusals how often a block or part was refused because it alone is larger than the disk
 */
public record StoreUsage(
        long budgetBytes,
        long usedBytes,
        long unsealedBytes,
        long runBytes,
        long unsealedEntries,
        long sealedHeight,
        long missingBytes,
        long damagedParts,
        long offloadedBlocks,
        long borrowedBlocks,
        long oversizedRefusals) {}
