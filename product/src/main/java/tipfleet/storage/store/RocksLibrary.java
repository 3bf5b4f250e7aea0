package tipfleet.storage.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.rocksdb.Env;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;
import tipfleet.runtime.os.Folders;
import tipfleet.runtime.os.LowPriority;

/** Loads RocksDB's native library, and sets up the background threads that every store in the process shares. */
final class RocksLibrary {
    /** While one thread is busy for minutes with the largest runs, others keep merging the small ones. */
    static final int COMPACTION_THREADS = 3;

    /** About an eighth of a saturated core for each thread: queries go first, but merging never stops. */
    private static final int COMPACTION_NICE = 9;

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
            Folders.delete(unpacked);
        }
        // A thread inherits the priority of the one that starts it. RocksDB's own setting offers only nice 19.
        CompletableFuture.runAsync(
                        () -> Env.getDefault().setBackgroundThreads(COMPACTION_THREADS, Priority.LOW),
                        task -> LowPriority.threads("compaction", COMPACTION_NICE)
                                .newThread(task)
                                .start())
                .join();
        loaded = true;
    }
}
