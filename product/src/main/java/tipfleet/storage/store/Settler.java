package tipfleet.storage.store;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.runtime.os.Folders;

/**
 * Writes the settled log and the base, and repairs each from the other.
 *
 * <p>An entry goes through three steps: it is synced to the log, it is merged into the base with the rest of its {@link
 * Batch}, and its block's marker is removed. So the base is never ahead of an undamaged log, and whatever it lacks after a
 * restart or a wipe is replayed from this disk.
 */
final class Settler implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Settler.class);

    /** Room for RocksDB's manifest and options files. A table is under a third of the size of its blocks, as a rule. */
    private static final long SPARE_BYTES = 1 << 20;

    private final StoreFolder folder;
    private final StoreSettings settings;
    private final BlockFiles files;
    private final Shelf shelf;
    private final SettledLog log;
    private final Runnable onDamage;
    private final ConcurrentSkipListSet<Long> damagedRecords = new ConcurrentSkipListSet<>();
    private volatile long loggedAtOpening;
    private @Nullable Base base;
    private boolean closed;

    Settler(
            StoreFolder folder,
            StoreSettings settings,
            BlockFiles files,
            Shelf shelf,
            SettledLog log,
            Runnable onDamage) {
        this.folder = folder;
        this.settings = settings;
        this.files = files;
        this.shelf = shelf;
        this.log = log;
        this.onDamage = onDamage;
    }

    /** Opens the base. On a full disk the store starts without one, and {@link #recover} tries again. */
    synchronized void start() throws IOException {
        try {
            reopen();
        } catch (DiskFullException e) {
            LOG.warn("the store is waiting for disk space: {}", e.getMessage());
        }
    }

    synchronized void settle(Settled entry) throws IOException {
        requireOpen();
        Progress progress = shelf.holdings().progress();
        if (base == null || base.isDamaged() || base.needsReopening() || progress.count() > log.count()) {
            throw new DamagedDataException("the store must recover before it settles more", null);
        }
        progress.after(entry);
        Settled logged = entry.sequence() < log.count() ? log.read(entry.sequence()) : null;
        if (logged != null && !logged.equals(entry)) {
            throw new IllegalArgumentException("entry " + entry + " contradicts the stored " + logged);
        }
        makeRoom(base);
        mergeSome(base);
        if (logged == null) {
            if (!entry.abandoned()
                    && !entry.block().equals(shelf.info(entry.block().hash()))) {
                throw new IllegalArgumentException("block " + entry.block() + " has not been added");
            }
            log.write(entry);
        }
        apply(entry);
    }

    synchronized boolean recover() throws IOException {
        requireOpen();
        if (base == null || base.isDamaged() || base.needsReopening()) {
            reopen();
            return true;
        }
        long applied = shelf.holdings().progress().count();
        Long record = applied > log.count() ? Long.valueOf(log.count()) : damagedRecords.pollFirst();
        if (record != null) {
            repairRecord(record, applied);
            return true;
        }
        if (applied == log.count()) {
            return false;
        }
        Settled next = read(applied);
        if (next == null) {
            return true;
        }
        try {
            // Only as much as it must: after a restart, the replica does not serve until the replay is over.
            makeRoom(base);
            apply(next);
            return true;
        } catch (DamagedDataException e) {
            return false;
        }
    }

    /** An entry of the log. Null if its record is damaged, which {@link #recover} will then mend. */
    @Nullable
    Settled read(long sequence) throws IOException {
        Settled entry = log.read(sequence);
        if (entry == null && sequence < log.count() && damagedRecords.add(sequence)) {
            LOG.warn("entry {} of the settled log is damaged", sequence);
            onDamage.run();
        }
        return entry;
    }

    boolean isRecovering(Holdings holdings) {
        BaseView view = holdings.base();
        return view == null || !view.isSound() || holdings.progress().count() < Math.min(loggedAtOpening, log.count());
    }

    /** Whether a block that is not in the base might be in the log all the same. */
    boolean mayBeLogged(BlockInfo block) {
        Holdings holdings = shelf.holdings();
        BaseView view = holdings.base();
        long applied = holdings.progress().count();
        long pending = log.count() - applied;
        if (view == null || !view.isSound() || pending > 1) {
            return true;
        }
        try {
            Settled next = pending == 1 ? log.read(applied) : null;
            return pending == 1 && (next == null || next.block().hash().equals(block.hash()));
        } catch (IOException e) {
            return true;
        }
    }

    @Override
    public synchronized void close() throws IOException {
        closed = true;
        closeBase();
    }

    private void makeRoom(Base into) throws IOException {
        while (shelf.holdings().batch().isOverfull(settings.batchBytes())) {
            mergeSome(into);
        }
    }

    /**
     * A merge goes a step further with each entry. In one piece it would keep settling waiting for a minute on a busy
     * core, and the blocks that piled up would stop the imports.
     */
    private void mergeSome(Base into) throws IOException {
        if (!into.isMerging()) {
            Batch batch = shelf.holdings().batch();
            if (!batch.isFull(settings.batchBytes())) {
                return;
            }
            batch.finalBlocks().forEach(block -> requireUndamaged(block.info()));
            folder.requireRoom(batch.bytes() / 3 + SPARE_BYTES);
            into.beginMerge(batch);
        }
        Batch merged = into.continueMerge(settings.namesPerStep());
        if (merged != null) {
            shelf.advance(
                    into.view(), merged.entries().stream().map(Settled::block).toList());
        }
    }

    private void apply(Settled entry) throws IOException {
        if (entry.abandoned()) {
            shelf.expect(entry);
            shelf.settle(entry, null);
        } else {
            try (IndexedBlock block = indexed(entry.block())) {
                shelf.settle(entry, block);
            }
        }
    }

    /** With a reference for the caller. */
    private IndexedBlock indexed(BlockInfo block) {
        IndexedBlock loaded = shelf.holdings().unsettled().get(block.hash());
        if (loaded != null && loaded.info().equals(block) && loaded.tryRetain()) {
            return loaded;
        }
        requireUndamaged(block);
        try {
            return files.index(block);
        } catch (IOException e) {
            throw files.failed(block, e);
        }
    }

    private void requireUndamaged(BlockInfo block) {
        if (files.isDamaged(block.hash())) {
            throw new DamagedDataException("block " + block + " must be fetched again", null);
        }
    }

    /** The base or the batch has a copy of each record that has been applied. Without one, the rest must come from a peer. */
    private void repairRecord(long sequence, long applied) throws IOException {
        BaseView view = shelf.holdings().base();
        Settled batched = shelf.holdings().batch().entry(sequence);
        if (batched != null) {
            log.write(batched);
        } else if (sequence < applied && view != null) {
            try {
                log.write(Objects.requireNonNull(view.entry(sequence)));
            } catch (DamagedDataException e) {
                damagedRecords.add(sequence);
                if (view.isSound()) {
                    throw e;
                }
            }
        } else if (sequence < log.count() && log.read(sequence) == null) {
            LOG.warn("dropping the settled log from entry {} on; those entries must come from a peer", sequence);
            log.truncate(sequence);
        }
    }

    private void reopen() throws IOException {
        if (base != null && base.isDamaged()) {
            closeBase();
            Folders.delete(folder.base());
        } else if (base != null) {
            // An open base can still be read. Give it up only when opening it again is likely to work.
            folder.requireRoom(SPARE_BYTES);
            closeBase();
        }
        base = Base.open(folder, settings, files, onDamage);
        loggedAtOpening = log.count();
        shelf.adopt(base.view());
    }

    private void closeBase() throws IOException {
        shelf.advance(null, List.of());
        if (base != null) {
            base.close();
            base = null;
        }
    }

    private void requireOpen() throws IOException {
        if (closed) {
            throw new IOException("the store is closed");
        }
    }
}
