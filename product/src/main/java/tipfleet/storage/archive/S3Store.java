package tipfleet.storage.archive;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.HEAD;
import static io.netty.handler.codec.http.HttpMethod.PUT;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.net.HttpConnections.Answer;
import tipfleet.runtime.net.HttpConnections.Body;
import tipfleet.storage.archive.S3Requests.Request;

/** An object store under a prefix of an S3 bucket. Whole objects travel with a CRC32C, which the receiving end checks. */
final class S3Store implements ObjectStore {
    private static final String CHECKSUM = "x-amz-checksum-crc32c";
    private static final Map<String, String> WITH_CHECKSUM = Map.of("x-amz-checksum-mode", "ENABLED");
    private static final int OK = 200;
    private static final int NOT_FOUND = 404;
    private static final int PRECONDITION_FAILED = 412;
    private static final int RANGE_NOT_SATISFIABLE = 416;
    private static final int BAD_REQUEST = 400;
    private static final int NOT_IMPLEMENTED = 501;

    private interface Call<T> {
        T run() throws IOException, InterruptedException;
    }

    private final String name;
    private final String root;
    private final S3Requests requests;
    private final BucketReads reads;

    /** The root is empty, or a prefix that ends in a slash. */
    S3Store(String name, String root, S3Requests requests) {
        this.name = name;
        this.root = root;
        this.requests = requests;
        reads = new BucketReads(name, System::nanoTime, this::attempt);
    }

    @Override
    public void put(String key, byte[] content, Duration timeout) throws ArchiveAwayException {
        Request request = upload(key, new Body.Bytes(content), Checksum.of(content), Map.of());
        call("write " + key, () -> successful(send(request, timeout)));
    }

    @Override
    public void put(String key, Path file, Checksum checksum, Duration timeout) throws ArchiveAwayException {
        Request request = upload(key, new Body.File(file, checksum.sizeBytes()), checksum, Map.of());
        call("write " + key, () -> successful(send(request, timeout)));
    }

    @Override
    public void putIfAbsent(String key, byte[] content, Duration timeout) throws ArchiveAwayException {
        Request request = upload(key, new Body.Bytes(content), Checksum.of(content), Map.of("If-None-Match", "*"));
        call("write " + key, () -> {
            Answer answer = send(request, timeout);
            if (answer.status() == NOT_IMPLEMENTED || answer.status() == BAD_REQUEST) {
                // The server has no conditional writes.
                if (stat(key, timeout).isEmpty()) {
                    put(key, content, timeout);
                }
                return answer;
            }
            return answer.status() == PRECONDITION_FAILED ? answer : successful(answer);
        });
    }

    @Override
    public Optional<byte[]> get(String key, Duration timeout) throws ArchiveAwayException {
        Request request = Request.of(GET, path(key), WITH_CHECKSUM);
        return call("read " + key, () -> {
            Answer answer = send(request, timeout);
            if (isAbsent(answer)) {
                return Optional.empty();
            }
            requireIntact(answer, Checksum.of(answer.body()));
            return Optional.of(answer.body());
        });
    }

    @Override
    public Optional<byte[]> get(String key, long offset, int length, Duration timeout) throws ArchiveAwayException {
        Request request = ranged(path(key), offset, length);
        return call("read " + key, () -> range(send(request, timeout), offset, length));
    }

    @Override
    public CompletableFuture<Optional<byte[]>> read(RangeRead read) {
        return reads.read(read);
    }

    @Override
    public boolean download(String key, Path target, Duration timeout) throws IOException {
        boolean complete = false;
        // Closed by this thread, so a transfer that outlives its timeout cannot write to it.
        try (FileChannel file = FileChannel.open(target, CREATE, WRITE, TRUNCATE_EXISTING)) {
            FileSink sink = new FileSink(file);
            Request request = new Request(GET, path(key), Map.of(), WITH_CHECKSUM, Body.NONE, sink);
            try {
                complete = call("download " + key, () -> {
                    Answer answer = send(request, timeout);
                    if (isAbsent(answer)) {
                        return false;
                    }
                    requireIntact(answer, new Checksum(file.size(), (int) sink.crc.getValue()));
                    return true;
                });
            } catch (ArchiveAwayException e) {
                throw sink.failure == null ? e : new IOException("cannot write " + target + ": " + sink.failure, e);
            }
            return complete;
        } finally {
            if (!complete) {
                Files.deleteIfExists(target);
            }
        }
    }

