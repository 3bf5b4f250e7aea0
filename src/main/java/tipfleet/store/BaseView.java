package tipfleet.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.blockfile.BlockFile;
import tipfleet.blockfile.HistoryRun;
import tipfleet.blockfile.Key;
import tipfleet.chain.Settled;
import tipfleet.ledger.Hash;
import tipfleet.store.run.Entries;

/** The base as it stood after one entry. Later merges and compactions do not change it. Any thread that holds a reference may read. */
final class BaseView implements AutoCloseable {
    private final Base base;
    private final List<BaseRun> runs;
    private final References references = new References();

    BaseView(Base base, List<BaseRun> oldestFirst) {
        this.base = base;
        this.runs = oldestFirst;
    }

    /** Receives {@link HistoryRun}s, newest first. */
    @FunctionalInterface
    interface HistoryVisitor {
        /** Returns whether it wants more. */
        boolean visit(long height, int keySuffix, ByteBuffer value);
    }

    Progress progress() {
        return runs.isEmpty() ? Progress.NONE : runs.getLast().progress();
    }

    /** Oldest first. */
    List<BaseRun> runs() {
        return runs;
    }

    /** Whether new snapshots may be built on it. */
    boolean isSound() {
        return !base.isDamaged() && !base.isClosed();
    }

    boolean isClosed() {
        return base.isClosed();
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
        if (height < 0 || !progress().reaches(height)) {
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
        base.readers.set(slot, reader);
        return reader;
    }

    /** An account's state, for {@link tipfleet.blockfile.Fields#getState}. */
    @Nullable
    ByteBuffer account(Key address) {
        return get(BaseKeys.account(address));
    }

    /** A transaction's height and position. */
    @Nullable
    ByteBuffer transaction(Key hash) {
        return get(BaseKeys.transaction(hash));
    }

    /** Visits the entries that hold an account's transactions before that position in the block at that height. */
    void history(Key address, long height, int beforePosition, HistoryVisitor visitor) {
        byte[] first = BaseKeys.history(address, height, HistoryRun.suffixBefore(beforePosition));
        // Runs share no heights, so they need no merging. Those that lie wholly above the height are passed over.
        for (int i = runs.size() - 1; i >= 0; i--) {
            Entries entries = i > 0 && runs.get(i - 1).progress().reaches(height)
                    ? null
                    : runs.get(i).content().from(first);
            while (entries != null && entries.next()) {
                ByteBuffer key = entries.key();
                key.position(key.position() + Entries.NAME_BYTES);
                if (!visitor.visit(~key.getLong(), key.getInt(), entries.value())) {
                    return;
                }
            }
        }
    }

    boolean tryRetain() {
        return references.tryRetain();
    }

    boolean isHeld() {
        return references.isHeld();
    }

    @Override
    public void close() {
        references.release();
    }

    private @Nullable Settled record(byte[] key) {
        ByteBuffer value = get(key);
        if (value == null) {
            return null;
        }
        Settled entry = SettledRecord.read(value);
        if (entry == null) {
            throw base.failed(new IOException("a settled record fails its checksum"));
        }
        return entry;
    }

    private @Nullable ByteBuffer get(byte[] key) {
        ByteBuffer value = null;
        for (int i = runs.size() - 1; i >= 0 && value == null; i--) {
            value = runs.get(i).content().get(key);
        }
        return value;
    }
}
