package tipfleet.storage.store;

import java.util.concurrent.ThreadLocalRandom;

/**
 * How much of the machine one store may use.
 *
 * @param cacheBytes native memory for the base's index, filter and data blocks
 * @param batchBytes how many bytes of settled blocks are merged into the base at a time
 * @param namesPerStep how many addresses and hashes a merge writes for each entry that settles meanwhile
 * @param openFiles descriptors for block files, and as many again for the base
 * @param mappedHeights how many of the newest heights are read through mappings. With none, indexes stay on the heap
 *     too, since freeing either kind of native memory involves every thread of the process
 * @param reserveBytes free disk space below which the store takes no new block, so that merges can still finish
 */
public record StoreSettings(
        long cacheBytes, long batchBytes, int namesPerStep, int openFiles, int mappedHeights, long reserveBytes) {
    private static final long MIB = 1 << 20;

    /** Nearly twice what a full-size block adds to a batch. */
    private static final int NAMES_PER_STEP = 240_000;

    /** For a replica with a process of its own. Batch sizes differ, so that a fleet does not merge all at once. */
    public static final StoreSettings DEFAULT = new StoreSettings(
            256 * MIB, ThreadLocalRandom.current().nextLong(600, 800) * MIB, NAMES_PER_STEP, 2048, 128, 256 * MIB);

    /** For many stores with small blocks in one process. */
    public static final StoreSettings SMALL = new StoreSettings(MIB, 8 * MIB, NAMES_PER_STEP, 24, 0, 0);

    public StoreSettings withReserveBytes(long bytes) {
        return new StoreSettings(cacheBytes, batchBytes, namesPerStep, openFiles, mappedHeights, bytes);
    }
}