    @Override
    public Optional<StoredObject> stat(String key, Duration timeout) throws ArchiveAwayException {
        Request request = Request.of(HEAD, path(key), Map.of());
        return call("look up " + key, () -> {
            Answer answer = send(request, timeout);
            if (answer.status() == NOT_FOUND) {
                return Optional.empty();
            }
            Date modified =
                    DateFormatter.parseHttpDate(successful(answer).headers().get(HttpHeaderNames.LAST_MODIFIED, ""));
            if (modified == null || length(answer) < 0) {
                throw new IOException("the answer has no length or no date");
            }
            return Optional.of(new StoredObject(key, length(answer), modified.toInstant()));
        });
    }

    @Override
    public List<StoredObject> list(String prefix, @Nullable String afterKey, int limit, Duration timeout)
            throws ArchiveAwayException {
        Deadline deadline = Deadline.after(timeout);
        Map<String, String> query = new HashMap<>(Map.of("list-type", "2", "prefix", root + prefix));
        if (afterKey != null) {
            query.put("start-after", root + afterKey);
        }
        return call("list " + prefix, () -> {
            List<StoredObject> page = new ArrayList<>();
            // A server may return fewer keys than were asked for, though it has more.
            for (boolean more = true; more && page.size() < limit; ) {
                query.put("max-keys", Integer.toString(limit - page.size()));
                Request request = new Request(GET, "", query, Map.of(), Body.NONE, null);
                S3Xml listing =
                        S3Xml.parse(successful(send(request, deadline.left())).body());
                if (!listing.field("IsTruncated").matches("true|false")) {
                    throw new IOException("the answer is not a listing");
                }
                listing.contents().stream()
                        .filter(found -> found.key().startsWith(root + prefix))
                        .map(found -> new StoredObject(
                                found.key().substring(root.length()), found.sizeBytes(), found.modified()))
                        .filter(found -> ArchiveKeys.isKey(found.key()))
                        .forEach(page::add);
                more = listing.field("IsTruncated").equals("true");
                query.put("continuation-token", listing.field("NextContinuationToken"));
            }
            return page;
        });
    }

    @Override
    public void delete(String key, Duration timeout) throws ArchiveAwayException {
        Request request = Request.of(DELETE, path(key), Map.of());
        call("delete " + key, () -> isAbsent(send(request, timeout)));
    }

    @Override
    public void close() {
        requests.close();
    }

    @Override
    public String toString() {
        return name;
    }

    private Answer send(Request request, Duration timeout) throws IOException, InterruptedException {
        return requests.send(request, timeout, reads::choreSetBack);
    }

    private CompletableFuture<ReadOutcome> attempt(RangeRead read) {
        return requests.start(ranged(root + read.key(), read.offset(), read.length()), read.deadline())
                .handle((answer, failure) -> {
                    if (failure != null) {
                        Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
                        return failed(read, cause, S3Requests.setback(cause));
                    }
                    try {
                        return new ReadOutcome.Answered(range(answer, read.offset(), read.length()));
                    } catch (IOException e) {
                        return failed(read, e, requests.setback(answer));
                    }
                });
    }

    private ReadOutcome failed(RangeRead read, Throwable cause, Setback setback) {
        return new ReadOutcome.Failed(
                ArchiveAwayException.of("read " + read.key(), name, String.valueOf(cause.getMessage()), cause),
                setback);
    }

    /** HTTP has no empty range, so that is asked for as one byte. */
    private static Request ranged(String path, long offset, int length) {
        return Request.of(GET, path, Map.of("range", "bytes=" + offset + "-" + (offset + Math.max(1, length) - 1)));
    }

