package tipfleet.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import tipfleet.blockfile.BlockIndex;
import tipfleet.chain.Settled;
import tipfleet.ledger.Address;
import tipfleet.ledger.Hash;

/**
 * Turns a settled entry into the base's keys and values, in key order. A block file's tables are already sorted, so this
 * only copies. One thread uses it.
 */
final class BaseEntries {
    private final DirectEntry scratch = DirectEntry.allocate();
    private final ByteBuffer key = scratch.key();
    private final ByteBuffer value = scratch.value();

    /** A table file or a write batch. */
    @FunctionalInterface
    interface Sink {
        void put(ByteBuffer key, ByteBuffer value) throws RocksDBException;
    }

    /** Tells a failure of the sink from one of the block file that is being read. */
    static final class SinkException extends IOException {
        private static final long serialVersionUID = 1;

        final RocksDBException failure;

        SinkException(RocksDBException failure) {
            super(failure);
            this.failure = failure;
        }
    }

    /** The index is null for an abandoned block, which is only recorded. */
    void write(Settled entry, @Nullable BlockIndex index, Progress after, Sink sink) throws IOException {
        byte[] record = SettledRecord.encode(entry);
        long height = entry.block().height();
        if (index != null) {
            index.scanAccounts((bytes, keyAt, valueAt, valueLength) -> {
                key.put(BaseKeys.ACCOUNT).put(bytes, keyAt, Address.BYTES);
                value.put(bytes, valueAt, valueLength);
                emit(sink);
            });
        }
        put(BaseKeys.block(entry.block().hash()), record, sink);
        if (index != null) {
            put(BaseKeys.height(height), record, sink);
            index.scanHistory((bytes, keyAt, valueAt, valueLength) -> {
                key.put(BaseKeys.HISTORY).put(bytes, keyAt, Address.BYTES).putLong(~height);
                key.put(bytes, keyAt + Address.BYTES, Integer.BYTES);
                value.put(bytes, valueAt, valueLength);
                emit(sink);
            });
        }
        put(BaseKeys.sequence(entry.sequence()), record, sink);
        if (index != null) {
            index.scanTransactions((bytes, keyAt, valueAt, valueLength) -> {
                key.put(BaseKeys.TRANSACTION).put(bytes, keyAt, Hash.BYTES);
                value.putLong(height).put(bytes, valueAt, valueLength);
                emit(sink);
            });
        }
        put(BaseKeys.progress(), after.encode(), sink);
    }

    private void put(byte[] keyBytes, byte[] valueBytes, Sink sink) throws SinkException {
        key.put(keyBytes);
        value.put(valueBytes);
        emit(sink);
    }

    private void emit(Sink sink) throws SinkException {
        try {
            sink.put(key.flip(), value.flip());
        } catch (RocksDBException e) {
            throw new SinkException(e);
        } finally {
            key.clear();
            value.clear();
        }
    }
}
