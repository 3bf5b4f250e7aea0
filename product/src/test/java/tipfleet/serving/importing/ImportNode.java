package tipfleet.serving.importing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.message.Holdings;
import tipfleet.protocol.replica.ImportPlan;
import tipfleet.runtime.os.Folders;
import tipfleet.storage.duty.HistoryTiming;
import tipfleet.storage.index.Index;
import tipfleet.storage.run.RunPolicy;
import tipfleet.storage.search.PeerSearch;
import tipfleet.storage.store.BlockStore;
import tipfleet.storage.store.StoreSettings;
import tipfleet.storage.store.Stores;
import tipfleet.testing.CrashableDisk;

/**
 * One replica of an {@link ImportFleet}. After each thing that it does, its folder must be within its budget, and each block that it had
 * and that was served or reported as held must be on its disk, or sound in the archive.
 */
final class ImportNode {
    private static final long SMALL_FILES_BYTES = 4 << 20;
    private static final RunPolicy POLICY = new RunPolicy(ImportFleet.SEGMENT_BLOCKS, 0, 2, 48 << 10, 7, 3);

    private record Transfer(BlockInfo block, Path file, CompletableFuture<Void> result) {}

    private interface Action {
        void run() throws IOException;
    }

    final String id;
    BlockStore store;
    Importer.Progress progress = Importer.Progress.NONE;

    /** If not, it still fetches what it needs to serve. */
    boolean downloadsShare = true;

    boolean uploads = true;
    boolean isPaused;

    private final ImportFleet fleet;
    private final Path folder;
    private final CrashableDisk disk;
    private final long roomBytes;
    private final List<Transfer> transfers = new ArrayList<>();
    private final List<Runnable> tasks = new ArrayList<>();
    private final Set<BlockInfo> owed = new LinkedHashSet<>();
    private BlockImports imports;
    private SettleLoop settleLoop;

    ImportNode(ImportFleet fleet, String id, Path folder, long roomBytes) throws IOException {
        this.fleet = fleet;
        this.id = id;
        this.folder = folder.resolve("store");
        this.roomBytes = roomBytes;
        disk = new CrashableDisk(folder);
    }

    void start() throws IOException {
        HistoryTiming timing = new HistoryTiming(fleet::nanos, Duration.ofSeconds(10), Duration.ofDays(1), false);
        StoreSettings settings = new StoreSettings(SMALL_FILES_BYTES + roomBytes, 0, 8, false, POLICY, timing);
        store = BlockStore.open(disk.root(), settings, fleet.archive, PeerSearch.NONE, () -> {});
        store.upkeep().standAlone();
        Fetcher.Peers peers = (block, file, _) -> {
            transfers.add(new Transfer(block, file, new CompletableFuture<>()));
            return transfers.getLast().result();
        };
        ImportThreads threads = new ImportThreads(tasks::add, tasks::add, tasks::add);
        imports = new BlockImports(
                store, peers, _ -> true, new ImportStalls(null), ImportPlan.Limits.DEFAULT, threads, fleet::nanos);
        settleLoop = new SettleLoop(store, () -> {});
        fleet.assignDuties();
    }

    /** Its power fails. */
    void stop() throws IOException {
        store.close();
        store = null;
        progress = Importer.Progress.NONE;
        transfers.clear();
        tasks.clear();
        disk.crash();
        fleet.assignDuties();
    }

    void wipe() throws IOException {
        stop();
        Folders.delete(disk.root().resolve("store"));
        owed.clear();
        start();
    }

    /** Deletes a block's file or flips a bit of it, and has the store notice. */
    void spoil(BlockInfo block, boolean delete) throws IOException {
        if (delete) {
            Files.delete(store.path(block.hash()));
        } else {
            Stores.flipBit(store.path(block.hash()), 500);
        }
        owed.remove(block);
        store.suspect(block.hash());
    }

    /** Stores a block that it has not asked for. */
    void push(BlockInfo block) throws IOException {
        Stores.add(store, fleet.blocks.get(block.hash()));
    }

    void loseParts() throws IOException {
        Folders.delete(disk.root().resolve("store/runs"));
    }

    boolean hasParts(Index kind) throws IOException {
        try (Stream<Path> files = Files.walk(folder.resolve("runs"))) {
            return files.anyMatch(file -> file.toString().contains(kind.toString()));
        }
    }

    boolean isRunning() {
        return store != null;
    }

