package tipfleet.runtime.os;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadFactory;

/** Threads that yield the core to queries and renewals. The JVM ignores {@link Thread#setPriority} on Linux. */
public final class LowPriority {
    private static final int PRIO_PROCESS = 0;
    private static final int CALLING_THREAD = 0;
    private static final MethodHandle SETPRIORITY =
            Libc.function("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));

    private static final ScopedValue<Integer> NICE = ScopedValue.newInstance();

    private LowPriority() {}

    /** Daemon threads at that nice level: 0 is ordinary, and 19 gets about 1.5% of a contended core. */
    public static ThreadFactory threads(String name, int nice) {
        ThreadFactory plain = Thread.ofPlatform().daemon().name(name + "-", 0).factory();
        return task -> plain.newThread(() -> {
            lower(CALLING_THREAD, nice);
            ScopedValue.where(NICE, nice).run(task);
        });
    }

    /** The nice level that {@link #threads} gave the calling thread, or 0. Any thread that it starts has that level for good. */
    public static int ofCallingThread() {
        return NICE.orElse(0);
    }

    /** Lowers the threads whose names begin so. It is for the JVM's own, which have no {@link Thread} to run code on. */
    public static void lowerJvmThreads(String namePrefix, int nice) throws IOException {
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                if (nameOf(thread).startsWith(namePrefix)) {
                    lower(Integer.parseInt(thread.getFileName().toString()), nice);
                }
            }
        }
    }

    private static String nameOf(Path thread) {
        try {
            return Files.readString(thread.resolve("comm"));
        } catch (IOException e) {
            // The thread has ended since it was listed.
            return "";
        }
    }

    private static void lower(int threadId, int nice) {
        try {
            // The call is refused only when the thread already runs at a lower priority, which is as good.
            int _ = (int) SETPRIORITY.invokeExact(PRIO_PROCESS, threadId, nice);
        } catch (Throwable e) {
            throw new IllegalStateException("setpriority failed", e);
        }
    }
}
