package tipfleet.storage.store;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import tipfleet.runtime.os.Libc;

/** Asks the kernel to fetch files into the page cache. It is advice: a refusal is ignored. */
final class ReadAhead {
    private static final int O_RDONLY_CLOEXEC = 0x80000;
    private static final int POSIX_FADV_WILLNEED = 3;

    /** Linux cuts one request down to the disk's read-ahead window, which is rarely less than this. */
    private static final long REQUEST_BYTES = 128 * 1024;

    private static final MethodHandle OPEN = Libc.function(
            "open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), Linker.Option.firstVariadicArg(2));
    private static final MethodHandle ADVISE =
            Libc.function("posix_fadvise", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    private static final MethodHandle CLOSE = Libc.function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    private ReadAhead() {}

    /** Does not wait. It opens the file for itself, since the JDK does not tell a channel's descriptor. */
    static void start(Path file, long position, long length) {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(file.toString()), O_RDONLY_CLOEXEC);
            if (descriptor >= 0) {
                for (long done = 0; done < length; done += REQUEST_BYTES) {
                    long bytes = Math.min(REQUEST_BYTES, length - done);
                    int _ = (int) ADVISE.invokeExact(descriptor, position + done, bytes, POSIX_FADV_WILLNEED);
                }
                int _ = (int) CLOSE.invokeExact(descriptor);
            }
        } catch (Throwable e) {
            throw new IllegalStateException("cannot ask for read-ahead", e);
        }
    }
}
