package tipfleet.lab.chaos;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import tipfleet.runtime.os.Libc;

/** A file descriptor that takes {@code ioctl}, which the JDK does not offer. */
final class DeviceFile implements AutoCloseable {
    static final int READ_ONLY = 0;
    static final int READ_WRITE = 2;

    private static final int CLOSE_ON_EXEC = 0x80000;
    private static final FunctionDescriptor TRANSFER = FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);
    private static final MethodHandle OPEN = Libc.function(
            "open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), Linker.Option.firstVariadicArg(2));
    private static final MethodHandle IOCTL = Libc.function(
            "ioctl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS), Linker.Option.firstVariadicArg(2));
    private static final MethodHandle READ = Libc.function("read", TRANSFER);
    private static final MethodHandle WRITE = Libc.function("write", TRANSFER);
    private static final MethodHandle CLOSE = Libc.function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    private final Path path;
    private final int descriptor;

    DeviceFile(Path path, int mode) throws IOException {
        this.path = path;
        try (Arena arena = Arena.ofConfined()) {
            descriptor = (int) call("open", OPEN, arena.allocateFrom(path.toString()), mode | CLOSE_ON_EXEC);
        }
    }

    void control(long request, MemorySegment argument) throws IOException {
        call("ioctl", IOCTL, descriptor, request, argument);
    }

    /** Returns the part of the buffer that was filled. */
    MemorySegment read(MemorySegment buffer) throws IOException {
        return buffer.asSlice(0, call("read", READ, descriptor, buffer, buffer.byteSize()));
    }

    void write(MemorySegment bytes) throws IOException {
        call("write", WRITE, descriptor, bytes, bytes.byteSize());
    }

    @Override
    public void close() throws IOException {
        call("close", CLOSE, descriptor);
    }

    private long call(String name, MethodHandle function, Object... arguments) throws IOException {
        long result;
        try {
            result = ((Number) function.invokeWithArguments(arguments)).longValue();
        } catch (Throwable e) {
            throw new IllegalStateException(name + " could not be called", e);
        }
        if (result < 0) {
            throw new IOException(name + " failed on " + path);
        }
        return result;
    }
}