    private static Optional<byte[]> range(Answer answer, long offset, int length) throws IOException {
        if (answer.status() != RANGE_NOT_SATISFIABLE && isAbsent(answer)) {
            return Optional.empty();
        }
        if (answer.status() == RANGE_NOT_SATISFIABLE || length == 0) {
            return Optional.of(new byte[0]);
        }
        String range = "bytes " + offset + "-" + (offset + answer.body().length - 1) + "/";
        if (answer.status() == OK && offset == 0 && answer.body().length <= length) {
            // HTTP lets a server give the whole object, which is all that was asked for.
            requireIntact(answer, Checksum.of(answer.body()));
        } else if (!answer.headers().get(HttpHeaderNames.CONTENT_RANGE, "").startsWith(range)) {
            throw new IOException("the server ignores ranges, or its answer was cut short");
        }
        return Optional.of(answer.body());
    }

    private <T> T call(String action, Call<T> call) throws ArchiveAwayException {
        try {
            return call.run();
        } catch (IOException e) {
            throw ArchiveAwayException.of(action, name, String.valueOf(e.getMessage()), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw ArchiveAwayException.of(action, name, "the caller was interrupted", e);
        }
    }

    private Request upload(String key, Body body, Checksum checksum, Map<String, String> conditions) {
        Map<String, String> headers = new HashMap<>(conditions);
        headers.put("Content-Length", Long.toString(checksum.sizeBytes()));
        headers.put(CHECKSUM, base64(checksum));
        return new Request(PUT, path(key), Map.of(), headers, body, null);
    }

    private String path(String key) {
        return root + ArchiveKeys.checked(key);
    }

    /** False for a success. A missing bucket, or the 404 of some other server, is a failure like any other. */
    private static boolean isAbsent(Answer answer) throws IOException {
        if (answer.status() == NOT_FOUND
                && S3Xml.parse(answer.body()).field("Code").equals("NoSuchKey")) {
            return true;
        }
        successful(answer);
        return false;
    }

    private static Answer successful(Answer answer) throws IOException {
        if (answer.status() / 100 == 2) {
            return answer;
        }
        String reason = "";
        if (answer.body().length > 0
                && answer.headers().get(HttpHeaderNames.CONTENT_TYPE, "xml").contains("xml")) {
            S3Xml error = S3Xml.parse(answer.body());
            reason = (", " + error.field("Code") + ": " + error.field("Message")).replaceAll("\\p{Cntrl}", " ");
        }
        String message = "HTTP " + answer.status() + reason;
        if (S3Requests.reportsDamage(answer)) {
            throw new ReportedDamageException(message, null);
        }
        throw S3Requests.isThrottled(answer)
                ? new ArchiveBusyException(message)
                : new ArchiveRefusedException(message, null);
    }

    /** An object that another tool copied here may have no checksum, or one of its parts' checksums. */
    private static void requireIntact(Answer answer, Checksum received) throws IOException {
        String sent = answer.headers().get(CHECKSUM);
        if (length(answer) >= 0 && length(answer) != received.sizeBytes()) {
            throw new IOException(
                    "the answer was cut after " + received.sizeBytes() + " of " + length(answer) + " bytes");
        }
        if (sent != null && !sent.contains("-") && !sent.equals(base64(received))) {
            throw new ReportedDamageException("the answer does not match its checksum", null);
        }
    }

    private static long length(Answer answer) {
        return Long.parseLong(answer.headers().get(HttpHeaderNames.CONTENT_LENGTH, "-1"));
    }

    private static String base64(Checksum checksum) {
        return Base64.getEncoder()
                .encodeToString(ByteBuffer.allocate(Integer.BYTES)
                        .putInt(checksum.crc32c())
                        .array());
    }

    private static final class FileSink implements S3Requests.Download {
        private final FileChannel file;
        private final CRC32C crc = new CRC32C();
        private volatile @Nullable IOException failure;

        FileSink(FileChannel file) {
            this.file = file;
        }

        @Override
        public void restart() throws IOException {
            if (failure != null) {
                throw failure;
            }
            file.truncate(0);
            crc.reset();
        }

        @Override
        public void write(ByteBuffer piece) throws IOException {
            crc.update(piece.duplicate());
            try {
                while (piece.hasRemaining()) {
                    file.write(piece);
                }
            } catch (IOException e) {
                failure = e;
                throw e;
            }
        }
    }
}
