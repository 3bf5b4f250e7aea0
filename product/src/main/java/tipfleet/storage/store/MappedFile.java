package tipfleet.storage.store;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import tipfleet.runtime.os.Libc;
import tipfleet.storage.blockfile.DamagedFileException;

/**
 * Reads through a mapping, at half the cost of a system call. It is for files that are likely to be in the page cache:
 * while a thread waits for the disk in a page fault, a garbage collection waits for it, and so does every other thread.
 */
final class MappedFile implements OpenFile {
    private static final int MADV_RANDOM = 1;
    private static final MethodHandle MADVISE =
            Libc.function("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

    private final Arena arena = Arena.ofShared();
    private final MemorySegment bytes;

    MappedFile(Path path) throws IOException {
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

    @Override
    public void read(long position, byte[] into) throws IOException {
        try {
            MemorySegment.copy(bytes, JAVA_BYTE, position, into, 0, into.length);
            // When the file has been cut short or the disk fails, HotSpot abandons the copy and raises InternalError at
            // some later point, in whatever code is running then. Returning from a native method is such a point.
            boolean _ = Thread.holdsLock(this);
        } catch (InternalError | IndexOutOfBoundsException e) {
            throw new DamagedFileException("the file cannot be read at byte " + position);
        } catch (IllegalStateException e) {
            throw new ClosedChannelException();
        }
    }

    @Override
    public void close() {
        arena.close();
    }
}
