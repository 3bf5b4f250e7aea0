package tipfleet.storage.repair;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.build.PartFiles;
import tipfleet.storage.cache.CopyHealth;
import tipfleet.storage.cache.SealedBlocks;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.catalog.Shortfall;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.duty.HistoryCounters;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.duty.TaskStep;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.parts.LocalRuns;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.HeightRange;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.SortedRun;

/**
 * Makes good a {@link Shortfall}. One thread owns it.
 *
 * <ol>
 *   <li>Every replica uploads at once what it has of the difference. Until then it evicts none of that.
 *   <li>When its turn comes, it looks for all the rest, and cuts missing parts again. If nothing is lacking, it publishes the catalog.
 *   <li>If the same things stay lacking for long, no replica that runs has them. It reports them as lost, and publishes all the same, or
 *       nothing could ever be sealed again.
 * </ol>
 */
public final class ShortfallRepair {
    private static final Logger LOG = LoggerFactory.getLogger(ShortfallRepair.class);
    private static final int CALLS_AT_ONCE = 4;

    /** Several times as long as another replica takes to notice the shortfall. */
    private static final int PATIENCES_BEFORE_GIVING_UP = 9;

    /** Sealing waits for the survey, and an imported past may be years. So a long one is sampled, and the scrub finds the rest. */
    private static final int MOST_IMPORTED_SURVEYED = 1024;

    private final LocalRuns local;
    private final ArchivedRuns archived;
    private final ArchivedCatalogs catalogs;
    private final PartFiles files;
    private final HistoryTiming timing;
    private final SealedBlocks blocks;
    private final ArchiveMender mender;
    private final ArchiveScrubber scrubber;
    private final HistoryCounters counters;

    private @Nullable Shortfall surveyed;
    private long nextSurveyNanos;
    private long lacking;
    private long lackingSinceNanos;

    public ShortfallRepair(
            LocalRuns local,
            ArchivedRuns archived,
            ArchivedCatalogs catalogs,
            PartFiles files,
            HistoryTiming timing,
            SealedBlocks blocks,
            ArchiveMender mender,
            ArchiveScrubber scrubber,
            HistoryCounters counters) {
        this.local = local;
        this.archived = archived;
        this.catalogs = catalogs;
        this.files = files;
        this.timing = timing;
        this.blocks = blocks;
        this.mender = mender;
        this.scrubber = scrubber;
        this.counters = counters;
    }

    /** It is idle only if there is no shortfall. It waits until the store has adopted all that is known. */
    public TaskStep step(Catalog adopted, Duties duties) throws IOException {
        Shortfall owed = catalogs.owed();
        Shortfall present = owed == null ? catalogs.shortfall() : owed;
        if (present == null) {
            surveyed = null;
            return TaskStep.IDLE;
        } else if (adopted.settledCount() < present.known().settledCount()
                || adopted.lowestHeight() > present.known().lowestHeight()) {
            return TaskStep.WAITING;
        } else if (owed != null) {
            LOG.error("{}. Uploading what this disk has of the difference", owed);
            uploadOwnCopies(owed);
            catalogs.paid(owed);
            return TaskStep.WORKED;
        }
        if (!present.equals(surveyed)) {
            surveyed = present;
            lacking = -1;
            nextSurveyNanos = now() + duties.turn(0) * patienceNanos();
        }
        return now() - nextSurveyNanos < 0 ? TaskStep.WAITING : survey();
    }

    private void uploadOwnCopies(Shortfall owed) throws IOException {
        for (SortedRun run : owed.runs()) {
            List<Part> held =
                    archived.missingParts(run).stream().filter(local::has).toList();
            Parallel.map(
                    held,
                    CALLS_AT_ONCE,
                    part -> count(files.uploadCached(part, owed.known().shards())));
        }
        List<Long> heights = new ArrayList<>(
                blocks.cachedHeights().filter(owed::concerns).boxed().toList());
        // Replicas have much the same blocks, and in this way they share the uploads.
        Collections.shuffle(heights);
        Parallel.forEach(heights, CALLS_AT_ONCE, height -> {
            BlockInfo block = blocks.at(height);
            // A lost run alone is too little reason for every replica to read all its blocks back.
            if (!owed.isHidden() || !blocks.isArchived(block)) {
                count(blocks.checkArchived(block) == CopyHealth.MENDED);
            }
        });
    }

