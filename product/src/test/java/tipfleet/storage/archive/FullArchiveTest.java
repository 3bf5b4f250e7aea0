package tipfleet.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static tipfleet.storage.archive.Archives.TIMEOUT;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

/** The product's client of a bucket, against a server that has few workers and never answers a query's read. */
class FullArchiveTest {
    /** More than the reads that a process may begin with and their hedges, and far fewer than its queries. */
    private static final int WORKERS = 80;

    private final ExecutorService workers =
            Executors.newFixedThreadPool(WORKERS, Thread.ofVirtual().factory());
    private final Semaphore never = new Semaphore(0);
    private final List<String> written = new CopyOnWriteArrayList<>();
    private final HttpServer server =
            HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 4096, "/", this::serve);

    FullArchiveTest() throws IOException {
        server.setExecutor(workers);
        server.start();
    }

    @AfterEach
    void stop() {
        never.release(Short.MAX_VALUE);
        server.stop(0);
        workers.close();
    }

    @Test
    void sealingAndRecordsOfTheTipGetThroughAnArchiveThatQueriesHaveFilled(@TempDir Path folder) throws IOException {
        URI bucket = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/bucket/");
        var keys = StaticCredentialsProvider.create(AwsBasicCredentials.create("any", "any"));
        Path part = Files.write(folder.resolve("part"), new byte[1 << 20]);
        long deadlineNanos = Deadline.after(Duration.ofHours(1)).nanos();

        try (S3Store store = new S3Store("full", "", new S3Requests(bucket, "us-east-1", keys, Clock.systemUTC()))) {
            var reads = Stream.generate(() -> store.read(
                            new RangeRead("runs/old", 0, 8192, InetAddress.getLoopbackAddress(), deadlineNanos)))
                    .limit(10 * WORKERS)
                    .toList();
            await().atMost(TIMEOUT).until(() -> never.getQueueLength() >= WORKERS / 2);

            store.put("runs/new", part, Checksum.of(Files.readAllBytes(part)), TIMEOUT);
            store.putIfAbsent("records/tip", new byte[100], TIMEOUT);

            assertThat(written).containsExactly("/bucket/runs/new", "/bucket/records/tip");
            assertThat(reads).noneMatch(read -> read.isDone());
            reads.forEach(read -> read.cancel(false));
        }
    }

    private void serve(HttpExchange exchange) throws IOException {
        try (exchange) {
            exchange.getRequestBody().readAllBytes();
            if (exchange.getRequestMethod().equals("GET")) {
                never.acquireUninterruptibly();
            } else {
                written.add(exchange.getRequestURI().getPath());
                exchange.sendResponseHeaders(200, -1);
            }
        }
    }
}
