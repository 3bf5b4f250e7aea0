package tipfleet.storage.store;

/**
 * How full a store is, for the operator.
 *
 * @param unsealedBytes block files that cannot be evicted until the archive has them and their runs
 * @param unsealedEntries settled blocks among those
 * @param missingBytes parts of its share that are still to be downloaded
 */
public record StoreUsage(
        long budgetBytes,
        long usedBytes,
        long unsealedBytes,
        long runBytes,
        long unsealedEntries,
        long sealedHeight,
        long missingBytes,
        long damagedParts) {}
