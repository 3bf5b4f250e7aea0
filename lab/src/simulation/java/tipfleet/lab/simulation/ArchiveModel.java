package tipfleet.lab.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.RewindPlan;
import tipfleet.protocol.ledger.Hash;

/** The archive's records, which may be slow, or late for as long as it is away. */
final class ArchiveModel {
    private final Scheduler scheduler;
    private final List<Runnable> delayed = new ArrayList<>();
    private int outages;
    private int recordedEntries;

    final Map<Hash, RewindPlan> plans = new HashMap<>();

    /** The blocks that have been read back for a rewind. */
    final Set<BlockInfo> readBack = new HashSet<>();

    /** The longest that a write takes. */
    double slowestMillis = 8;

    /** It ignores the order to go away, as it must while coordinator disks go back. */
    boolean dependable;

    ArchiveModel(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Stores the state after this many entries of the log. */
    void record(int entries, Runnable written) {
        scheduler.after(scheduler.millis(2, slowestMillis), () -> {
            if (outages > 0) {
                delayed.add(() -> record(entries, written));
            } else {
                recordedEntries = Math.max(recordedEntries, entries);
                written.run();
            }
        });
    }

    /** How much of the log the newest record covers. */
    int recordedEntries() {
        return recordedEntries;
    }

    boolean isAway() {
        return outages > 0;
    }

    /** Returns the cure. */
    Runnable goAway() {
        if (dependable) {
            return () -> {};
        }
        outages++;
        return () -> {
            outages--;
            List<Runnable> retries = List.copyOf(delayed);
            delayed.clear();
            retries.forEach(Runnable::run);
        };
    }
}
