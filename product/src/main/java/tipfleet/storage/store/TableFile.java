package tipfleet.storage.store;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.rocksdb.DirectSlice;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;
import tipfleet.runtime.os.Resources;

/** Writes a RocksDB table file: fill {@link #key} and {@link #value}, then {@link #put}, in rising key order. */
final class TableFile {
    private final DirectEntry scratch = DirectEntry.allocate();

    final ByteBuffer key = scratch.key();
    final ByteBuffer value = scratch.value();

    /** Given buffers, RocksDB's JNI calls back into the JVM to find their bytes. Slices, one for each length, spare that. */
    private final @Nullable DirectSlice[] keySlices = new DirectSlice[key.capacity() + 1];

    private final @Nullable DirectSlice[] valueSlices = new DirectSlice[value.capacity() + 1];
    private final Resources owner;
    private final SstFileWriter out;

    /** Its native objects are closed with {@code owner}. */
    TableFile(Path file, Options options, Resources owner) throws RocksDBException {
        this.owner = owner;
        EnvOptions environment = owner.add(new EnvOptions()).setBytesPerSync(BaseOptions.BYTES_PER_SYNC);
        out = owner.add(new SstFileWriter(environment, options));
        out.open(file.toString());
    }

    void put() throws RocksDBException {
        out.put(slice(keySlices, key), slice(valueSlices, value));
        key.clear();
        value.clear();
    }

    /** Completes and syncs the file. */
    void finish() throws RocksDBException {
        out.finish();
    }

    private DirectSlice slice(@Nullable DirectSlice[] byLength, ByteBuffer filled) {
        DirectSlice slice = byLength[filled.position()];
        if (slice == null) {
            slice = owner.add(new DirectSlice(filled, filled.position()));
            byLength[filled.position()] = slice;
        }
        return slice;
    }
}
