package tipfleet.lab.chaos;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.runtime.os.DurableFiles;
import tipfleet.runtime.os.SetupException;

/** Steps a node's wall clock, as a time daemon or an operator might, through libfaketime. Monotonic clocks run on. */
public final class WallClocks {
    /**
     * For LD_PRELOAD, where the loader fills in $LIB. The {@code faketime} command is no use: it fails if a killed node had its process id, and
     * so left a semaphore of that name. The library alone does not mind one.
     */
    public static final String LIBRARY = "/usr/$LIB/faketime/libfaketimeMT.so.1";

    private final Path directory;

    WallClocks(Path directory) throws IOException, InterruptedException {
        this.directory = Files.createDirectories(directory);
        requireLibrary();
    }

    /** The loader only warns of a library that is missing, and every clock would then stay right. */
    public static void requireLibrary() throws IOException, InterruptedException {
        String year = Tools.run("env", "LD_PRELOAD=" + LIBRARY, "FAKETIME=2001-06-01 00:00:00", "date", "+%Y");
        if (!year.equals("2001")) {
            throw new SetupException("wrong clocks need libfaketime, at " + LIBRARY + ": " + year);
        }
    }

    /** What the node's process needs in its environment. The library looks at the node's file once a second. */
    Map<String, String> environment(LocalNode node) throws IOException {
        // A node that starts again during a step has the wrong clock still.
        if (Files.notExists(directory.resolve(node.id()))) {
            set(node, Duration.ZERO);
        }
        return Map.of(
                "LD_PRELOAD", LIBRARY,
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
