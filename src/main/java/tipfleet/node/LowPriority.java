package tipfleet.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ThreadFactory;

/** Threads that yield the core to queries and renewals. The JVM ignores {@link Thread#setPriority} on Linux. */
public final class LowPriority {
    private static final int PRIO_PROCESS = 0;
    private static final int CALLING_THREAD = 0;
    private static final MethodHandle SETPRIORITY =
            Libc.function("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));

    private LowPriority() {}

    /** Daemon threads at that nice level: 0 is ordinary, and 19 gets about 1.5% of a contended core. */
    public static ThreadFactory threads(String name, int nice) {
        ThreadFactory plain = Thread.ofPlatform().daemon().name(name + "-", 0).factory();
        return task -> plain.newThread(() -> {
            lowerCallingThread(nice);
            task.run();
        });
    }

    private static void lowerCallingThread(int nice) {
        try {
            // The call is refused only when the thread already runs at a lower priority, which is as good.
            int _ = (int) SETPRIORITY.invokeExact(PRIO_PROCESS, CALLING_THREAD, nice);
        } catch (Throwable e) {
            throw new IllegalStateException("setpriority failed", e);
        }
    }
}
