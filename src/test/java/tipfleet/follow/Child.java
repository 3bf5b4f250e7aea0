package tipfleet.follow;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tipfleet.fleet.Installation;
import tipfleet.fleet.LocalFleet;

/** A process that a test starts, with its output in a file. Closing it kills it. */
record Child(Process process, Path log) implements AutoCloseable {
    static final Duration PATIENCE = Duration.ofSeconds(90);

    /** The npm project with the wallet test and anvil. */
    static final Path WALLETS = Path.of(System.getProperty("tipfleet.home", "."), "src/test/wallets");

    static Child start(Path folder, ProcessBuilder builder) throws IOException {
        Path log = Files.createTempFile(folder, "child", ".log");
        return new Child(
                builder.redirectErrorStream(true).redirectOutput(log.toFile()).start(), log);
    }

    /** Runs {@code tipfleet follow} for a local fleet. */
    static Child follower(LocalFleet fleet, Object rpc, String... options) throws IOException {
        Path folder = fleet.settings().directory();
        List<String> command = new ArrayList<>(Installation.command("tool", "follow"));
        command.addAll(List.of("--dir", folder.toString(), "--rpc", rpc.toString()));
        command.addAll(List.of(options));
        return start(folder, new ProcessBuilder(command));
    }

    String output() throws IOException {
        return Files.readString(log);
    }

    /** Waits for the end, and returns the output. */
    String awaitExit(int status) throws IOException, InterruptedException {
        assertThat(process.waitFor(PATIENCE)).as("ended, after: %s", output()).isTrue();
        assertThat(process.exitValue()).as("exit status, after: %s", output()).isEqualTo(status);
        return output();
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
