package tipfleet.storage.duty;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import tipfleet.protocol.chain.BlockInfo;

/** Running totals for the operator. */
public final class HistoryCounters {
    /** Ranged reads of runs and block files in the archive. */
    public final LongAdder archiveReads = new LongAdder();

    public final LongAdder uploadedBytes = new LongAdder();
    public final LongAdder downloadedBytes = new LongAdder();
    public final LongAdder mergedBytes = new LongAdder();
    public final LongAdder scrubbedBytes = new LongAdder();
    public final LongAdder collectedObjects = new LongAdder();

    /** Objects in the archive that a scrub found damaged or missing, and could or could not replace. */
    public final LongAdder archiveMended = new LongAdder();

    public final LongAdder archiveLost = new LongAdder();

    /** The first few blocks that are still lost, for a publisher to post again. */
    public final Queue<BlockInfo> lostBlocks = new ConcurrentLinkedQueue<>();

    /** Objects that the store refused to give and a scrub could not replace. They may be whole. */
    public final LongAdder archiveRefused = new LongAdder();
}
