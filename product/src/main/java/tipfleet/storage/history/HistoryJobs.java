package tipfleet.storage.history;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Settled;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.build.Backfill;
import tipfleet.storage.build.PartFiles;
import tipfleet.storage.build.PartRebuilder;
import tipfleet.storage.build.RunMerger;
import tipfleet.storage.build.SegmentSealer;
import tipfleet.storage.build.WindowBlocks;
import tipfleet.storage.cache.Retention;
import tipfleet.storage.cache.SealedBlocks;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.catalog.ArchivedLog;
import tipfleet.storage.catalog.CatalogUpgrade;
import tipfleet.storage.catalog.FleetStanding;
import tipfleet.storage.catalog.Shortfall;
import tipfleet.storage.disk.DiskBudget;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.duty.HistoryCounters;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.duty.TaskStep;
import tipfleet.storage.index.Index;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.parts.LocalPart;
import tipfleet.storage.parts.LocalRuns;
import tipfleet.storage.refill.RefillPace;
import tipfleet.storage.refill.Refiller;
import tipfleet.storage.repair.ArchiveCollector;
import tipfleet.storage.repair.ArchiveMender;
import tipfleet.storage.repair.ArchiveScrubber;
import tipfleet.storage.repair.LogUploader;
import tipfleet.storage.repair.ParityBackfill;
import tipfleet.storage.repair.PartRepairs;
import tipfleet.storage.repair.RunAudit;
import tipfleet.storage.repair.ShortfallRepair;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.RunPolicy;

/** The background work that keeps a {@link SharedHistory}. It starts no threads: each method that returns a {@link TaskStep} belongs to one. */
public final class HistoryJobs {
    private static final long IDLE_POLL_NANOS = 20_000_000_000L;

    private final SharedHistory history;
    private final Indexes indexes;
    private final Retention retention;
    private final SegmentSealer sealer;
    private final RunMerger merger;
    private final Backfill backfill;
    private final RefillPace refillPace = new RefillPace();
    private final Refiller refiller;
    private final ShortfallRepair repair;
    private final ArchiveCollector collector;
    private final ArchiveMender mender;
    private final PartRepairs partRepairs;
    private final ArchiveScrubber scrubber;
    private final RunAudit audit;
    private final ParityBackfill parity;
    private final LogUploader pages;
    private final CatalogUpgrade upgrade;
    private Catalog droppedFor = Catalog.EMPTY;
    private Iterator<LocalPart> unscrubbed = Collections.emptyIterator();

    public HistoryJobs(
            SharedHistory history,
            Archive archive,
            FleetStanding standing,
            WindowBlocks window,
            SealedBlocks sealed,
            Path staging,
            DiskBudget budget,
            RunPolicy policy,
            HistoryCounters counters) {
        this.history = history;
        indexes = policy.indexes();
        LocalRuns local = history.local;
        ArchivedRuns archived = history.archived;
        ArchivedCatalogs catalogs = history.catalogs;
        HistoryTiming timing = history.timing;
        retention = new Retention(local, budget, catalogs, history.adopted, history::duties, history.pressure);
        PartFiles files = new PartFiles(staging, budget, local, archived, retention, counters);

        merger = new RunMerger(
                policy, local, archived, catalogs, files, standing, timing, history.adopted, budget, history.pressure);
        refiller = new Refiller(local, files, retention, budget, timing, merger, refillPace, history.pressure);
        backfill = new Backfill(policy, sealed, archived, catalogs, standing, files, archive, timing, history.pressure);
        PartRebuilder rebuilder =
                new PartRebuilder(policy, sealed, () -> new ArchivedLog(archive, standing.chain()), files, timing);
        partRepairs = new PartRepairs(archive, archived, catalogs, timing);
        mender = new ArchiveMender(archive, archived, catalogs, files, sealed, rebuilder, counters, history::duties);
        scrubber = new ArchiveScrubber(archived, timing, sealed, mender, partRepairs, history.adopted, history::duties);
        sealer = new SegmentSealer(
                policy,
                archive,
                window,
                scrubber::checkSoon,
                archived,
                catalogs,
                files,
                standing,
                timing,
                budget,
                history.pressure);
        repair = new ShortfallRepair(local, archived, catalogs, files, timing, sealed, mender, scrubber, counters);
        audit = new RunAudit(archive, archived, catalogs, timing, partRepairs, scrubber);
        parity = new ParityBackfill(archive, catalogs, files, mender, timing);
        collector = new ArchiveCollector(archive, archived, catalogs, timing, counters);
        upgrade = new CatalogUpgrade(local, archive, catalogs);
        pages = new LogUploader(archive, standing, timing);
    }

    public Duties duties() {
        return history.duties();
    }

    /** The most that the archive is known to have. The store adopts it when it has caught up with it. */
    public Catalog newestCatalog() {
        return history.catalogs.newest();
    }

