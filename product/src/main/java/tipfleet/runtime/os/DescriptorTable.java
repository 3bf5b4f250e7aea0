package tipfleet.runtime.os;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/**
 * Linux doubles a process's table of descriptors when it is full, and the thread that needs the next one sleeps about
 * 20 ms meanwhile. That is the event loop, just when a backlog makes clients open more connections.
 */
public final class DescriptorTable {
    private static final int SIZE = 16_384;
    private static final int STANDARD_ERROR = 2;
    private static final int F_DUPFD = 0;
    private static final MethodHandle FCNTL = Libc.function(
            "fcntl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT), Linker.Option.firstVariadicArg(2));
    private static final MethodHandle CLOSE = Libc.function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    private DescriptorTable() {}

    /** Grows the table now, by taking a high descriptor for a moment. Under a lower limit, it does nothing. */
    public static void grow() {
        try {
            int high = (int) FCNTL.invokeExact(STANDARD_ERROR, F_DUPFD, SIZE - 1);
            int _ = (int) CLOSE.invokeExact(high);
        } catch (Throwable e) {
            throw new IllegalStateException("fcntl failed", e);
        }
    }
}
