package tipfleet.storage.store;

import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.Key;

/** The base as it stood after one entry. Later merges do not change it. Any thread that holds a reference may read. */
final class BaseView implements AutoCloseable {
    private static final ThreadLocal<DirectEntry> SCRATCH = ThreadLocal.withInitial(DirectEntry::allocate);

    private final Base base;
    private final Progress progress;
    private final org.rocksdb.Snapshot snapshot;
    private final ReadOptions options;
    private final References references = new References();

    /** Making an iterator costs more than a seek. There are at most as many as there have been threads reading. */
    private final Queue<RocksIterator> idleIterators = new ConcurrentLinkedQueue<>();

    BaseView(Base base, Progress progress) {
        this.base = base;
        this.progress = progress;
        this.snapshot = base.db.getSnapshot();
        this.options = new ReadOptions().setSnapshot(snapshot).setPrefixSameAsStart(true);
    }

    Progress progress() {
        return progress;
    }

    /** Whether new snapshots may be built on it. */
    boolean isSound() {
        return !base.isDamaged() && !base.isClosed();
    }

    boolean isClosed() {
        return base.isClosed();
    }

    /** Of the whole base, so it needs no reference to this view. */
    long cachedBytes() {
        return base.cachedBytes();
    }

    @Nullable
    Settled entry(Hash block) {
        return record(BaseKeys.block(block));
    }

    @Nullable
    Settled entry(long sequence) {
        return record(BaseKeys.sequence(sequence));
    }

    /** The final block at that height. */
    @Nullable
    BlockFile block(long height) {
        if (height < 0 || !progress.reaches(height)) {
            return null;
        }
        int slot = (int) (height % base.readers.length());
        BlockFile cached = base.readers.get(slot);
        if (cached != null && cached.info().height() == height) {
            return cached;
        }
        Settled entry = record(BaseKeys.height(height));
        if (entry == null) {
            return null;
        }
        BlockFile reader = base.files.reader(entry.block());
        if (cached == null || cached.info().height() < height) {
            base.readers.set(slot, reader);
        }
        return reader;
    }

    /** An account's state, for {@link tipfleet.storage.blockfile.Fields#getState}. */
    @Nullable
    ByteBuffer account(Key address) {
        byte[] value = get(BaseKeys.account(address));
        return value == null ? null : ByteBuffer.wrap(value);
    }

    /** A transaction's height and position. */
    @Nullable
    ByteBuffer transaction(Key hash) {
        byte[] value = get(BaseKeys.transaction(hash));
        return value == null ? null : ByteBuffer.wrap(value);
    }

    /** Visits the places of an account's transactions before that position in the block at that height. */
    void history(Key address, long beforeHeight, int beforePosition, HistoryEntry.Visitor visitor) {
        HistoryEntry.Visitor earlier = (height, position) -> height > beforeHeight
                || (height == beforeHeight && position >= beforePosition)
                || visitor.visit(height, position);
        long stamp = base.enter();
        RocksIterator iterator = idleIterators.poll();
        if (iterator == null) {
            iterator = base.db.newIterator(options);
        }
        try {
            byte[] key = BaseKeys.history(address, beforeHeight, beforePosition - 1);
            byte[] value = new byte[HistoryEntry.LONGEST_VALUE_BYTES];
            for (iterator.seek(key); iterator.isValid(); iterator.next()) {
                iterator.key(key);
                ByteBuffer keyEnd = ByteBuffer.wrap(key).position(BaseKeys.PREFIX_BYTES);
                if (!HistoryEntry.visit(keyEnd, ByteBuffer.wrap(value, 0, iterator.value(value)), earlier)) {
                    return;
                }
            }
            // An iterator that meets a damaged block just stops, which would read as the end of the history.
            iterator.status();
        } catch (RocksDBException e) {
            // One that was made while a table could not be opened, for want of descriptors, would fail for ever.
            iterator.close();
            throw base.failed(e);
        } finally {
            if (iterator.isOwningHandle()) {
                idleIterators.add(iterator);
            }
            base.leave(stamp);
        }
    }

    boolean tryRetain() {
        return references.tryRetain();
    }

    @Override
    public void close() {
        if (references.release()) {
            base.free(this);
        }
    }

    /** Only {@link Base} calls this, once, while nothing reads. */
    void freeNatives() {
        idleIterators.forEach(RocksIterator::close);
        options.close();
        base.db.releaseSnapshot(snapshot);
    }

    private @Nullable Settled record(byte[] key) {
        byte[] value = get(key);
        if (value == null) {
            return null;
        }
        Settled entry = SettledRecord.decode(value);
        if (entry == null) {
            throw base.failed(new RocksDBException("a settled record fails its checksum"));
        }
        return entry;
    }

    private byte @Nullable [] get(byte[] key) {
        long stamp = base.enter();
        try {
            // RocksDB's JNI signals an absent key with a C++ exception, unless the buffers are direct.
            DirectEntry scratch = SCRATCH.get();
            int length = base.db.get(
                    options,
                    scratch.key().clear().put(key).flip(),
                    scratch.value().clear());
            if (length == RocksDB.NOT_FOUND) {
                return null;
            }
            byte[] value = new byte[length];
            scratch.value().get(value);
            return value;
        } catch (RocksDBException e) {
            throw base.failed(e);
        } finally {
            base.leave(stamp);
        }
    }
}
