package tipfleet.lab.chaos;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import tipfleet.lab.fleet.Installation;
import tipfleet.runtime.os.SetupException;

/** Runs the system's own tools, which know better than we do how to mount, copy and filter. */
final class Tools {
    private Tools() {}

    /** Returns what the command printed. */
    static String run(Object... command) throws IOException, InterruptedException {
        return feed("", command);
    }

    /** Runs one of the operator's commands. */
    static String tipfleet(String subcommand, Object... arguments) throws IOException, InterruptedException {
        return run(Stream.concat(Installation.command("tool", subcommand).stream(), Arrays.stream(arguments))
                .toArray());
    }

    static String feed(String input, Object... command) throws IOException, InterruptedException {
        List<String> words = Arrays.stream(command).map(Object::toString).toList();
        Process process = start(new ProcessBuilder(words).redirectErrorStream(true));
        try (OutputStream in = process.getOutputStream()) {
            in.write(input.getBytes(StandardCharsets.UTF_8));
        }
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
        if (process.waitFor() != 0) {
            throw new IOException("`" + String.join(" ", words) + "` failed: " + output);
        }
        return output;
    }

    static Process start(ProcessBuilder builder) {
        try {
            return builder.start();
        } catch (IOException e) {
            throw new SetupException(
                    "cannot run %s; fault runs need util-linux, iproute2, nftables and bindfs: %s"
                            .formatted(builder.command().getFirst(), e.getMessage()),
                    e);
        }
    }
}
