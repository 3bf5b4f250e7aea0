package tipfleet.storage.store;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Settled;
import tipfleet.storage.catalog.FleetStanding;
import tipfleet.storage.catalog.LogWitness;
import tipfleet.storage.disk.DiskBudget;
import tipfleet.storage.disk.DiskFullException;
import tipfleet.storage.duty.HistoryCounters;
import tipfleet.storage.duty.TaskStep;
import tipfleet.storage.history.HistoryJobs;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.Gap;

/**
 * A store's background work, apart from settling. Each task should have a thread of its own, since each
 * may wait long for the archive or run for seconds. A task that throws can be run again.
 */
public final class Upkeep {
    /** The task without which the disk fills and the tip stops. It paces itself. */
    public static final String SEAL = "seal";

    private static final String SEAL_PARITY = "seal-parity";

    /** The tasks that a seal waits for. They must not have a low priority. */
    public static final Set<String> SEALING = Set.of(SEAL, SEAL_PARITY);

    /** One kind of work, a bounded step at a time. */
    public record Task(String name, Stepper stepper) {
        public TaskStep step() throws IOException {
            try {
                return stepper.step();
            } catch (IOException e) {
                throw DiskFullException.classify(e);
            }
        }
    }

    /** Takes a task's next step. */
    @FunctionalInterface
    public interface Stepper {
        TaskStep step() throws IOException;
    }

    private final HistoryJobs history;
    private final FleetStanding standing;
    private final Archiver archiver;
    private final BlockCache cache;
    private final BlockUploader uploader;
    private final WindowRoom room;
    private final BorrowedBlocks borrowed;
    private final RetiredBlocks retired;
    private final FreshParity parity;
    private final DiskBudget budget;
    private final WindowKeeper keeper;
    private final BlockFiles files;
    private final WindowEvents events;
    private final HistoryCounters counters;
    private volatile List<BlockInfo> served = List.of();

    Upkeep(
            HistoryJobs history,
            FleetStanding standing,
            Archiver archiver,
            BlockCache cache,
            BlockUploader uploader,
            WindowRoom room,
            BorrowedBlocks borrowed,
            RetiredBlocks retired,
            FreshParity parity,
            DiskBudget budget,
            WindowKeeper keeper,
            BlockFiles files,
            WindowEvents events,
            HistoryCounters counters) {
        this.events = events;
        this.counters = counters;
        this.history = history;
        this.archiver = archiver;
        this.cache = cache;
        this.uploader = uploader;
        this.budget = budget;
        this.keeper = keeper;
        this.files = files;
        this.room = room;
        this.borrowed = borrowed;
        this.retired = retired;
        this.parity = parity;
        this.standing = standing;
    }

    public List<Task> tasks() {
        return List.of(
                new Task(SEAL, archiver::step),
                new Task(SEAL_PARITY, history::archiveSegment),
                new Task("merge", history::merge),
                new Task("backfill", history::backfill),
                new Task("parity", history::addParity),
                new Task("events", () -> events.step(keeper.window().indexedBlocks())),
                new Task("refill", this::refill),
                new Task("upload", this::upload),
                new Task("pages", () -> history.uploadPages(keeper.window()::settledFrom)),
                new Task("retire", this::retire),
                new Task("restore", this::restore),
                new Task("collect", history::collect),
                new Task("evict", this::evict));
    }

    /**
     * Names the newest chain with which the store agrees, before the store is made to follow it. Its lineage says which of the archive's
     * catalogs count. None is published unless its generation's lease is in force.
     *
     * @param peers asked about a catalog whose history neither its stamp, the chain nor this disk shows
     */
    public void follow(Chain chain, BooleanSupplier leased, LogWitness peers) {
        standing.follow(chain, leased, peers);
    }

    /** For a store that is the whole fleet and has no coordinator, as in a benchmark. Any other is idle until it {@link #follow}s a chain. */
    public void standAlone() {
        standing.standAlone();
    }

    /** Names the unsettled blocks that have been served, which the archive should have too. */
    public void served(List<BlockInfo> blocks) {
        served = blocks;
    }

    /**
     * Lets a store that is far behind skip to the archive's catalog, if that has no more entries than the coordinator has
     * settled. Give 0 when it is not behind.
     */
    public void allowSkip(long settledCount) {
        archiver.allowSkip(settledCount);
    }

    /** The sealed heights whose topics are not indexed, which waits for an operator. */
    public long unindexedTopicBlocks() {
        return Gap.heights(Indexes.TOPICS, keeper.window().catalog());
    }

    /** Says that many replicas are about to download their shares while others serve. This one then goes slowly until it has its own. */
    public void refillsWithMany() {
        history.refillsWithMany();
    }

    /** The most sealed heights that any other index does not cover yet. */
    public long unindexedBlocks() {
        Catalog catalog = keeper.window().catalog();
        return Indexes.STANDARD.added().stream()
                .filter(kind -> !kind.equals(Indexes.TOPICS))
                .mapToLong(kind -> Gap.heights(kind, catalog))
                .max()
                .orElse(0);
    }

    /** The sealed heights that may lack parity, since an earlier release sealed them. */
    public long unprotectedBlocks() {
        return history.unprotectedBlocks();
    }

    /** Keeps some room free, so that the next blocks need not wait for an eviction. */
    TaskStep evict() throws IOException {
        history.dropDamaged();
        if (history.knowsWhatToKeep()) {
            budget.trim();
        }
        return TaskStep.IDLE;
    }

    /** A replica that cannot download its balances serves all the same, through its peers. */
    private TaskStep refill() throws IOException {
        long startNanos = System.nanoTime();
        long downloadedBefore = counters.downloadedBytes.sum();
        long sealedCount = keeper.window().catalog().settledCount();
        try {
            TaskStep step = history.refill();
            if (!history.lacksEssentials()) {
                archiver.warmed(sealedCount);
            }
            step = step == TaskStep.IDLE && history.duties().isActive() ? borrowed.downloadOne() : step;
            step = step == TaskStep.IDLE && history.wantsSealedBlocks() ? cache.refill() : step;
            Duration took = Duration.ofNanos(System.nanoTime() - startNanos);
            long bytes = counters.downloadedBytes.sum() - downloadedBefore;
            LockSupport.parkNanos(
                    history.restAfter(bytes, took, archiver.isWarming()).toNanos());
            return step;
        } catch (IOException e) {
            archiver.warmed(sealedCount);
            throw e;
        }
    }

    private TaskStep restore() throws IOException {
        borrowed.watchArchive();
        return room.restore();
    }

    private TaskStep retire() throws IOException {
        if (retired.archiveOne(block -> parity.vouchesFor(block, history.duties()))) {
            return TaskStep.WORKED;
        }
        parity.watch(keeper.window().settled().stream()
                .filter(Settled::abandoned)
                .map(Settled::block)
                .toList());
        return TaskStep.IDLE;
    }

    private TaskStep upload() throws IOException {
        Window window = keeper.window();
        List<BlockInfo> here = Stream.concat(
                        window.settled().stream().map(Settled::block),
                        served.stream().filter(block -> window.unsettled().containsKey(block.hash())))
                .filter(block -> !files.isDamaged(block.hash()))
                .toList();
        return uploader.step(here, history.duties());
    }
}
