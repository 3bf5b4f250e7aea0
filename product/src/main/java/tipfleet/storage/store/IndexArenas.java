package tipfleet.storage.store;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntFunction;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.BlockIndex;
import tipfleet.storage.blockfile.FilterTable;
import tipfleet.storage.run.ReferenceCount;

/**
 * Memory for the indexes of the window's blocks. An index lives for a minute or two. On the heap that is
 * long enough to be promoted, so dead ones would fill the old generation, and only a long pause would clear it.
 *
 * <p>Reading an index that has been freed throws; it cannot crash the process or give a wrong answer.
 */
final class IndexArenas implements AutoCloseable {
    private final boolean offHeap;
    private final FilterTable filters = new FilterTable();

    /** Closing an arena waits for every running thread, which the query that lets go of an index must not do. */
    private final Queue<Arena> unused = new ConcurrentLinkedQueue<>();

    private volatile boolean closed;

    IndexArenas(boolean offHeap) {
        this.offHeap = offHeap;
    }

    /** The caller has its one reference. */
    @SuppressWarnings("MustBeClosedChecker") // The arena outlives the call, until its block is retired.
    IndexedBlock load(BlockFile file) throws IOException {
        boolean hasMember = !file.ethereum().isEmpty();
        if (!offHeap) {
            return new IndexedBlock(
                    file,
                    file.loadIndex(),
                    hasMember,
                    file.loadEvents(ByteBuffer::allocate),
                    null,
                    new ReferenceCount(),
                    () -> {});
        }
        freeUnused();
        Arena arena = Arena.ofShared();
        try {
            IntFunction<ByteBuffer> memory = bytes -> arena.allocate(bytes).asByteBuffer();
            BlockIndex index = file.loadIndex(memory);
            return new IndexedBlock(
                    file,
                    index,
                    hasMember,
                    file.loadEvents(memory),
                    filters.add(index),
                    new ReferenceCount(),
                    () -> retire(arena));
        } catch (IOException | RuntimeException e) {
            arena.close();
            throw e;
        }
    }

    /** Indexes that are still in use are freed when they no longer are. */
    @Override
    public void close() {
        closed = true;
        freeUnused();
    }

    private void retire(Arena arena) {
        unused.add(arena);
        if (closed) {
            freeUnused();
        }
    }

    private void freeUnused() {
        for (Arena arena = unused.poll(); arena != null; arena = unused.poll()) {
            arena.close();
        }
    }
}
