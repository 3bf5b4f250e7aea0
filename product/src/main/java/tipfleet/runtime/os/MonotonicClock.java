package tipfleet.runtime.os;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The clock that leases are counted on.
 *
 * <p>No clock of Linux will do alone. {@link System#nanoTime} and {@code CLOCK_MONOTONIC_RAW} stop while the machine is
 * suspended, so a replica would wake up believing in a lease that ended long ago. {@code CLOCK_BOOTTIME} keeps counting,
 * but a time daemon may slew it by 8%. This is the raw clock, which nothing slews, plus the time spent suspended.
 */
public final class MonotonicClock {
    private static final int CLOCK_MONOTONIC = 1;
    private static final int CLOCK_MONOTONIC_RAW = 4;
    private static final int CLOCK_BOOTTIME = 7;
    private static final long SHORTEST_SUSPEND_NANOS = 100_000;
    private static final AtomicLong SUSPENDED_NANOS = new AtomicLong();
    private static final MethodHandle CLOCK_GETTIME = Libc.function(
            "clock_gettime", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS), Linker.Option.critical(true));

    private MonotonicClock() {}

    /** Nanoseconds since about when the machine started. */
    public static long nanos() {
        // In this order, a pause between the readings can only make the difference too small.
        long measured = read(CLOCK_BOOTTIME) - read(CLOCK_MONOTONIC);
        long suspended = SUSPENDED_NANOS.get();
        if (measured > suspended + SHORTEST_SUSPEND_NANOS) {
            suspended = SUSPENDED_NANOS.accumulateAndGet(measured, Math::max);
        }
        return read(CLOCK_MONOTONIC_RAW) + suspended;
    }

    private static long read(int clock) {
        long[] secondsAndNanos = new long[2];
        int status;
        try {
            status = (int) CLOCK_GETTIME.invokeExact(clock, MemorySegment.ofArray(secondsAndNanos));
        } catch (Throwable e) {
            throw new IllegalStateException("clock_gettime failed", e);
        }
        if (status != 0) {
            throw new IllegalStateException("this system has no clock " + clock + "; tipfleet needs Linux");
        }
        return secondsAndNanos[0] * 1_000_000_000L + secondsAndNanos[1];
    }
}
