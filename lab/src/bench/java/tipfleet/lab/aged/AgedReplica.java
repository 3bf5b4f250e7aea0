package tipfleet.lab.aged;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.duty.TaskStep;
import tipfleet.storage.index.Index;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.RunPolicy;
import tipfleet.storage.run.SortedRun;
import tipfleet.storage.search.PeerSearch;
import tipfleet.storage.store.BlockStore;
import tipfleet.storage.store.Snapshot;
import tipfleet.storage.store.StoreSettings;
import tipfleet.storage.store.Upkeep;

/** The real store of one replica over a computed archive, with the caller in the place of its threads. It has no window, and its clock stands still. */
final class AgedReplica implements AutoCloseable {
    /** The room that a running replica keeps for its window: the unsettled blocks, its growth, and a fork. */
    private static final int WINDOW_BLOCKS = 90;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    final BlockStore store;
    final Duties duties;

    private final Path folder;
    private final Catalog catalog;
    private final AtomicLong skippedNanos = new AtomicLong();

    AgedReplica(
            Path folder, ComputedHistory history, Archive archive, Duties duties, long budgetBytes, PeerSearch peers)
            throws IOException {
        this.folder = folder;
        this.duties = duties;
        catalog = history.catalog;
        var timing = new HistoryTiming(
                skippedNanos::get, HistoryTiming.DEFAULT.patience(), HistoryTiming.DEFAULT.grace(), false);
        long cacheBytes = budgetBytes - WINDOW_BLOCKS * catalog.top().block().sizeBytes();
        store = BlockStore.open(
                folder,
                new StoreSettings(cacheBytes, 0, 512, false, RunPolicy.DEFAULT, timing),
                archive,
                peers,
                () -> {});
    }

    /** Takes up the archive's catalog, and downloads all that it has room for. */
    void fill() throws IOException {
        store.upkeep().standAlone();
        store.begin(catalog.first().parent());
        store.assign(duties);
        while (store.recover()) {}
        store.upkeep().allowSkip(Long.MAX_VALUE);
        while (store.settledCount() == 0) {
            task("seal").step();
        }
        store.upkeep().allowSkip(0);
        finish(task("refill"));
    }

    TaskStep step(String task) throws IOException {
        return task(task).step();
    }

    /** Takes up a later catalog of the same blocks, and fetches what it then wants. */
    void catchUp() throws IOException {
        skippedNanos.addAndGet(TimeUnit.MINUTES.toNanos(1));
        finish(task("seal"));
        finish(task("refill"));
    }

    IntPredicate owns(Index kind) {
        return slot -> duties.rank(new Part(new SortedRun(kind, 0, 0, 0, Shards.SLOT_BITS), slot)) != Duties.NEVER;
    }

    Snapshot pin() {
        return store.pin(catalog.top().block().hash());
    }

    Map<String, Long> megabytesByKind() throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.filter(file ->
                            SortedRun.parse(file.getFileName().toString().split("\\.", 2)[0]) != null)
                    .collect(Collectors.groupingBy(
                            file -> file.getFileName().toString().split("-", 2)[0],
                            TreeMap::new,
                            Collectors.collectingAndThen(
                                    Collectors.summingLong(file -> file.toFile().length()),
                                    bytes -> bytes / 1_000_000)));
        }
    }

    /** The share of a core that each task's thread takes in that time, if it is stepped once a second as a replica's is. The time is skipped. */
    Map<String, Double> idleShares(Duration time) throws IOException {
        Map<String, Double> shares = new LinkedHashMap<>();
        for (long second = 0; second < time.toSeconds(); second++) {
            skippedNanos.addAndGet(TimeUnit.SECONDS.toNanos(1));
            for (Upkeep.Task task : store.upkeep().tasks()) {
                long before = THREADS.getCurrentThreadCpuTime();
                finish(task);
                shares.merge(
                        task.name(),
                        (double) (THREADS.getCurrentThreadCpuTime() - before) / time.toNanos(),
                        Double::sum);
            }
        }
        return shares;
    }

    @Override
    public void close() {
        store.close();
    }

    private Upkeep.Task task(String name) {
        return store.upkeep().tasks().stream()
                .filter(task -> task.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    private static void finish(Upkeep.Task task) throws IOException {
        while (task.step() == TaskStep.WORKED) {}
    }
}
