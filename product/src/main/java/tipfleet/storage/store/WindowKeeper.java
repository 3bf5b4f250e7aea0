package tipfleet.storage.store;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.Resources;
import tipfleet.storage.blockfile.DamagedFileException;
import tipfleet.storage.disk.DiskBudget;
import tipfleet.storage.run.Catalog;

/**
 * Keeps the {@link Window} in step with the files on disk. Adding, settling and discarding the same block cannot
 * interleave, and reads take no lock. Blocks in different folders are added side by side, so that their syncs overlap.
 */
final class WindowKeeper implements AutoCloseable {
    /** The usual size of a block is the mean of so many of the newest. */
    private static final int BLOCKS_AVERAGED = 16;

    /** Peers could have sent several whole blocks meanwhile. */
    private static final Duration BORROWING_TIME = Duration.ofSeconds(5);

    private final BlockFiles files;
    private final DiskBudget budget;

    /** Guards only the swap of {@link #window}, so that it is never held across I/O. */
    private final Object swap = new Object();

    /** Adding shares it, and takes the lock of the block's folder too. Every other change has it alone. */
    private final ReadWriteLock changes = new ReentrantReadWriteLock();

    private final Map<Path, Object> folderLocks = new ConcurrentHashMap<>();

    private volatile Window window;
    private volatile long bytes;

    WindowKeeper(BlockFiles files, DiskBudget budget, Catalog catalog, List<Settled> settled) throws IOException {
        this.files = files;
        this.budget = budget;
        Map<Hash, IndexedBlock> unsettled = new HashMap<>();
        Set<Hash> logged = settled.stream().map(entry -> entry.block().hash()).collect(Collectors.toSet());
        files.loadMarked(logged).forEach(block -> unsettled.put(block.info().hash(), block));
        window = new Window(null, catalog, settled, Map.of(), unsettled);
        settled.forEach(entry -> files.expect(entry.block()));
        measure(window);
    }

    Window window() {
        return window;
    }

    /** The size of the window's blocks, wherever their files are. */
    long totalBytes() {
        return bytes;
    }

    /** The room that its files take, apart from those that this catalog accounts for, which the cache counts. */
    long bytesAbove(Catalog catalog) {
        Window now = window;
        if (files.haveAllFiles() && catalog.settledCount() == now.catalog().settledCount()) {
            return bytes;
        }
        return onDisk(Stream.concat(
                        now.settledFrom(catalog.settledCount()).stream().map(Settled::block),
                        now.unsettled().values().stream().map(IndexedBlock::info))
                .filter(block -> files.hasFile(block.hash())));
    }

    /** Deletes the file of a block that the archive has, unless the block has left the window. */
    void offload(BlockInfo block) throws IOException {
        holding(changes.writeLock(), () -> {
            if (block.equals(window.block(block.hash()))) {
                files.offload(block.hash());
                files.syncDeletions();
            }
        });
    }

    /** Adds a block by its index in the archive, unless it is here. Nothing is written, so a start finds its file missing. */
    void borrow(BlockInfo block) throws IOException {
        ifAbsent(block, () -> files.borrow(block.hash()));
        try (IndexedBlock indexed = files.index(block, BORROWING_TIME)) {
            if (indexed.hasMember() && indexed.events() == null) {
                throw new IOException("its format has no index of logs");
            }
            ifAbsent(block, () -> {
                if (files.isBorrowed(block.hash())) {
                    change(now -> now.withUnsettled(indexed));
                }
            });
        } finally {
            ifAbsent(block, () -> files.endOffloading(block.hash()));
        }
    }

    private void ifAbsent(BlockInfo block, FileChange change) throws IOException {
        holding(changes.writeLock(), () -> {
            if (window.block(block.hash()) == null) {
                change.run();
            }
        });
    }

    /** Gives an offloaded block its file. A borrowed one has had no marker so far. */
    void restore(BlockInfo block, Path verified) throws IOException {
        holding(changes.writeLock(), () -> {
            if (block.equals(window.block(block.hash()))) {
                files.mark(block);
                files.install(block, verified);
            }
        });
    }

    void deleteDamaged(BlockInfo block) throws IOException {
        holding(changes.writeLock(), () -> files.deleteDamaged(block.hash()));
    }

    void begin(Hash origin) {
        change(now -> now.withOrigin(origin));
    }

