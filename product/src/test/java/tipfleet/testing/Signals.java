package tipfleet.testing;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;

/** Signals for the processes that a test has started. */
public final class Signals {
    private Signals() {}

    /** For a process that was sent SIGSTOP. {@code kill} returns while its threads still run, and they may yet answer a request. */
    public static void awaitStopped(long pid) {
        await().pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(1))
                .atMost(Duration.ofMinutes(1))
                .until(() -> {
                    try (Stream<Path> threads = Files.list(Path.of("/proc/" + pid + "/task"))) {
                        return threads.allMatch(Signals::isStopped);
                    }
                });
    }

    private static boolean isStopped(Path thread) {
        try {
            return Files.readString(thread.resolve("status")).contains("\nState:\tT");
        } catch (IOException ended) {
            return true;
        }
    }
}
