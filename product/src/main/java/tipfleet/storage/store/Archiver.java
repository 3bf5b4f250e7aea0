package tipfleet.storage.store;

import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.Settled;
import tipfleet.storage.catalog.FleetStanding;
import tipfleet.storage.disk.DiskBudget;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.duty.TaskStep;
import tipfleet.storage.history.HistoryJobs;
import tipfleet.storage.history.SharedHistory;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.RunPolicy;
import tipfleet.storage.run.Segment;

/** Has the window's segments sealed, and moves the store on to each newer catalog. One thread calls {@link #step}. */
final class Archiver {
    private static final Logger LOG = LoggerFactory.getLogger(Archiver.class);

    /** A replica that has more sealed segments than this still to cut downloads its parts instead. */
    private static final int MOST_SEGMENTS_BEHIND = 2;

    /** Balances grow to 3 GB. After this long a new replica serves without them, and asks its peers until it has them. */
    private static final int PATIENCES_FOR_BALANCES = 4;

    private final HistoryTiming timing;
    private final SharedHistory history;
    private final HistoryJobs jobs;
    private final FleetStanding standing;
    private final Settler settler;
    private final RunPolicy policy;
    private final DiskBudget budget;

    /** The entries below this have been cut here, and are sealed. */
    private long cutCount;

    private volatile long skipLimit;
    private volatile long skippedCount;
    private volatile long skippedNanos;
    private volatile long warmedCount;

    Archiver(
            SharedHistory history,
            HistoryJobs jobs,
            FleetStanding standing,
            Settler settler,
            RunPolicy policy,
            DiskBudget budget,
            HistoryTiming timing) {
        this.timing = timing;
        this.budget = budget;
        this.history = history;
        this.jobs = jobs;
        this.standing = standing;
        this.settler = settler;
        this.policy = policy;
    }

    /** Lets the store skip to a catalog of up to so many entries; 0 for none. */
    void allowSkip(long settledCount) {
        skipLimit = settledCount;
    }

    boolean isWarming() {
        return warmedCount < skippedCount
                && timing.clock().getAsLong() - skippedNanos
                        < PATIENCES_FOR_BALANCES * timing.patience().toNanos();
    }

    /** Says that the balances of a catalog with so many entries are here, or cannot be had. */
    void warmed(long settledCount) {
        warmedCount = settledCount;
    }

    TaskStep step() throws IOException {
        jobs.dropReplaced();
        Window window = settler.keeper().window();
        // On a full disk, parts that others have sealed are not worth cutting, and their blocks should go at once.
        boolean full = budget.isFull();
        if (full && jobs.duties().areKnown()) {
            jobs.refreshCatalog(false);
        }
        Catalog newest = jobs.newestCatalog();
        if (newest.settledCount() > window.settledCount() && newest.settledCount() <= skipLimit) {
            skipTo(newest, window);
            return TaskStep.WORKED;
        }
        cutCount = Math.max(cutCount, window.catalog().settledCount());
        if (!newest.equals(window.catalog())
                && newest.settledCount() <= window.settledCount()
                && (full || isCut(newest, window))) {
            settler.adopt(newest);
            jobs.dropReplaced();
            return TaskStep.WORKED;
        }
        List<Settled> uncut = window.settledFrom(cutCount);
        Segment segment = policy.firstSegment(uncut, standing::wasRewoundTo);
        TaskStep step = jobs.sealSegment(newest, uncut);
        if (step == TaskStep.IDLE && segment != null && jobs.duties().areKnown()) {
            cutCount += segment.entries().size();
            return TaskStep.WORKED;
        }
        if ((step == TaskStep.IDLE && jobs.duties().areKnown()) || skipLimit > 0) {
            jobs.refreshCatalog(skipLimit > 0);
        }
        return step == TaskStep.IDLE && !jobs.newestCatalog().equals(newest) ? TaskStep.WORKED : step;
    }

    /** Until this replica has its own parts, the window answers for them faster than an owner would. */
    private boolean isCut(Catalog catalog, Window window) {
        long reached = cutCount;
        for (int behind = 0; reached < catalog.settledCount(); behind++) {
            Segment segment = policy.firstSegment(window.settledFrom(reached), standing::wasRewoundTo);
            if (segment == null || behind == MOST_SEGMENTS_BEHIND) {
                return true;
            }
            reached += segment.entries().size();
        }
        return reached == cutCount;
    }

    private void skipTo(Catalog catalog, Window window) throws IOException {
        LOG.info("starting from the archive at height {}", catalog.topHeight());
        history.dropAbove(window.catalog().topHeight());
        skippedNanos = timing.clock().getAsLong();
        skippedCount = catalog.settledCount();
        settler.adopt(catalog);
        jobs.dropReplaced();
    }
}
