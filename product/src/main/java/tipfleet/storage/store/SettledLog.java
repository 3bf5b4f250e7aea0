package tipfleet.storage.store;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Settled;
import tipfleet.runtime.os.DurableFiles;

/**
 * The settled entries, as records of one size in one file. With the block files it is the store's source of truth.
 *
 * <p>Any thread may read; one at a time may write. It is not a {@code FileChannel}, which an interrupt of one reader
 * would close for all.
 */
final class SettledLog implements AutoCloseable {
    private final RandomAccessFile file;
    private volatile long count;

    private SettledLog(RandomAccessFile file) throws IOException {
        this.file = file;
        count = file.length() / SettledRecord.BYTES;
    }

    static SettledLog open(StoreFolder folder) throws IOException {
        SettledLog log = new SettledLog(new RandomAccessFile(folder.log().toFile(), "rw"));
        try {
            DurableFiles.sync(folder.root());
            // A process that was killed may have left its last record unsynced; a power loss, torn.
            log.file.getFD().sync();
            if (log.count > 0 && log.read(log.count - 1) == null) {
                log.truncate(log.count - 1);
            }
            return log;
        } catch (IOException | RuntimeException e) {
            log.close();
            throw e;
        }
    }

    /** Opens a log that another process may be writing. */
    static SettledLog openForReading(Path path) throws IOException {
        return new SettledLog(new RandomAccessFile(path.toFile(), "r"));
    }

    long count() {
        return count;
    }

    /** Null if the record is damaged or absent. */
    synchronized @Nullable Settled read(long sequence) throws IOException {
        byte[] bytes = new byte[SettledRecord.BYTES];
        file.seek(sequence * SettledRecord.BYTES);
        Settled entry = file.read(bytes) == bytes.length ? SettledRecord.decode(bytes) : null;
        return entry != null && entry.sequence() == sequence ? entry : null;
    }

    /** Durably appends the next entry, or writes an earlier one again. */
    void write(Settled entry) throws IOException {
        if (entry.sequence() > count) {
            throw new IllegalArgumentException("entry " + entry.sequence() + " cannot follow " + count + " entries");
        }
        synchronized (this) {
            file.seek(entry.sequence() * SettledRecord.BYTES);
            file.write(SettledRecord.encode(entry));
        }
        file.getFD().sync();
        count = Math.max(count, entry.sequence() + 1);
    }

    void truncate(long newCount) throws IOException {
        synchronized (this) {
            count = newCount;
            file.setLength(newCount * SettledRecord.BYTES);
        }
        file.getFD().sync();
    }

    @Override
    public synchronized void close() throws IOException {
        file.close();
    }
}
