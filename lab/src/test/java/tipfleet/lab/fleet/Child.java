package tipfleet.lab.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Predicate;

/** A process that a test starts, with its output in a file. Closing it kills it and its descendants. */
public record Child(Process process, Path log) implements AutoCloseable {
    public static final Duration PATIENCE = Duration.ofSeconds(90);

    public static Child start(Path folder, ProcessBuilder builder) throws IOException {
        Path log = Files.createTempFile(folder, "child", ".log");
        return new Child(
                builder.redirectErrorStream(true).redirectOutput(log.toFile()).start(), log);
    }

    public String output() throws IOException {
        return Files.readString(log);
    }

    /** Asks until the answer is as wanted. If the process ends first, or takes too long, it is closed, and the failure has its output. */
    public <T> T awaitReady(Duration patience, Callable<T> ask, Predicate<T> wanted) throws IOException {
        try {
            return await().atMost(patience)
                    .failFast(() -> !process.isAlive())
                    .ignoreExceptions()
                    .until(ask, wanted);
        } catch (RuntimeException e) {
            close();
            throw new IOException("the process did not get ready:\n" + output(), e);
        }
    }

    /** Waits for the end, and returns the output. */
    public String awaitExit(int status) throws IOException, InterruptedException {
        assertThat(process.waitFor(PATIENCE)).as("ended, after: %s", output()).isTrue();
        assertThat(process.exitValue()).as("exit status, after: %s", output()).isEqualTo(status);
        return output();
    }

    @Override
    public void close() {
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        process.destroyForcibly().onExit().join();
    }
}
