package tipfleet.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.blockfile.BlockIndex;
import tipfleet.chain.BlockInfo;
import tipfleet.chain.Settled;

/**
 * Writes the settled log and the base, and repairs each from the other.
 *
 * <p>An entry goes through three steps: it is synced to the log, it is merged into the base, and its block's marker is
 * removed. So the base is never ahead of an undamaged log, and whatever it lacks after a crash or a wipe is replayed from
 * this disk.
 */
final class Settler implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Settler.class);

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
        if (logged == null) {
            if (!entry.abandoned()
                    && !entry.block().equals(shelf.info(entry.block().hash()))) {
                throw new IllegalArgumentException("block " + entry.block() + " has not been added");
            }
            log.write(entry);
        }
        merge(base, entry);
    }

    synchronized boolean recover() throws IOException {
        requireOpen();
        if (base == null || base.isDamaged() || base.needsReopening()) {
            reopen();
            return true;
        }
        long merged = shelf.holdings().progress().count();
        Long record = merged > log.count() ? Long.valueOf(log.count()) : damagedRecords.pollFirst();
        if (record != null) {
            repairRecord(record, merged);
            return true;
        }
        if (merged == log.count()) {
            return false;
        }
        Settled next = read(merged);
        if (next == null) {
            return true;
        }
        if (files.isDamaged(next.block().hash()) && !next.abandoned()) {
            return false;
        }
        try {
            merge(base, next);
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
        return view == null || !view.isSound() || view.progress().count() < Math.min(loggedAtOpening, log.count());
    }

    /** Whether a block that is not in the base might be in the log all the same. */
    boolean mayBeLogged(BlockInfo block) {
        Holdings holdings = shelf.holdings();
        BaseView view = holdings.base();
        long merged = holdings.progress().count();
        long pending = log.count() - merged;
        if (view == null || !view.isSound() || pending > 1) {
            return true;
        }
        try {
            Settled next = pending == 1 ? log.read(merged) : null;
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

    private void merge(Base into, Settled entry) throws IOException {
        BlockInfo block = entry.block();
        folder.requireRoom(block.sizeBytes() + settings.writeBufferBytes());
        if (entry.abandoned()) {
            shelf.expect(entry);
        }
        into.merge(entry, entry.abandoned() ? null : index(block));
        shelf.advance(into.view(), List.of(block));
    }

    private BlockIndex index(BlockInfo block) {
        IndexedBlock loaded = shelf.holdings().unsettled().get(block.hash());
        try {
            return (loaded != null && loaded.info().equals(block) ? loaded : files.index(block)).index();
        } catch (IOException e) {
            throw files.failed(block, e);
        }
    }

    /** The base has a copy of each record that it has merged. Without one, the rest must come from a peer. */
    private void repairRecord(long sequence, long merged) throws IOException {
        BaseView view = shelf.holdings().base();
        if (sequence < merged && view != null) {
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
            StoreFolder.deleteTree(folder.base());
        } else if (base != null) {
            // An open base can still be read. Give it up only when opening it again is likely to work.
            folder.requireRoom(2 * settings.writeBufferBytes());
            closeBase();
        }
        base = Base.open(folder, settings, files, onDamage);
        loggedAtOpening = log.count();
        BaseView view = base.view();
        shelf.advance(view, List.of());
        try {
            List<BlockInfo> settled = new ArrayList<>(shelf.holdings().unsettledBlocks());
            settled.removeIf(block -> view.entry(block.hash()) == null);
            shelf.advance(base.view(), settled);
        } catch (DamagedDataException e) {
            if (view.isSound()) {
                closeBase();
                throw new IOException(e.getMessage(), e);
            }
        }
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