    /** Reads the archive's catalog, at once if {@code urgent} and otherwise only now and then. */
    public void refreshCatalog(boolean urgent) throws IOException {
        history.catalogs.refresh(history.timing.clock().getAsLong(), urgent ? 0 : IDLE_POLL_NANOS);
    }

    /** Works on the first segment of the entries above that catalog. It is idle when this replica's share is done. */
    public TaskStep sealSegment(Catalog below, List<Settled> window) throws IOException {
        return sealer.step(below, window, duties());
    }

    /** See {@link SegmentSealer#archiveEarly}. */
    public TaskStep archiveSegment() throws IOException {
        sealer.archiveEarly();
        return TaskStep.IDLE;
    }

    public TaskStep merge() throws IOException {
        return merger.step(catalog(), duties(), refiller::nextToMerge);
    }

    public TaskStep backfill() throws IOException {
        return backfill.step(catalog(), duties());
    }

    public TaskStep addParity() throws IOException {
        return parity.step(duties());
    }

    public long unprotectedBlocks() {
        return parity.unprotectedBlocks();
    }

    public TaskStep refill() throws IOException {
        return duties().areKnown() ? refiller.step(catalog(), duties(), history.readArchiveLately()) : TaskStep.IDLE;
    }

    /** Uploads the pages that the archive lacks, of the store's unsealed entries. The function gives those from that one on. Otherwise it sees to the log hash. */
    public TaskStep uploadPages(LongFunction<List<Settled>> unsealed) throws IOException {
        TaskStep step = pages.step(unsealed, duties());
        return step == TaskStep.IDLE ? upgrade.step(catalog(), duties()) : step;
    }

    /** What is wrong with the archive, for the operator. */
    public @Nullable String trouble() {
        Shortfall present = history.catalogs.shortfall();
        if (present != null) {
            return present.toString();
        }
        return mender.rebuilding()
                .or(partRepairs::anyLacking)
                .map(part -> "the archive lacks a sound copy of " + part + ", which is being built again")
                .orElse(parity.trouble());
    }

    /** Makes good what the archive has lost. Otherwise it deletes replaced runs there, and checks what stays. */
    public TaskStep collect() throws IOException {
        if (!duties().areKnown()) {
            return TaskStep.IDLE;
        }
        if (!history.catalogs.hasLooked()) {
            refreshCatalog(true);
        }
        TaskStep step = repair.step(catalog(), duties());
        step = step == TaskStep.IDLE ? audit.step(duties()) : step;
        step = step == TaskStep.IDLE ? collector.step(duties()) : step;
        return step == TaskStep.IDLE ? scrubber.step() : step;
    }

    /** Whether {@link #refill} has balances or block records left to fetch. Only its thread may ask. */
    public boolean lacksEssentials() {
        return refiller.lacksEssentials(catalog());
    }

    /** How long {@link #refill}'s thread should rest after downloading so much. Only that thread may ask. */
    public Duration restAfter(long downloadedBytes, Duration took, boolean warming) {
        boolean hurries = (warming || !duties().isActive()) && !refillPace.isAmongMany();
        return hurries || !history.timing.paced() ? Duration.ZERO : refillPace.restAfter(downloadedBytes, took);
    }

    /** See {@link RefillPace#setAmongMany}. */
    public void refillsWithMany() {
        refillPace.setAmongMany(true);
    }

    /** Whether sealed blocks are worth downloading while there is room. */
    public boolean wantsSealedBlocks() {
        return duties().isActive() && (duties().isHost() || retention.wantsEverything());
    }

    /** Whether it is known yet which files are this replica's share, and which the archive may lack. */
    public boolean knowsWhatToKeep() {
        return duties().areKnown() && (history.catalogs.hasLooked() || catalog().top() == null);
    }

    /** Deletes what the adopted catalog has made needless, unless that is done. It has to wait for the roster, which may come after the catalog. */
    public void dropReplaced() throws IOException {
        Catalog adopted = catalog();
        if (duties().areKnown() && !adopted.equals(droppedFor)) {
            for (Index kind : indexes.known()) {
                retention.dropReplaced(kind);
            }
            droppedFor = adopted;
        }
    }

    /** Deletes the parts that searches have found damaged. */
    public void dropDamaged() throws IOException {
        retention.update();
    }

    /** Checks one part on this disk, going round them all, and returns its size. */
    public long scrub() throws IOException {
        unscrubbed = unscrubbed.hasNext() ? unscrubbed : history.local.parts().iterator();
        LocalPart next = unscrubbed.hasNext() ? unscrubbed.next() : null;
        Catalog catalog = catalog();
        return next != null
                        && catalog.top() != null
                        && history.local.has(next.part())
                        && history.local.verify(next, catalog.shards())
                ? next.bytes()
                : 0;
    }

    /** About how much of its share this replica has yet to download. */
    public long missingBytes() {
        return refiller.missingBytes();
    }

    /** See {@link Refiller#lacksShare}. */
    public boolean lacksShare() {
        return refiller.lacksShare();
    }

    private Catalog catalog() {
        return history.adopted.get();
    }
}
