package tipfleet.store;

/**
 * How much of the machine one store may use.
 *
 * @param cacheBytes native memory for the base's index, filter and data blocks
 * @param writeBufferBytes native memory for small merges; a larger block goes straight to a table file
 * @param openFiles descriptors for block files, and as many again for the base
 * @param mappedHeights how many of the newest heights are read through mappings
 * @param reserveBytes free disk space below which the store takes no new block, so that merges can still finish
 */
public record StoreSettings(
        long cacheBytes, long writeBufferBytes, int openFiles, int mappedHeights, long reserveBytes) {
    private static final long MIB = 1 << 20;

    /** For a replica with a process of its own. */
    public static final StoreSettings DEFAULT = new StoreSettings(256 * MIB, 16 * MIB, 2048, 128, 256 * MIB);

    /** For many stores with small blocks in one process. */
    public static final StoreSettings SMALL = new StoreSettings(MIB, MIB / 4, 24, 0, 0);

    public StoreSettings withReserveBytes(long bytes) {
        return new StoreSettings(cacheBytes, writeBufferBytes, openFiles, mappedHeights, bytes);
    }
}
