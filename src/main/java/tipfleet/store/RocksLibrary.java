package tipfleet.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.Env;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;

/** Loads RocksDB's native library, and sets up the background threads that every store in the process shares. */
final class RocksLibrary {
    /** While one thread is busy for minutes with the largest runs, others keep merging the small ones. */
    static final int COMPACTION_THREADS = 3;

    private static boolean loaded;

    private RocksLibrary() {}

    static synchronized void load() throws IOException {
        if (loaded) {
            return;
        }
        // RocksDB deletes its unpacked copy only at an orderly exit. A loaded library needs no name, so delete it now.
        Path unpacked = Files.createTempDirectory("tipfleet-rocksdb");
        try {
            NativeLibraryLoader.getInstance().loadLibrary(unpacked.toString());
            RocksDB.loadLibrary();
        } finally {
            StoreFolder.deleteTree(unpacked);
        }
        Env.getDefault()
                .setBackgroundThreads(COMPACTION_THREADS, Priority.LOW)
                .lowerThreadPoolCPUPriority(Priority.LOW);
        loaded = true;
    }
}
