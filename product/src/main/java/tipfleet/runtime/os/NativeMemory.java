package tipfleet.runtime.os;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Memory off the heap that many threads read, and that is often freed. Closing a shared arena would wait for every running thread, however
 * low its priority. Here the owner must know by itself that no reader is left.
 */
public final class NativeMemory {
    private static final MethodHandle MALLOC = Libc.function("malloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG));
    private static final MethodHandle FREE = Libc.function("free", FunctionDescriptor.ofVoid(ADDRESS));

    private static final MethodHandle ADVISE =
            Libc.function("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    private static final MethodHandle MEMSET =
            Libc.function("memset", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_LONG));
    private static final int MADV_HUGEPAGE = 14;
    private static final long HUGE_PAGE_BYTES = 2 << 20;

    private NativeMemory() {}

    /** It is not zeroed. */
    @SuppressWarnings("restricted") // The launcher and the jar's manifest enable native access.
    public static MemorySegment allocate(long bytes) {
        MemorySegment start;
        try {
            start = (MemorySegment) MALLOC.invokeExact(Math.max(1, bytes));
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call malloc", e);
        }
        if (start.address() == 0) {
            throw new OutOfMemoryError("malloc has no " + bytes + " bytes");
        }
        return start.reinterpret(bytes);
    }

    /** Zeroed memory that is never freed, in huge pages where the kernel has them. This call takes its page faults, which may last seconds. */
    static MemorySegment resident(long bytes) {
        MemorySegment room = allocate(bytes + HUGE_PAGE_BYTES);
        MemorySegment memory = room.asSlice(Math.floorMod(-room.address(), HUGE_PAGE_BYTES), bytes);
        try {
            int _ = (int) ADVISE.invokeExact(memory.address(), bytes, MADV_HUGEPAGE);
            // A collection would wait for the segment's own fill.
            long _ = (long) MEMSET.invokeExact(memory.address(), 0, bytes);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call madvise and memset", e);
        }
        return memory;
    }

    public static void free(MemorySegment memory) {
        try {
            FREE.invokeExact(memory);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call free", e);
        }
    }
}