    boolean hasFile(BlockInfo block) {
        return Files.exists(store.path(block.hash()));
    }

    boolean offers(BlockInfo block) {
        return hasFile(block) && store.has(block.hash());
    }

    boolean holds(Registered entry) {
        Holdings held = progress.holdings();
        return held != null && held.lastFork() == fleet.chain.get().lastFork() && held.newest() >= entry.order();
    }

    boolean serves() {
        return !isPaused
                && progress.holdings() != null
                && progress.holdings().holdsTip(progress.chain().tipOrder());
    }

    boolean isCaughtUp() {
        return holds(fleet.chain.get().head())
                && progress.holdings().complete()
                && store.settledCount() == fleet.log.size()
                && POLICY.firstSegment(fleet.log.subList((int) store.inventory().sealedCount(), fleet.log.size()))
                        == null;
    }

    /** Each of its threads gets a turn, and most downloads end, in a drawn order. */
    void takeTurn() throws IOException {
        if (isPaused) {
            return;
        }
        List<Action> actions =
                new ArrayList<>(List.of(this::plan, this::plan, this::runTasks, this::runTasks, this::settle));
        transfers.removeIf(transfer -> transfer.result().isDone());
        transfers.forEach(transfer -> actions.add(() -> end(transfer)));
        store.upkeep().tasks().stream()
                .filter(task -> (uploads || !task.name().equals("upload"))
                        && (downloadsShare
                                || !serves()
                                || !Set.of("refill", "merge").contains(task.name())))
                .forEach(task -> actions.add(() -> Stores.work(task)));
        Collections.shuffle(actions, fleet.random);
        for (Action action : actions) {
            long changes = disk.changes();
            action.run();
            if (disk.changes() != changes) {
                check();
            }
        }
    }

    @Override
    public String toString() {
        return "%s with room for %d (%s, %s)"
                .formatted(
                        id,
                        roomBytes / ImportFleet.UNIT_BYTES,
                        progress.status(),
                        isRunning() ? store.usage() : "down");
    }

    private void plan() {
        Chain chain = fleet.chain.get();
        imports.copiesChanged(fleet.mostHaveFiles());
        BlockImports.Step step = imports.step(chain, chain);
        progress = step.progress();
        settleLoop.offer(step.ready());
        step.logNeededFrom().ifPresent(from -> imports.learn(fleet.unsealedFrom(from)));
        Stream.concat(
                        chain.served().stream(),
                        chain.headBranch().reversed().stream()
                                .dropWhile(entry -> entry.skipped() || !holds(entry))
                                .map(Registered::block))
                .filter(block -> !owed.contains(block) && offers(block))
                .forEach(owed::add);
    }

    private void settle() {
        boolean _ = settleLoop.step();
    }

    private void runTasks() {
        for (int left = tasks.size(); left > 0; left--) {
            tasks.remove(fleet.random.nextInt(tasks.size())).run();
        }
    }

    private void end(Transfer transfer) throws IOException {
        if (fleet.random.nextInt(4) > 0
                && !transfer.result().isDone()
                && fleet.supply(transfer.block(), transfer.file())) {
            transfer.result().complete(null);
        }
    }

    private void check() throws IOException {
        // A file that is kept for the archive may have two names.
        Map<Object, Long> sizes = new HashMap<>();
        Set<String> names = new HashSet<>();
        try (Stream<Path> files = Files.find(folder, 3, (_, about) -> about.isRegularFile())) {
            for (Path file : files.filter(
                            each -> !Set.of(folder, folder.resolve("heights")).contains(each.getParent()))
                    .toList()) {
                BasicFileAttributes about = Files.readAttributes(file, BasicFileAttributes.class);
                sizes.put(about.fileKey(), about.size());
                names.add(file.getFileName().toString());
            }
        }
        assertThat(sizes.values().stream().mapToLong(Long::longValue).sum())
                .as("the blocks and parts of %s: %s", this, names)
                .isLessThanOrEqualTo(roomBytes);
        for (BlockInfo block : List.copyOf(owed)) {
            if (!names.contains(block.hash() + ".block")) {
                owed.remove(block);
                boolean needed = fleet.served.contains(block)
                        || fleet.chain.get().headBranch().stream()
                                .anyMatch(entry -> entry.block().equals(block));
                assertThat(!needed || fleet.isSoundInArchive(block))
                        .as("the archive has %s, which %s has let go", block, id)
                        .isTrue();
            }
        }
    }
}
