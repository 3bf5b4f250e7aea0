package tipfleet.lab.aged;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tipfleet.storage.archive.ArchiveLocation;
import tipfleet.storage.archive.ArchiveRefusedException;
import tipfleet.storage.archive.StoredObject;

/**
 * Serves a computed archive as the bucket {@link #BUCKET}, with as much of S3 as the product uses. It checks no signature, so whoever
 * reaches its port may read and write. {@code /requests} gives the archive's counts.
 */
final class S3Server implements AutoCloseable {
    static final String BUCKET = "aged";

    private static final String ROOT = "/" + BUCKET + "/";
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final Pattern RANGE = Pattern.compile("bytes=([0-9]+)-([0-9]+)");
    private static final int BACKLOG = 4096;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final ComputedArchive archive;
    private volatile Duration delay = Duration.ZERO;
    private final HttpServer server;
    private final LongAdder cpuNanos = new LongAdder();
    private final LongAdder sentBytes = new LongAdder();

    S3Server(ComputedArchive archive, InetSocketAddress address) throws IOException {
        this.archive = archive;

        System.setProperty("sun.net.httpserver.nodelay", "true");
        System.setProperty("sun.net.httpserver.maxIdleConnections", Integer.toString(Integer.MAX_VALUE));
        server = HttpServer.create(address, BACKLOG);
        // Making a part takes up to a second of a core, for which a virtual thread would keep its carrier from the
        // short reads.
        server.setExecutor(
                Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory()));
        server.createContext(ROOT, this::serve);
        server.createContext(
                "/requests",
                call -> send(call, new Answer(200, archive.requests().toString())));
        server.start();
    }

    /** No answer begins sooner than that after its request. */
    void setDelay(Duration least) {
        delay = least;
    }

    /** How a node reaches it, with a file of made-up keys in that folder. */
    ArchiveLocation location(Path folder) throws IOException {
        Path keys = Files.writeString(
                folder.resolve("keys"), "[default]\naws_access_key_id = any\naws_secret_access_key = any\n");
        return ArchiveLocation.s3("s3://" + BUCKET, url(), "us-east-1", keys);
    }

    long cpuNanos() {
        return cpuNanos.sum();
    }

    long sentBytes() {
        return sentBytes.sum();
    }

    URI url() {
        return URI.create("http://" + server.getAddress().getHostString() + ":"
                + server.getAddress().getPort());
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private record Answer(int status, ByteBuffer body) {
        static final Answer DONE = new Answer(200, "");
        static final Answer ABSENT = error(404, "NoSuchKey", "");

        Answer(int status, String text) {
            this(status, ByteBuffer.wrap(text.getBytes(UTF_8)));
        }

        static Answer error(int status, String code, String message) {
            return new Answer(
                    status,
                    "<Error><Code>%s</Code><Message>%s</Message></Error>"
                            .formatted(code, message.replaceAll("[<>&]", " ")));
        }
    }

    private void serve(HttpExchange call) throws IOException {
        long dueNanos = System.nanoTime() + delay.toNanos();
        long startCpuNanos = THREADS.getCurrentThreadCpuTime();
        Answer answer;
        try {
            answer = answer(call, call.getRequestURI().getPath().substring(ROOT.length()));
        } catch (ArchiveRefusedException e) {
            answer = Answer.error(403, "InvalidObjectState", e.getMessage());
        } catch (IllegalArgumentException e) {
            answer = Answer.error(400, "InvalidRequest", e.toString());
        } catch (IOException | RuntimeException e) {
            answer = Answer.error(500, "InternalError", e.toString());
        }
        while (dueNanos - System.nanoTime() > 0) {
            LockSupport.parkNanos(dueNanos - System.nanoTime());
        }
        send(call, answer);
        sentBytes.add(answer.body().remaining());
        cpuNanos.add(THREADS.getCurrentThreadCpuTime() - startCpuNanos);
    }

    private Answer answer(HttpExchange call, String key) throws IOException {
        return switch (call.getRequestMethod()) {
            case "GET" ->
                key.isEmpty() ? list(new QueryStringDecoder(call.getRequestURI()).parameters()) : get(call, key);
            case "HEAD" -> stat(call, key);
            case "PUT" -> put(call, key);
            case "DELETE" -> {
                archive.delete(key, TIMEOUT);
                yield Answer.DONE;
            }
            default -> Answer.error(405, "MethodNotAllowed", "");
        };
    }

    private Answer get(HttpExchange call, String key) throws IOException {
        Matcher range = RANGE.matcher(String.valueOf(call.getRequestHeaders().getFirst("Range")));
        if (!range.matches()) {
            return archive.get(key, TIMEOUT)
                    .map(bytes -> new Answer(200, ByteBuffer.wrap(bytes)))
                    .orElse(Answer.ABSENT);
        }
        long first = Long.parseLong(range.group(1));
        byte[] bytes = archive.get(key, first, Math.toIntExact(Long.parseLong(range.group(2)) + 1 - first), TIMEOUT)
                .orElse(null);
        if (bytes == null || bytes.length == 0) {
            return bytes == null ? Answer.ABSENT : Answer.error(416, "InvalidRange", "");
        }
        call.getResponseHeaders().set("Content-Range", "bytes " + first + "-" + (first + bytes.length - 1) + "/*");
        return new Answer(206, ByteBuffer.wrap(bytes));
    }

    private Answer stat(HttpExchange call, String key) throws IOException {
        Optional<StoredObject> found = archive.stat(key, TIMEOUT);
        found.ifPresent(object -> {
            call.getResponseHeaders().set("Content-Length", Long.toString(object.sizeBytes()));
            call.getResponseHeaders().set("Last-Modified", DateFormatter.format(Date.from(object.modified())));
        });
        return found.isPresent() ? Answer.DONE : new Answer(404, "");
    }

    private Answer put(HttpExchange call, String key) throws IOException {
        byte[] content = call.getRequestBody().readAllBytes();
        if (call.getRequestHeaders().containsKey("If-None-Match")) {
            archive.putIfAbsent(key, content, TIMEOUT);
        } else {
            archive.put(key, content, TIMEOUT);
        }
        return Answer.DONE;
    }

    /** The product asks for a page at most, and goes on after its last key. So no listing is ever cut short. */
    private Answer list(Map<String, List<String>> query) throws IOException {
        UnaryOperator<String> value =
                name -> query.getOrDefault(name, List.of("")).getFirst();
        return new Answer(
                200,
                archive
                        .list(
                                value.apply("prefix"),
                                query.containsKey("start-after") ? value.apply("start-after") : null,
                                Integer.parseInt(value.apply("max-keys")),
                                TIMEOUT)
                        .stream()
                        .map(object ->
                                "<Contents><Key>%s</Key><Size>%d</Size><LastModified>%s</LastModified></Contents>"
                                        .formatted(object.key(), object.sizeBytes(), object.modified()))
                        .collect(Collectors.joining(
                                "", "<ListBucketResult><IsTruncated>false</IsTruncated>", "</ListBucketResult>")));
    }

    private static void send(HttpExchange call, Answer answer) throws IOException {
        try (call) {
            call.sendResponseHeaders(
                    answer.status(),
                    answer.body().hasRemaining() ? answer.body().remaining() : -1);
            Channels.newChannel(call.getResponseBody()).write(answer.body().duplicate());
        }
    }
}
