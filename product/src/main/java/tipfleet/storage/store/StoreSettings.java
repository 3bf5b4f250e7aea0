package tipfleet.storage.store;

import tipfleet.storage.history.HistoryTiming;
import tipfleet.storage.run.RunPolicy;

/**
 * How much of the machine one store may use.
 *
 * @param budgetBytes the most that its folder may ever hold; {@link #MOST_OF_THE_VOLUME} for the default
 * @param reserveBytes free disk space below which the store takes no new block, whoever has filled the volume
 * @param openFiles descriptors for block files
 * @param mappedHeights how many of the newest heights are read through mappings. With none, indexes stay on the heap
 *     too, since freeing either kind of native memory involves every thread of the process
 */
public record StoreSettings(
        long budgetBytes, long reserveBytes, int openFiles, int mappedHeights, RunPolicy policy, HistoryTiming timing) {
    public static final long MOST_OF_THE_VOLUME = 0;

    /** For a replica with a process of its own. */
    public static final StoreSettings DEFAULT =
            new StoreSettings(MOST_OF_THE_VOLUME, 256 << 20, 512, 128, RunPolicy.DEFAULT, HistoryTiming.DEFAULT);

    /** For many stores with small blocks in one process. */
    public static final StoreSettings SMALL =
            new StoreSettings(MOST_OF_THE_VOLUME, 0, 24, 0, RunPolicy.DEFAULT, HistoryTiming.DEFAULT);

    public StoreSettings withDisk(long budget, long reserve) {
        return new StoreSettings(budget, reserve, openFiles, mappedHeights, policy, timing);
    }
}
