package tipfleet.runtime.os;

import static java.lang.foreign.ValueLayout.ADDRESS;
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

    public static void free(MemorySegment memory) {
        try {
            FREE.invokeExact(memory);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call free", e);
        }
    }
}
