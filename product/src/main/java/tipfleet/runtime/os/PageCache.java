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
import org.jspecify.annotations.Nullable;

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
    private final MemorySegment iovec = Arena.ofAuto().allocate(JAVA_LONG, 2);
    private final MemorySegment failure = Arena.ofAuto().allocate(Linker.Option.captureStateLayout());

    private final Supplier<@Nullable HotPages> hotPages;

    public PageCache() {
        this(new HotPagesSource()::forRead);
    }

    PageCache(Supplier<@Nullable HotPages> hotPages) {
        this.hotPages = hotPages;
    }

    /** Whether the calling thread is within {@link #only}. */
    public static boolean isOnlySource() {
        return CURRENT.isBound();
    }

    /** Runs a query whose reads throw {@link ColdReadException} where they would wait. */
    public <T> T only(Supplier<T> query) {
        return scope().call(query::get);
    }

    /** What {@link #only} binds, for a caller that binds more at once. */
    public ScopedValue.Carrier scope() {
        return ScopedValue.where(CURRENT, this);
    }

    /** Call it within {@link #only}. */
    static PageCache current() {
        return CURRENT.get();
    }

    /** Null unless this process keeps any. Ask once for each read. */
    @Nullable
    HotPages hotPages() {
        return hotPages.get();
    }

    /** Fills the array from an open descriptor, and returns false if some of it is only on the disk. */
    boolean read(int descriptor, long position, byte[] into) {
        for (int done = 0; done < into.length; done += BUFFER_BYTES) {
            int count = Math.min(BUFFER_BYTES, into.length - done);
            if (!fillBuffer(descriptor, position + done, count)) {
                return false;
            }
            MemorySegment.copy(buffer, JAVA_BYTE, 0, into, done, count);
        }
        return true;
    }

    /** A range that is no longer than the buffer, until the next read. Null if some of it is only on the disk. */
    @Nullable
    MemorySegment read(int descriptor, long position, int length) {
        return fillBuffer(descriptor, position, length) ? buffer.asSlice(0, length) : null;
    }

    private boolean fillBuffer(int descriptor, long position, int length) {
        for (long done = 0, count; done < length; done += count) {
            iovec.setAtIndex(JAVA_LONG, 0, buffer.address() + done);
            iovec.setAtIndex(JAVA_LONG, 1, length - done);
            count = readWithoutWaiting(descriptor, position + done);
            if (count < 0 && (int) ERRNO.get(failure, 0L) == EAGAIN) {
                return false;
            } else if (count <= 0) {
                throw new ColdReadException();
            }
        }
        return true;
    }

    private long readWithoutWaiting(int descriptor, long position) {
        try {
            return (long) PREADV2.invokeExact(failure, descriptor, iovec.address(), 1, position, RWF_NOWAIT);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call preadv2", e);
        }
    }
}