    /** Durably stores a verified file. */
    void add(BlockInfo block, Path verified) throws IOException {
        holding(changes.readLock(), () -> {
            synchronized (folderLocks.computeIfAbsent(files.folderOf(block), _ -> new Object())) {
                install(block, verified);
            }
        });
    }

    private void install(BlockInfo block, Path verified) throws IOException {
        Settled settled = window.entry(block.hash());
        if (settled != null && !settled.block().equals(block)) {
            throw new IllegalArgumentException("block " + block + " is settled with other content");
        }
        // After a rewind, an abandoned block may be on the chain again.
        if (settled != null && !settled.abandoned()) {
            files.install(block, verified);
            return;
        }
        discardOther(block);
        files.mark(block);
        files.install(block, verified);
        try (IndexedBlock indexed = files.index(block)) {
            change(now -> now.withUnsettled(indexed));
        }
    }

    /** Deletes an unsettled block, if that is still allowed once the lock is held. */
    void discard(Hash hash, Predicate<BlockInfo> allowed) throws IOException {
        holding(changes.writeLock(), () -> delete(hash, allowed));
    }

    private void delete(Hash hash, Predicate<BlockInfo> allowed) throws IOException {
        IndexedBlock block = window.unsettled().get(hash);
        if (block != null && allowed.test(block.info())) {
            change(now -> now.withoutUnsettled(hash));
            if (window.entry(hash) == null) {
                files.delete(hash);
                files.syncDeletions();
                files.unmark(block.info());
            }
        }
    }

    /** Forgets a second copy of a sealed block, whose file the cache has. */
    void unmark(BlockInfo block) throws IOException {
        holding(changes.writeLock(), () -> {
            change(now -> now.withoutUnsettled(block.hash()));
            files.unmark(block);
        });
    }

    /** Applies entries that are in the log. A file that is not here is listed as damaged until it is added. */
    void settle(List<Settled> entries) throws IOException {
        holding(changes.writeLock(), () -> {
            for (Settled entry : entries) {
                discardOther(entry.block());
                files.expect(entry.block());
            }
            change(now -> now.withSettled(entries));
        });
    }

    /** Loads the indexes of settled blocks. Those whose files are damaged or missing are listed as such. */
    void index(List<BlockInfo> blocks) throws IOException {
        try (Resources open = new Resources()) {
            List<IndexedBlock> loaded = new ArrayList<>();
            try {
                for (BlockInfo block : blocks) {
                    try {
                        loaded.add(open.add(files.index(block)));
                    } catch (DamagedFileException | NoSuchFileException e) {
                        files.noteFailure(block, e);
                    }
                }
            } finally {
                if (!loaded.isEmpty()) {
                    change(now -> now.withIndexed(loaded));
                }
            }
        }
    }

    void adopt(Catalog catalog) throws IOException {
        holding(changes.writeLock(), () -> change(now -> now.withCatalog(catalog)));
    }

    @Override
    public void close() {
        change(now -> new Window(now.origin(), now.catalog(), now.settled(), Map.of(), Map.of()));
    }

    private interface FileChange {
        void run() throws IOException;
    }

    private static void holding(Lock lock, FileChange change) throws IOException {
        lock.lock();
        try {
            change.run();
        } finally {
            lock.unlock();
        }
    }

    private void discardOther(BlockInfo block) throws IOException {
        delete(block.hash(), stored -> !stored.equals(block));
    }

    /** The caller must have a reference to any block that the change brings in. */
    private void change(UnaryOperator<Window> change) {
        Set<IndexedBlock> gone;
        synchronized (swap) {
            Window next = change.apply(window);
            gone = window.indexedBlocks();
            for (IndexedBlock block : next.indexedBlocks()) {
                if (!gone.remove(block) && !block.tryRetain()) {
                    throw new IllegalStateException("the index of block " + block.info() + " has been freed");
                }
            }
            window = next;
            measure(next);
        }
        gone.forEach(IndexedBlock::close);
    }

    private static long onDisk(Stream<BlockInfo> blocks) {
        return blocks.mapToLong(block -> DiskBudget.onDisk(block.sizeBytes())).sum();
    }

    private void measure(Window now) {
        List<BlockInfo> blocks = now.blocks();
        bytes = onDisk(blocks.stream());
        budget.expectBlocksOf((long) blocks.reversed().stream()
                .limit(BLOCKS_AVERAGED)
                .mapToLong(block -> DiskBudget.onDisk(block.sizeBytes()))
                .average()
                .orElse((double) budget.blockBytes()));
    }
}
