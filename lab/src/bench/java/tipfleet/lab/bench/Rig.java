package tipfleet.lab.bench;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import tipfleet.lab.fleet.LocalNode;

/** Where the one-core benchmark runs: its folder, the core that servers take turns on, and the replica. */
record Rig(Path folder, String core, Wrk wrk, LocalNode replica) {
    void startReplica() {
        replica.start(
                process -> process.command(Programs.on(core, process.command().toArray())));
    }

    /** Memory that the kernel cannot drop, unlike mapped files. */
    double anonymousMebibytes() throws IOException {
        return Programs.figure(Files.readString(Path.of("/proc/" + replica.pid() + "/status")), "RssAnon:\\s+([0-9]+)")
                / 1024;
    }

    /** The processor time that the query threads have had. */
    double querySeconds() throws IOException {
        double seconds = 0;
        try (Stream<Path> threads = Files.list(Path.of("/proc/" + replica.pid() + "/task"))) {
            for (Path thread : threads.toList()) {
                if (Files.exists(thread)
                        && Files.readString(thread.resolve("comm")).startsWith("query-")) {
                    seconds += Programs.figure(Files.readString(thread.resolve("schedstat")), "([0-9]+)") / 1e9;
                }
            }
        }
        return seconds;
    }

    static String get(URI server, String path) throws IOException {
        try (InputStream in = server.resolve(path).toURL().openStream()) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    static void awaitReady(URI server) {
        await().ignoreExceptionsInstanceOf(IOException.class)
                .atMost(Duration.ofMinutes(2))
                .until(() -> !get(server, "/health/ready").isEmpty());
    }
}
