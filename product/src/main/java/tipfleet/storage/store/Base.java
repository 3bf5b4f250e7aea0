package tipfleet.storage.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Cache;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.runtime.os.Folders;
import tipfleet.runtime.os.Resources;
import tipfleet.storage.blockfile.BlockFile;

/**
 * The RocksDB index of every settled block. It holds accounts, and positions in block files; no bodies.
 *
 * <p>One thread merges and closes; any thread reads, through a {@link BaseView}. It may be closed while views are in
 * use: native calls run between {@link #enter} and {@link #leave}, and fail cleanly afterwards.
 */
final class Base implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Base.class);

    /** A cached reader is about 300 bytes, and saves a look-up of its height. */
    private static final int READERS_PER_OPEN_FILE = 16;

    private static final Duration COMPACTION_POLL = Duration.ofMillis(50);
    private static final int COMPACTION_POLLS = 40;

    final RocksDB db;
    final BlockFiles files;

    /**
     * Readers of final blocks, in the slot that their height gives. The highest keeps a slot: readers that took turns
     * in it would fill the old generation with garbage.
     */
    final AtomicReferenceArray<@Nullable BlockFile> readers;

    private final Resources natives;
    private final Cache cache;
    private final Options batchOptions;
    private final Path batchFile;
    private final Runnable onDamage;
    private final StampedLock inUse = new StampedLock();
    private final Set<BaseView> views = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean damaged = new AtomicBoolean();
    private volatile boolean closed;
    private boolean writeFailed;
    private Progress progress;
    private final Resources mergeNatives = new Resources();
    private @Nullable Merge merge;

    private record Merge(Batch batch, BatchTable table) {}

    private Base(StoreFolder folder, StoreSettings settings, BlockFiles files, Runnable onDamage, Resources natives)
            throws RocksDBException {
        this.cache = natives.add(BaseOptions.cache(settings));
        Options options = BaseOptions.forBase(settings, cache, natives);
        this.db = natives.add(RocksDB.open(options, folder.base().toString()));
        this.files = files;
        this.natives = natives;
        this.onDamage = onDamage;
        this.batchOptions = BaseOptions.forOneBatch(natives);
        this.batchFile = folder.staging().resolve("batch.sst");
        this.readers = new AtomicReferenceArray<>(settings.openFiles() * READERS_PER_OPEN_FILE);
        byte[] stored = db.get(BaseKeys.progress());
        Progress decoded = stored == null ? Progress.NONE : Progress.decode(stored);
        if (decoded == null) {
            throw new RocksDBException(
                    "another release wrote it", new Status(Status.Code.NotSupported, Status.SubCode.None, ""));
        }
        this.progress = decoded;
    }

    /** Opens the base, or an empty one in place of one that is damaged. */
    static Base open(StoreFolder folder, StoreSettings settings, BlockFiles files, Runnable onDamage)
            throws IOException {
        RocksLibrary.load();
        for (boolean wiped = false; ; wiped = true) {
            Resources natives = new Resources();
            try {
                return new Base(folder, settings, files, onDamage, natives);
            } catch (RocksDBException e) {
                natives.close();
                if (wiped || !isDamage(e)) {
                    throw DiskFullException.classify(new IOException("cannot open the base: " + e.getMessage(), e));
                }
                LOG.warn("the base cannot be opened, and will be rebuilt from the block files: {}", e.getMessage());
                Folders.delete(folder.base());
            }
        }
    }

    /** The base as it is now, with one reference for the caller. Only the merging thread may ask. */
    BaseView view() {
        BaseView view = new BaseView(this, progress);
        views.add(view);
        return view;
    }

    boolean isMerging() {
        return merge != null;
    }

    /** Like {@link #continueMerge}, it throws {@link DamagedDataException} if a block file is at fault. */
    void beginMerge(Batch batch) throws IOException {
        long first = batch.entries().getFirst().sequence();
        if (first != progress.count()) {
            // An entry that was merged twice would list its transactions twice in every history.
            throw new IllegalStateException(
                    "a batch from entry " + first + " cannot follow the base's " + progress.count() + " entries");
        }
        // After a failure the name may still be linked to a table of the base, which must not be overwritten.
        Files.deleteIfExists(batchFile);
        try {
            awaitCompactions();
            TableFile file = new TableFile(batchFile, batchOptions, mergeNatives);
            merge = new Merge(batch, new BatchTable(batch, files, file));
        } catch (RocksDBException e) {
            throw writeFailed(e);
        } finally {
            if (merge == null) {
                endMerge();
            }
        }
    }

    /**
     * Writes the entries of up to that many names. After the last, it adds the batch in one atomic, durable step, and
     * returns it. A failure ends the merge.
     */
    @Nullable
    Batch continueMerge(long names) throws IOException {
        Merge underWay = Objects.requireNonNull(merge);
        boolean goesOn = false;
        try {
            goesOn = !underWay.table().write(names);
            return goesOn ? null : ingest(underWay.batch());
        } catch (RocksDBException e) {
            throw writeFailed(e);
        } finally {
            if (!goesOn) {
                endMerge();
            }
        }
    }

    /** After a failed write RocksDB may refuse all others, and the write may or may not have happened. */
    boolean needsReopening() {
        return writeFailed;
    }

    boolean isDamaged() {
        return damaged.get();
    }

    boolean isClosed() {
        return closed;
    }

    /** What the cache holds now. Any thread may ask; closing frees it all. */
    long cachedBytes() {
        long stamp = tryEnter();
        if (stamp == 0) {
            return 0;
        }
        try {
            return cache.getUsage();
        } finally {
            leave(stamp);
        }
    }

    /** Records a failed read, and returns what the reader should throw. */
    DamagedDataException failed(RocksDBException cause) {
        if (isDamage(cause) || (is(cause, Status.Code.IOError) && !mentions(cause, "Too many open files"))) {
            markDamaged(cause);
        }
        return new DamagedDataException("cannot read the base: " + cause.getMessage(), cause);
    }

    /** Keeps the base open until {@link #leave}. It never waits: only closing takes the write lock. */
    long enter() {
        long stamp = tryEnter();
        if (stamp == 0) {
            throw new DamagedDataException("the base has been closed", null);
        }
        return stamp;
    }

    void leave(long stamp) {
        inUse.unlockRead(stamp);
    }

    /** Frees a view whose last reference is gone, unless closing already has. */
    void free(BaseView view) {
        long stamp = inUse.tryReadLock();
        if (stamp != 0) {
            try {
                if (views.remove(view)) {
                    view.freeNatives();
                }
            } finally {
                inUse.unlockRead(stamp);
            }
        }
    }

    @Override
    public void close() {
        closed = true;
        long stamp = inUse.writeLock();
        try {
            views.forEach(BaseView::freeNatives);
            views.clear();
            mergeNatives.close();
            natives.close();
        } finally {
            inUse.unlockWrite(stamp);
        }
    }

    /** Like {@link StampedLock}, it returns 0 for a refusal. */
    private long tryEnter() {
        long stamp = closed ? 0 : inUse.tryReadLock();
        if (stamp != 0 && closed) {
            inUse.unlockRead(stamp);
            return 0;
        }
        return stamp;
    }

    private Batch ingest(Batch batch) throws RocksDBException {
        try (IngestExternalFileOptions ingestion = new IngestExternalFileOptions()) {
            // The writer drops its file from the page cache, and queries would have to wait for the disk.
            ReadAhead.load(batchFile);
            db.ingestExternalFile(List.of(batchFile.toString()), ingestion.setMoveFiles(true));
        }
        progress = batch.progress();
        return batch;
    }

    private void endMerge() throws IOException {
        merge = null;
        mergeNatives.close();
        Files.deleteIfExists(batchFile);
    }

    private IOException writeFailed(RocksDBException cause) {
        writeFailed = true;
        if (isCorruption(cause)) {
            markDamaged(cause);
        }
        return new IOException("cannot write the base: " + cause.getMessage(), cause);
    }

    private void awaitCompactions() throws RocksDBException, IOException {
        for (int polls = 0; sortedRuns() >= BaseOptions.MOST_SORTED_RUNS; polls++) {
            if (polls == COMPACTION_POLLS) {
                // A compaction that failed is not tried again until the base is reopened.
                writeFailed = db.getLongProperty("rocksdb.num-running-compactions") == 0
                        && db.getLongProperty("rocksdb.background-errors") > 0;
                throw new IOException("merges are waiting for compactions to catch up");
            }
            LockSupport.parkNanos(COMPACTION_POLL.toNanos());
        }
    }

    /** Each file of level 0 is a run, and so is each other level that has files. Ingestion fills empty levels first. */
    private int sortedRuns() throws RocksDBException {
        int runs = 0;
        for (int level = 0; level < db.numberLevels(); level++) {
            int count = Integer.parseInt(db.getProperty("rocksdb.num-files-at-level" + level));
            runs += level == 0 ? count : Math.min(1, count);
        }
        return runs;
    }

    private void markDamaged(RocksDBException cause) {
        if (damaged.compareAndSet(false, true)) {
            LOG.warn("the base is damaged, and will be rebuilt from the block files: {}", cause.getMessage());
            onDamage.run();
        }
    }

    /** Other I/O errors, such as a full disk or a lock that is held, say nothing about the stored bytes. */
    private static boolean isDamage(RocksDBException failure) {
        return !is(failure, Status.Code.IOError) || mentions(failure, "No such file");
    }

    private static boolean isCorruption(RocksDBException failure) {
        return is(failure, Status.Code.Corruption) || mentions(failure, "No such file");
    }

    private static boolean is(RocksDBException failure, Status.Code code) {
        return failure.getStatus() != null && failure.getStatus().getCode() == code;
    }

    private static boolean mentions(RocksDBException failure, String text) {
        return String.valueOf(failure.getMessage()).contains(text);
    }
}
