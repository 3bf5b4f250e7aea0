package tipfleet.lab.bench;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import tipfleet.lab.fleet.Cores;
import tipfleet.runtime.os.Libc;
import tipfleet.runtime.os.SetupException;

/** A program on chosen cores, whose processor time can be read. Closing it kills it. */
record PinnedProcess(Process process, int port, Path log) implements AutoCloseable {
    private static final MethodHandle CLOCK_GETTIME = Libc.function(
            "clock_gettime", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS), Linker.Option.critical(true));
    private static final MethodHandle CLOCK_OF_PROCESS = Libc.function(
            "clock_getcpuclockid", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS), Linker.Option.critical(true));

    static PinnedProcess start(List<Integer> cores, List<String> command, int port, Path log) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(Cores.pinned(cores, command))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
        builder.environment().keySet().removeIf(name -> name.startsWith("TIPFLEET_"));
        return new PinnedProcess(builder.start(), port, log);
    }

    InetSocketAddress address() {
        return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    }

    URI url() {
        return URI.create("http://127.0.0.1:" + port);
    }

    PinnedProcess awaitListening() throws IOException, InterruptedException {
        while (!process.waitFor(Duration.ofMillis(25))) {
            try (var _ = new Socket(address().getAddress(), port)) {
                return this;
            } catch (IOException _) {
                // Not yet.
            }
        }
        throw failure();
    }

    void awaitSuccess() throws IOException, InterruptedException {
        if (process.waitFor() != 0) {
            throw failure();
        }
    }

    /** Of all its threads, the kernel's work for them included. The JDK gives this only to 10 ms. */
    long processorNanos() {
        int[] clock = new int[1];
        long[] time = new long[2];
        try {
            if ((int) CLOCK_OF_PROCESS.invokeExact((int) process.pid(), MemorySegment.ofArray(clock)) == 0
                    && (int) CLOCK_GETTIME.invokeExact(clock[0], MemorySegment.ofArray(time)) == 0) {
                return TimeUnit.SECONDS.toNanos(time[0]) + time[1];
            }
        } catch (Throwable e) {
            throw new IllegalStateException("cannot read a process's clock", e);
        }
        throw new SetupException("the process of " + log.getFileName() + " has ended");
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private SetupException failure() throws IOException {
        return new SetupException("a process has failed; " + log.getFileName() + " says:\n" + Files.readString(log));
    }
}