    private TaskStep survey() throws IOException {
        catalogs.refresh(now(), 0);
        Shortfall present = catalogs.shortfall();
        if (present == null || !present.equals(surveyed)) {
            return TaskStep.WORKED;
        }
        long found = missingBlocks(present);
        for (SortedRun run : present.runs()) {
            for (Part part : archived.missingParts(run)) {
                // Owners get one round in which to upload theirs, which is far cheaper than cutting it again.
                found += lacking >= 0 && rebuild(part, present) ? 0 : 1;
            }
        }
        lackingSinceNanos = found == lacking ? lackingSinceNanos : now();
        lacking = found;
        nextSurveyNanos = now() + 3 * patienceNanos();
        if (found > 0 && now() - lackingSinceNanos < PATIENCES_BEFORE_GIVING_UP * patienceNanos()) {
            return TaskStep.WAITING;
        }
        found += missingAbandonedTips(present);
        if (found > 0) {
            LOG.error("the archive lacks {} sealed blocks and parts, which no running replica has", found);
            counters.archiveLost.add(found);
        }
        catalogs.publishAgain(present);
        present.heights().forEach(scrubber::checkParitySoon);
        return TaskStep.WORKED;
    }

    /** Replicas let their files go when they are sealed, so they are not waited for. */
    private long missingAbandonedTips(Shortfall present) throws IOException {
        long missing = 0;
        for (Part part : present.runs().stream()
                .filter(run -> run.kind().equals(Indexes.BLOCKS) && run.last() >= present.blocksFrom())
                .flatMap(SortedRun::parts)
                .toList()) {
            try {
                for (Settled entry :
                        archived.abandonedTips(part, present.known().shards())) {
                    if (entry.sequence() >= present.archived().settledCount()
                            && !blocks.isArchived(entry.block())
                            && !mender.mend(entry.block())) {
                        LOG.error("the archive lacks the abandoned tip {}", entry.block());
                        missing++;
                    }
                }
            } catch (IOException e) {
                // A lost part must not keep the catalog back. If the archive is merely away, publishing fails next.
                LOG.warn("cannot look for the abandoned tips of {}: {}", part, e.getMessage());
            }
        }
        return missing;
    }

    private long missingBlocks(Shortfall present) throws IOException {
        HeightRange past = present.heights().getFirst();
        long stride = 1 + past.count() / MOST_IMPORTED_SURVEYED;
        List<Long> heights = LongStream.concat(
                        LongStream.iterate(past.first(), past::contains, height -> height + stride),
                        present.heights().getLast().stream())
                .boxed()
                .toList();
        long missing = 0;
        for (long height : Parallel.filter(heights, CALLS_AT_ONCE, height -> !passes(height, blocks::isArchived))) {
            missing += passes(height, mender::mend) ? 0 : 1;
        }
        return missing;
    }

    private boolean passes(long height, Parallel.Call<BlockInfo, Boolean> test) throws IOException {
        BlockInfo block;
        try {
            block = blocks.at(height);
        } catch (IOException e) {
            // Its record is lost too. If the archive is merely away, listing the runs fails next.
            return false;
        }
        return test.with(block);
    }

    private boolean rebuild(Part part, Shortfall present) {
        try {
            return mender.replace(part, present.known().shards());
        } catch (IOException e) {
            LOG.warn("cannot cut {} again from its blocks: {}", part, e.getMessage());
            return false;
        }
    }

    private boolean count(boolean mended) {
        counters.archiveMended.add(mended ? 1 : 0);
        return mended;
    }

    private long patienceNanos() {
        return timing.patience().toNanos();
    }

    private long now() {
        return timing.clock().getAsLong();
    }
}
