package tipfleet.storage.build;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.blockfile.DamagedFileException;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.catalog.FleetStanding;
import tipfleet.storage.disk.DiskBudget;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.duty.HistoryPressure;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.duty.TaskStep;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.parts.LocalRuns;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.DutyCycle;
import tipfleet.storage.run.MergePlanner;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.RunPolicy;
import tipfleet.storage.run.SizedRun;

/** Merges runs a part at a time, lowest level first, and sees each merge sealed. One thread owns it. */
public final class RunMerger {
    private static final double CORE_SHARE = 0.12;
    private static final long LONGEST_POLL_NANOS = 15_000_000_000L;

    private final RunPolicy policy;
    private final ArchivedRuns archived;
    private final ArchivedCatalogs catalogs;
    private final PartFiles files;
    private final FleetStanding standing;
    private final HistoryTiming timing;
    private final HistoryPressure pressure;
    private final DutyCycle pace;
    private final MergeDelay delay;
    private final MergeSource source;
    private final KeySampler sampler;
    private final Map<SizedRun, SealingJob> jobs = new LinkedHashMap<>();
    private Catalog planned = Catalog.EMPTY;
    private @Nullable MergePlanner plannedBy;

    public RunMerger(
            RunPolicy policy,
            LocalRuns local,
            ArchivedRuns archived,
            ArchivedCatalogs catalogs,
            PartFiles files,
            FleetStanding standing,
            HistoryTiming timing,
            Supplier<Catalog> catalog,
            DiskBudget budget,
            HistoryPressure pressure) {
        this.pressure = pressure;
        pace = new DutyCycle(budget::isBlockArriving);
        this.policy = policy;
        this.archived = archived;
        this.catalogs = catalogs;
        this.files = files;
        this.standing = standing;
        this.timing = timing;
        delay = new MergeDelay(timing.clock());
        source = new MergeSource(files, catalog, policy, pace);
        sampler = new KeySampler(archived, catalog, timing);
    }

    /** Whether this disk has all that the part would be merged from. Any thread may ask. */
    public boolean canMerge(Part part) {
        return source.isAtHand(part);
    }

    /**
     * Takes one step of the most urgent merge.
     *
     * @param unmerged names a part that is left of a merge which was sealed before this replica had done its share
     */
    public TaskStep step(Catalog catalog, Duties duties, Supplier<@Nullable Part> unmerged) throws IOException {
        if (!duties.areKnown()) {
            return TaskStep.IDLE;
        }
        MergePlanner planner = planner(catalog, duties);
        plan(catalog, planner);
        jobs.values().removeIf(SealingJob::isSealed);
        pressure.mergingOverdue = jobs.keySet().stream().anyMatch(merge -> planner.isOverdue(merge, catalog));
        boolean hasTime =
                !timing.paced() || (duties.isActive() && !timing.busy().getAsBoolean());
        if (delay.putsOff(hasTime) && !pressure.mergingOverdue) {
            return TaskStep.IDLE;
        }
        // While sealing is late no merge hurries, since the window shrinks by sealing and not by merges.
        boolean sealingLate = pressure.sealingOverdue;
        pace.setShare(timing.paced() && (sealingLate || !hasTime || !pressure.mergingOverdue) ? CORE_SHARE : 1);
        source.giveWay(sealingLate);
        Part left = unmerged.get();
        if (left != null) {
            source.build(List.of(left), PartFiles.Draft::keep);
            return TaskStep.WORKED;
        }
        return advanceJobs(duties);
    }

    /** A job that fails, say for want of an input that only the archive has, does not hold up the others. */
    private TaskStep advanceJobs(Duties duties) throws IOException {
        IOException failure = null;
        for (SealingJob job : jobs.values()) {
            try {
                if (job.hasBegun(spread(job, duties), duties) && (job.build(duties) || job.await(LONGEST_POLL_NANOS))) {
                    return TaskStep.WORKED;
                }
            } catch (ArchiveAwayException | DamagedFileException e) {
                failure = e;
            }
        }
        if (failure != null) {
            throw failure;
        }
        return jobs.isEmpty() ? TaskStep.IDLE : TaskStep.WAITING;
    }

    private Duration spread(SealingJob job, Duties duties) {
        return timing.paced() && !pressure.mergingOverdue
                ? MergeStagger.spread(job.runs().getFirst(), planned, policy, duties)
                : Duration.ZERO;
    }

    /** A restore can take the level back, and a replica may hear of its rise late. */
    private MergePlanner planner(Catalog catalog, Duties duties) {
        int level = Math.max(
                standing.chain().level(), catalog.hasOnlyFilteredRuns() ? FeatureLevel.BASE : FeatureLevel.ONE);
        return new MergePlanner(policy, duties.isShared(), standing.namesContent(), level, sampler);
    }

    private void plan(Catalog catalog, MergePlanner planner) {
        if (!sampler.forgetFailures() && catalog.equals(planned) && planner.equals(plannedBy)) {
            return;
        }
        planned = catalog;
        plannedBy = planner;
        Map<SizedRun, SealingJob> before = Map.copyOf(jobs);
        jobs.clear();
        for (SizedRun merge : planner.merges(catalog)) {
            SealingJob running = before.get(merge);
            jobs.put(
                    merge,
                    running == null
                            ? new SealingJob(
                                    List.of(merge),
                                    catalog.shards(),
                                    source,
                                    merged -> planned.with(merged),
                                    archived,
                                    catalogs,
                                    files,
                                    timing)
                            : running);
        }
    }
}
