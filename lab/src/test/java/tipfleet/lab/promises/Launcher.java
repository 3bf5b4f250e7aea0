package tipfleet.lab.promises;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.Stream;

/** Runs {@code ./tipfleet} as a user would. */
final class Launcher {
    static final Path HOME = Path.of(System.getProperty("tipfleet.home"));

    private static final Duration PATIENCE = Duration.ofMinutes(10);

    /** How a command ended. */
    record Result(int status, String out, String err) {}

    private Launcher() {}

    static ProcessBuilder command(Object... arguments) {
        return commandAt(HOME, arguments);
    }

    static ProcessBuilder commandAt(Path home, Object... arguments) {
        Path launcher = home.resolve("tipfleet");
        return new ProcessBuilder(Stream.concat(Stream.of(launcher), Arrays.stream(arguments))
                .map(Object::toString)
                .toList());
    }

    static void addJvmOptions(ProcessBuilder command, String options) {
        command.environment().merge("JAVA_OPTS", options, (first, more) -> first + " " + more);
    }

    static Result run(Object... arguments) throws IOException, InterruptedException {
        return run(command(arguments));
    }

    static Result run(ProcessBuilder command) throws IOException, InterruptedException {
        Path out = Files.createTempFile("tipfleet", ".out");
        Path err = Files.createTempFile("tipfleet", ".err");
        Process process =
                command.redirectOutput(out.toFile()).redirectError(err.toFile()).start();
        try {
            if (!process.waitFor(PATIENCE)) {
                throw new AssertionError(command.command() + " did not end: " + Files.readString(err));
            }
            return new Result(process.exitValue(), Files.readString(out), Files.readString(err));
        } finally {
            process.destroy();
            Files.delete(out);
            Files.delete(err);
        }
    }
}
