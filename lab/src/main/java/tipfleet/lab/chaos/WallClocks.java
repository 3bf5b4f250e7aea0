package tipfleet.lab.chaos;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.runtime.os.DurableFiles;

/** Steps a node's wall clock, as a time daemon or an operator might, through libfaketime. Monotonic clocks run on. */
final class WallClocks {
    private final Path directory;
    private final String library;

    WallClocks(Path directory) throws IOException, InterruptedException {
        this.directory = Files.createDirectories(directory);
        library = Tools.run("faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD");
    }

    /** What the node's process needs in its environment. The library looks at the node's file once a second. */
    Map<String, String> environment(LocalNode node) throws IOException {
        // A node that starts again during a step has the wrong clock still.
        if (Files.notExists(directory.resolve(node.id()))) {
            set(node, Duration.ZERO);
        }
        return Map.of(
                "LD_PRELOAD", library,
                "FAKETIME_TIMESTAMP_FILE", directory.resolve(node.id()).toString(),
                "FAKETIME_CACHE_DURATION", "1",
                "FAKETIME_DONT_FAKE_MONOTONIC", "1",
                // A real step leaves the times of existing files alone.
                "NO_FAKE_STAT", "1",
                // Its workaround for some versions of glibc makes every timed wait of a JVM return at once.
                "FAKETIME_FORCE_MONOTONIC_FIX", "0");
    }

    void set(LocalNode node, Duration offset) throws IOException {
        byte[] text = "%+d\n".formatted(offset.toSeconds()).getBytes(StandardCharsets.US_ASCII);
        DurableFiles.write(directory.resolve(node.id()), text);
    }
}
