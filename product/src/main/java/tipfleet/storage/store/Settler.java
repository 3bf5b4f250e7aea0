package tipfleet.storage.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.Folders;
import tipfleet.storage.disk.DiskBudget;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.Segment;

/**
 * Moves blocks through the window. An entry is synced to the log and then applied. When a catalog accounts for it, the
 * catalog is stored, and only then is the entry dropped and its file released, so a start can finish what a crash cut short.
 */
final class Settler {
    /** The indexes of this much take about 500 MB. A longer window is sealed in part before it is served from. */
    static final long LARGEST_INDEXED_BYTES = 16_000_000_000L;

    /** A step also takes time in proportion to the whole window, so it loads thousands of small blocks. */
    private static final long RECOVERED_BYTES_AT_ONCE = 32 << 20;

    private final SettledLog log;
    private final SealedFile sealed;
    private final HeightIndex heights;
    private final BlockFiles files;
    private final RetiredBlocks retired;
    private final WindowKeeper keeper;

    /** Sealed entries whose files a failed write has left behind. They stay in the log until that is mended. */
    private final List<Settled> unreleased = new ArrayList<>();

    /** The entries that are being written to the log. Their blocks must not be discarded. */
    private volatile List<Settled> logging = List.of();

    Settler(
            StoreFolder folder,
            SealedFile sealed,
            HeightIndex heights,
            BlockFiles files,
            RetiredBlocks retired,
            DiskBudget budget)
            throws IOException {
        this.sealed = sealed;
        this.heights = heights;
        this.files = files;
        this.retired = retired;
        log = new SettledLog(folder.log());
        Catalog catalog = sealed.get().catalog();
        List<Settled> read = SettledLog.read(folder.log());
        List<Settled> unsealed = log.resume(read, catalog.settledCount());
        release(
                read.stream()
                        .filter(entry -> entry.sequence() < catalog.settledCount())
                        .toList(),
                unsealed.stream().map(Settled::block).toList());
        keeper = new WindowKeeper(files, budget, catalog, unsealed);
        if (catalog.top() == null) {
            Folders.delete(folder.heights());
            retireStrays(folder);
        }
    }

    WindowKeeper keeper() {
        return keeper;
    }

    /** Settles consecutive entries with one sync. It passes over any that a catalog has taken the store past meanwhile. */
    synchronized void settle(List<Settled> offered) throws IOException {
        Window window = keeper.window();
        List<Settled> entries = offered.stream()
                .filter(entry -> entry.sequence() >= window.catalog().settledCount())
                .toList();
        if (entries.isEmpty()) {
            return;
        }
        BlockInfo top = window.lastFinal();
        for (int i = 0; i < entries.size(); i++) {
            requireNext(entries.get(i), window.settledCount() + i, top, window);
            top = entries.get(i).abandoned() ? top : entries.get(i).block();
        }
        logging = entries;
        log.append(window.settled(), entries);
        keeper.settle(entries);
        logging = List.of();
    }

    boolean mayBeLogged(BlockInfo block) {
        return logging.stream().anyMatch(entry -> entry.block().equals(block));
    }

    /** Loads some indexes that the window lacks, newest first. Returns false if none is left, or none can be loaded yet. */
    boolean recover() throws IOException {
        List<BlockInfo> left = keeper.window().unindexed();
        if (left.stream().mapToLong(BlockInfo::sizeBytes).sum() > LARGEST_INDEXED_BYTES) {
            return false;
        }
        List<BlockInfo> batch = new ArrayList<>();
        long bytes = 0;
        for (BlockInfo block : left.reversed()) {
            if (bytes < RECOVERED_BYTES_AT_ONCE && !files.isDamaged(block.hash())) {
                batch.add(block);
                bytes += DiskBudget.onDisk(block.sizeBytes());
            }
        }
        keeper.index(batch);
        return !batch.isEmpty();
    }

    /** Takes a newer catalog. If that is beyond the log, the store skips ahead to it, and gives up its settled blocks. */
    synchronized void adopt(Catalog catalog) throws IOException {
        Window window = keeper.window();
        List<Settled> passed = window.settled().stream()
                .filter(entry -> entry.sequence() < catalog.settledCount())
                .toList();
        boolean skips = catalog.settledCount() > window.settledCount();
        if (!skips && !passed.isEmpty() && !passed.getLast().equals(catalog.top())) {
            throw new IOException("the archive has sealed " + catalog.top() + ", and this replica has settled "
                    + passed.getLast() + "; the archive has a catalog of another history");
        }
        synchronized (sealed) {
            List<BlockInfo> cached = skips
                    ? List.of()
                    : new Segment(passed)
                            .finalBlocks().stream()
                                    .filter(block -> !files.isOffloaded(block.hash()))
                                    .toList();
            heights.add(cached);
            SealedState next = sealed.get().with(catalog).plus(cached);
            sealed.store(next);
            sealed.set(next);
            keeper.adopt(catalog);
        }
        unreleased.addAll(passed);
        release(unreleased, keeper.window().blocks());
        unreleased.clear();
        log.trim(keeper.window().settled());
    }

    /** It takes this lock, so that the cache never counts a file that has just gone. */
    synchronized void offload(BlockInfo block) throws IOException {
        keeper.offload(block);
    }

    private void release(List<Settled> entries, List<BlockInfo> window) throws IOException {
        for (Settled entry : entries) {
            if (entry.abandoned() && (window.contains(entry.block()) || isCached(entry.block()))) {
                // A rewind has put it on the chain again, and its later entry has the file.
                continue;
            }
            // A refill may be putting the same block back in the cache.
            synchronized (sealed) {
                if (entry.abandoned() || !sealed.get().caches(entry.block().height())) {
                    retire(entry.block().hash());
                }
            }
            files.unmark(entry.block());
        }
        files.syncDeletions();
        files.syncMarkers();
    }

    private boolean isCached(BlockInfo block) {
        return sealed.get().caches(block.height()) && block.equals(heights.at(block.height()));
    }

    private void retire(Hash block) throws IOException {
        retired.keep(block);
        files.delete(block);
    }

    /** If the file {@code sealed} or the log was lost, there are block files that nothing accounts for. */
    private void retireStrays(StoreFolder folder) throws IOException {
        Set<Hash> known = keeper.window().blocks().stream().map(BlockInfo::hash).collect(Collectors.toSet());
        for (Path subfolder : Files.exists(folder.blocks()) ? StoreFolder.list(folder.blocks()) : List.<Path>of()) {
            for (Path file : StoreFolder.list(subfolder)) {
                Hash hash = StoreFolder.hashOf(file);
                if (hash != null && !known.contains(hash)) {
                    retire(hash);
                }
            }
        }
    }

    private static void requireNext(Settled entry, long count, @Nullable BlockInfo top, Window window) {
        if (entry.sequence() != count) {
            throw new IllegalArgumentException("entry " + entry.sequence() + " cannot follow " + count + " entries");
        }
        BlockInfo block = entry.block();
        IndexedBlock stored = window.unsettled().get(block.hash());
        if (entry.abandoned()) {
            return;
        }
        if (top != null && (!block.parent().equals(top.hash()) || block.height() != top.height() + 1)) {
            throw new IllegalArgumentException("block " + block + " does not extend the final block " + top);
        }
        if (stored == null || !stored.info().equals(block)) {
            throw new IllegalArgumentException("block " + block + " has not been added");
        }
    }
}
