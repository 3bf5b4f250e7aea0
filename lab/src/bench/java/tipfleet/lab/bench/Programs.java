package tipfleet.lab.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Runs the other programs that the one-core benchmark needs. */
final class Programs {
    private Programs() {}

    static List<String> on(String cores, Object... command) {
        List<String> words = new ArrayList<>(List.of("taskset", "--cpu-list", cores));
        for (Object word : command) {
            words.add(word.toString());
        }
        return words;
    }

    /** Returns its output, or throws with it. */
    static String run(List<String> command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.waitFor() != 0) {
            throw new IOException(String.join(" ", command) + " failed: " + output);
        }
        return output;
    }

    /** The number in the pattern's first group, or 0 if the line is absent. */
    static double figure(String output, String pattern) {
        Matcher matcher = Pattern.compile(pattern).matcher(output);
        return matcher.find() ? Double.parseDouble(matcher.group(1)) : 0;
    }

    /** Drops these files, and nobody else's, from the page cache. */
    static void evict(Path folder) throws IOException, InterruptedException {
        run(List.of("sync", "--file-system", folder.toString()));
        run(List.of(
                "find",
                folder.toString(),
                "-type",
                "f",
                "-exec",
                "dd",
                "if={}",
                "iflag=nocache",
                "count=0",
                "status=none",
                ";"));
    }

    /** A server that is stopped when this is closed. */
    record Running(Process process) implements AutoCloseable {
        static Running start(List<String> command, Path log) throws IOException {
            return new Running(new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(log.toFile())
                    .start());
        }

        @Override
        public void close() {
            process.destroy();
            process.onExit().join();
        }
    }
}
