package tipfleet.storage.run;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import tipfleet.runtime.os.Libc;
import tipfleet.storage.blockfile.DamagedFileException;
import tipfleet.storage.blockfile.Prefetcher;

/**
 * A file that is read through a mapping, by holders of a reference only. Unmapping under a reader would make the JVM
 * interrupt that reader's thread.
 */
public final class MappedFile implements PartBytes {
    private static final ValueLayout.OfLong WORD = JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
    private static final int MADV_RANDOM = 1;
    private static final MethodHandle MADVISE =
            Libc.function("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

    private final ReferenceCount references = new ReferenceCount();
    private final Arena arena = Arena.ofShared();
    private final MemorySegment bytes;
    private final Runnable release = this::release;

    /** The caller has its one reference. */
    public MappedFile(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            bytes = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
        }
        try {
            // Keeps a fault to one page, with no read-ahead. It is advice, so a refusal changes no answer.
            int _ = (int) MADVISE.invokeExact(bytes, bytes.byteSize(), MADV_RANDOM);
        } catch (Throwable e) {
            throw new IllegalStateException("madvise failed", e);
        }
    }

    public boolean tryRetain() {
        return references.tryRetain();
    }

    /** The last release unmaps the file. */
    public void release() {
        if (references.release()) {
            arena.close();
        }
    }

    @Override
    public void read(long position, byte[] into) throws IOException {
        try {
            MemorySegment.copy(bytes, JAVA_BYTE, position, into, 0, into.length);
            Prefetcher.raiseFault();
        } catch (InternalError | IndexOutOfBoundsException e) {
            throw new DamagedFileException("the file cannot be read at byte " + position);
        }
    }

    /** It may raise {@link InternalError}, at once or up to the next {@link Prefetcher#raiseFault}. */
    @Override
    public long word(long position) {
        return bytes.get(WORD, position);
    }

    /** Holds a reference until the prefetcher has finished, unless the file is already unmapped. */
    public boolean tryRetainFor(Prefetcher ahead) {
        boolean retained = tryRetain();
        if (retained) {
            ahead.atEnd(release);
        }
        return retained;
    }

    /** Call it only after {@link #tryRetainFor}. */
    @Override
    public void prefetch(long position, int length, Prefetcher ahead) {
        ahead.touch(bytes, position, length);
    }
}
