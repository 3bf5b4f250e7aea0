package tipfleet.lab.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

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
