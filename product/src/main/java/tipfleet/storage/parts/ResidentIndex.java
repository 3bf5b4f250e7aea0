package tipfleet.storage.parts;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.os.NativeMemory;
import tipfleet.storage.blockfile.ByteSource;
import tipfleet.storage.run.PartIndex;
import tipfleet.storage.run.PartReader;
import tipfleet.storage.run.ReferenceCount;

/** A reader whose {@link PartIndex} is in memory, off the heap. The last search under way frees that once it is closed. Any thread may use it. */
final class ResidentIndex {
    /** An event loop may be the one that copies it. */
    private static final int LARGEST_BYTES = 4 << 20;

    private final PartReader reader;
    private final Runnable free;
    private final ReferenceCount users = new ReferenceCount();

    private ResidentIndex(PartReader reader, Runnable free) {
        this.reader = reader;
        this.free = free;
    }

    /** Null if the budget, which counts bytes, has too few left. */
    static @Nullable ResidentIndex load(PartReader opened, PartIndex index, ByteSource file, Semaphore budget)
            throws IOException {
        int bytes = index.sizeBytes();
        if (bytes > LARGEST_BYTES || !budget.tryAcquire(bytes)) {
            return null;
        }
        MemorySegment memory = NativeMemory.allocate(bytes);
        Runnable free = () -> {
            NativeMemory.free(memory);
            budget.release(bytes);
        };
        try {
            return new ResidentIndex(opened.through(index.load(file, memory)), free);
        } catch (IOException | RuntimeException e) {
            free.run();
            throw e;
        }
    }

    /** Returns false if it has been freed. The reader must not outlive the call. */
    boolean read(LocalPart.Use use) throws IOException {
        if (!users.tryRetain()) {
            return false;
        }
        try {
            use.with(reader);
            return true;
        } finally {
            close();
        }
    }

    /** Call it once. */
    void close() {
        if (users.release()) {
            free.run();
        }
    }
}
