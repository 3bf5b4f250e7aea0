package tipfleet.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * The clock that leases are counted on.
 *
 * <p>{@link System#nanoTime} stops while the machine is suspended, so a replica would wake up believing in a lease
 * that ended long ago. {@code CLOCK_BOOTTIME} keeps counting, and setting the date does not move it.
 */
public final class MonotonicClock {
    private static final int CLOCK_BOOTTIME = 7;
    private static final MethodHandle CLOCK_GETTIME = Libc.function(
            "clock_gettime", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS), Linker.Option.critical(true));

    private MonotonicClock() {}

    /** Nanoseconds since the machine started. */
    public static long nanos() {
        long[] secondsAndNanos = new long[2];
        int status;
        try {
            status = (int) CLOCK_GETTIME.invokeExact(CLOCK_BOOTTIME, MemorySegment.ofArray(secondsAndNanos));
        } catch (Throwable e) {
            throw new IllegalStateException("clock_gettime failed", e);
        }
        if (status != 0) {
            throw new IllegalStateException("this system has no CLOCK_BOOTTIME; tipfleet needs Linux");
        }
        return secondsAndNanos[0] * 1_000_000_000L + secondsAndNanos[1];
    }
}
