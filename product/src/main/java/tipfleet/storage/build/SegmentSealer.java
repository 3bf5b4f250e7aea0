package tipfleet.storage.build;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.catalog.FleetStanding;
import tipfleet.storage.disk.DiskBudget;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.duty.HistoryPressure;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.duty.TaskStep;
import tipfleet.storage.parity.ProtectedBlocks;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.DutyCycle;
import tipfleet.storage.run.RunPolicy;
import tipfleet.storage.run.Segment;
import tipfleet.storage.run.SizedRun;

/** Cuts the window's segments, oldest first, and sees each sealed. One thread owns it. */
public final class SegmentSealer {
    /** A full-size segment takes 1 to 3 s of a core, and the next is complete a minute later. */
    private static final double CORE_SHARE = 0.25;

    /** Sealing has the priority of queries, so only its pace leaves a busy core to them. */
    private static final double BUSY_CORE_SHARE = 0.1;

    /**
     * A long cut leaves too little of that minute for the parity, so after this its share doubles with each patience. All replicas cut at the
     * same time, and a jump to full speed would stall them together.
     */
    private static final int PATIENCES_BEFORE_HURRYING = 2;

    private static final long LONGEST_POLL_NANOS = 2_000_000_000;

    private final RunPolicy policy;
    private final Archive archive;
    private final WindowBlocks blocks;
    private final Consumer<BlockInfo> onPassedOver;
    private final ArchivedRuns archived;
    private final ArchivedCatalogs catalogs;
    private final PartFiles files;
    private final FleetStanding standing;
    private final HistoryTiming timing;
    private final DiskBudget budget;
    private final HistoryPressure pressure;
    private final DutyCycle pace;
    private final EarlyScan early;
    private final AtomicReference<@Nullable PartSource> toArchive = new AtomicReference<>();
    private @Nullable SealingJob job;

    /** The last catalog that has called for the job. An earlier one may lack a rewind's tombstone, which would drop the job's runs. */
    private Catalog planned = Catalog.EMPTY;

    private long plannedNanos;
    private @Nullable Shards shards;

    /** {@code onPassedOver} is told of each abandoned tip that is sealed with no sound copy in the archive. */
    public SegmentSealer(
            RunPolicy policy,
            Archive archive,
            WindowBlocks blocks,
            Consumer<BlockInfo> onPassedOver,
            ArchivedRuns archived,
            ArchivedCatalogs catalogs,
            PartFiles files,
            FleetStanding standing,
            HistoryTiming timing,
            DiskBudget budget,
            HistoryPressure pressure) {
        this.pressure = pressure;
        this.policy = policy;
        this.archive = archive;
        this.blocks = blocks;
        this.onPassedOver = onPassedOver;
        this.archived = archived;
        this.catalogs = catalogs;
        this.files = files;
        this.standing = standing;
        this.timing = timing;
        this.budget = budget;
        pace = new DutyCycle(budget::isBlockArriving);
        early = new EarlyScan(blocks, files, pace);
    }

    /**
     * Takes one step with the first segment of the window, which lies above that catalog.
     *
     * @return {@link TaskStep#IDLE} if there is no whole segment, or if it is sealed and this replica has cut its parts
     */
    public TaskStep step(Catalog catalog, List<Settled> window, Duties duties) throws IOException {
        Segment segment = policy.firstSegment(window, standing::wasRewoundTo);
        List<Settled> later =
                segment == null ? List.of() : window.subList(segment.entries().size(), window.size());
        pressure.sealingOverdue = policy.firstSegment(later) != null;
        if (segment == null || !duties.areKnown()) {
            job = null;
            toArchive.set(null);
            return scanEarly(catalog, window, duties) ? TaskStep.WORKED : TaskStep.IDLE;
        }
        Shards salted = shards(catalog);
        List<SizedRun> runs = presentPolicy().cut(segment, salted, duties.isShared(), standing.namesContent()).stream()
                .filter(each -> catalog.covers(each.run()) || !catalog.hasDropped(each.run()))
                .toList();
        planned = catalog;
        if (job == null || !job.runs().equals(runs)) {
            PartSource source = new SegmentSource(
                    segment,
                    salted,
                    policy,
                    duties.isShared(),
                    blocks,
                    new ProtectedBlocks(archive),
                    onPassedOver,
                    files,
                    early,
                    pace);
            job = new SealingJob(
                    runs, salted, source, cut -> planned.with(segment, salted, cut), archived, catalogs, files, timing);
            plannedNanos = timing.clock().getAsLong();
            boolean isSealer = duties.isActive() && job.turn(duties) == 0 && !job.isSealed();
            toArchive.set(isSealer ? source : null);
            if (isSealer) {
                job.stayFirst();
            }
        }
        // Nobody waits for a replica that is catching up, and it needs its core for blocks.
        boolean urgent = (pressure.sealingOverdue && duties.isActive()) || budget.isFull();
        pace.followShare(() -> urgent ? 1 : usualShare(timing, plannedNanos));
        if (job.build(duties) || (!job.isSealed() && job.await(LONGEST_POLL_NANOS))) {
            return TaskStep.WORKED;
        }
        if (job.isSealed()) {
            return TaskStep.IDLE;
        }
        // If the next scan waited for this seal, one late seal would make all that follow late.
        return scanEarly(catalog, later, duties) ? TaskStep.WORKED : TaskStep.WAITING;
    }

    /** Reads back the blocks of a segment that this replica is to seal, and writes their parity, while the cut goes on. Another thread calls it. */
    public void archiveEarly() throws IOException {
        PartSource source = toArchive.getAndSet(null);
        if (source != null) {
            source.archiveTargets();
        }
    }

    /** The share of a core for a cut that was not urgent when its step began. One step can outlast a whole peak. */
    static double usualShare(HistoryTiming timing, long plannedNanos) {
        if (!timing.paced()) {
            return 1;
        }
        double patiences = (double) (timing.clock().getAsLong() - plannedNanos)
                / timing.patience().toNanos();
        double atFirst = timing.busy().getAsBoolean() ? BUSY_CORE_SHARE : CORE_SHARE;
        return Math.min(1, atFirst * Math.pow(2, Math.max(0, patiences - PATIENCES_BEFORE_HURRYING)));
    }

    /** Scans one more block of the segment that those entries begin. A replica that is catching up may never cut it. */
    private boolean scanEarly(Catalog catalog, List<Settled> entries, Duties duties) throws IOException {
        List<BlockInfo> finalBlocks = Objects.requireNonNullElse(
                        policy.firstSegment(entries, standing::wasRewoundTo), new Segment(entries))
                .finalBlocks();
        if (!duties.isActive() || finalBlocks.isEmpty() || finalBlocks.stream().anyMatch(blocks::isBorrowed)) {
            return false;
        }
        pace.followShare(() -> usualShare(timing, timing.clock().getAsLong()));
        return early.advance(finalBlocks, presentPolicy(), shards(catalog), duties.isShared());
    }

    private RunPolicy presentPolicy() {
        return policy.with(policy.indexes().at(standing.chain().level()));
    }

    private Shards shards(Catalog catalog) throws IOException {
        Shards known = catalog.top() == null ? shards : catalog.shards();
        if (known == null) {
            archive.check(ArchivedRuns.TIMEOUT);
            known = Shards.ofFleet(archive.marker(ArchivedRuns.TIMEOUT)
                    .orElseThrow(() -> new ArchiveAwayException("the archive has lost its marker"))
                    .toString());
            shards = known;
        }
        return known;
    }
}
