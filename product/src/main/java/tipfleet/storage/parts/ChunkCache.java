package tipfleet.storage.parts;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.os.NativeMemory;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.ReferenceCount;

/**
 * Pieces of archived parts' headers, filters and directories. They are kept off the heap, where only a full collection would
 * free those that were evicted. Any thread may use it.
 */
final class ChunkCache {
    private static final int ENTRY_BYTES = 256;
    private static final Cleaner CLEANER = Cleaner.create();

    private record Place(Part part, long position) {}

    /** A chunk, whose bytes are valid until its user releases it. */
    record Held(MemorySegment memory, ReferenceCount users) {
        ByteBuffer bytes() {
            return memory.asByteBuffer();
        }

        void release() {
            if (users.release()) {
                NativeMemory.free(memory);
            }
        }
    }

    private final Cache<Place, Held> chunks;

    ChunkCache(long mostBytes) {
        chunks = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(mostBytes)
                .weigher((Place _, Held held) -> (int) held.memory().byteSize() + ENTRY_BYTES)
                .<Place, Held>removalListener(
                        (_, held, _) -> Objects.requireNonNull(held).release())
                .build();
        CLEANER.register(this, chunks::invalidateAll);
    }

    /** Null if it is not here. Otherwise the caller must release it. */
    @Nullable
    Held retain(Part part, long position) {
        Held held = chunks.getIfPresent(new Place(part, position));
        return held != null && held.users().tryRetain() ? held : null;
    }

    void put(Part part, long position, byte[] chunk) {
        MemorySegment copy = NativeMemory.allocate(chunk.length).copyFrom(MemorySegment.ofArray(chunk));
        chunks.put(new Place(part, position), new Held(copy, new ReferenceCount()));
    }

    void forget(Part part) {
        chunks.asMap().keySet().removeIf(place -> place.part().equals(part));
    }
}
