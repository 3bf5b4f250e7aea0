package tipfleet.runtime.os;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.VarHandle;
import java.util.function.Supplier;

/**
 * Lets an event loop read the files that the kernel has in memory, and never wait for a disk. One thread owns it.
 *
 * <p>A read that falls short has either met a page that is on the disk, or something else: the file may be cut off, the disk failing, or
 * the file system unable to say. The thread that repeats the query with ordinary reads finds out which.
 */
public final class PageCache {
    private static final int RWF_NOWAIT = 8;
    private static final int EAGAIN = 11;
    private static final VarHandle ERRNO =
            Linker.Option.captureStateLayout().varHandle(MemoryLayout.PathElement.groupElement("errno"));
    private static final int BUFFER_BYTES = 64 << 10;
    private static final ScopedValue<PageCache> CURRENT = ScopedValue.newInstance();

    /** Not a critical call, which could fill an array itself: the collector would wait for one that a hung disk holds after all. */
    private static final MethodHandle PREADV2 = Libc.function(
            "preadv2",
            FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT),
            Linker.Option.captureCallState("errno"));

    private final MemorySegment buffer = Arena.ofAuto().allocate(BUFFER_BYTES);
    private final MemorySegment iovec = Arena.ofAuto().allocateFrom(JAVA_LONG, buffer.address(), 0);
    private final MemorySegment failure = Arena.ofAuto().allocate(Linker.Option.captureStateLayout());

    /** Whether the calling thread is within {@link #only}. */
    public static boolean isOnlySource() {
        return CURRENT.isBound();
    }

    /** Runs a query whose reads throw {@link ColdReadException} where they would wait. */
    public <T> T only(Supplier<T> query) {
        return ScopedValue.where(CURRENT, this).call(query::get);
    }

    /** Fills the array from an open descriptor, and returns false if some of it is only on the disk. Call it within {@link #only}. */
    static boolean read(int descriptor, long position, byte[] into) {
        PageCache cache = CURRENT.get();
        for (int done = 0; done < into.length; ) {
            int count = (int) cache.fill(descriptor, position + done, Math.min(BUFFER_BYTES, into.length - done));
            if (count < 0 && (int) ERRNO.get(cache.failure, 0L) == EAGAIN) {
                return false;
            } else if (count <= 0) {
                throw new ColdReadException();
            }
            MemorySegment.copy(cache.buffer, JAVA_BYTE, 0, into, done, count);
            done += count;
        }
        return true;
    }

    private long fill(int descriptor, long position, int length) {
        iovec.setAtIndex(JAVA_LONG, 1, length);
        try {
            return (long) PREADV2.invokeExact(failure, descriptor, iovec.address(), 1, position, RWF_NOWAIT);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call preadv2", e);
        }
    }
}
