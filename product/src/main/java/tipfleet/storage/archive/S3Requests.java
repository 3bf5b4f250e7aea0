package tipfleet.storage.archive;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpTimeoutException;
import java.nio.charset.StandardCharsets;
import java.time.Clock;
import java.time.Duration;
import java.util.Date;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.net.AnswerTooLargeException;
import tipfleet.runtime.net.Hosts;
import tipfleet.runtime.net.HttpConnections;
import tipfleet.runtime.net.HttpConnections.Answer;
import tipfleet.runtime.net.HttpConnections.Body;
import tipfleet.runtime.net.HttpConnections.Sink;
import tipfleet.runtime.net.Transport;

/**
 * Signs requests to one bucket, sends them, and says which failures may pass. The SDK's own client costs several times the processor;
 * journal/archive.md has the figures.
 */
final class S3Requests implements AutoCloseable {
    /** Amazon's answer to a conditional write that has raced with another request. */
    private static final int CONFLICT = 409;

    private static final Duration HARMLESS_SKEW = Duration.ofMinutes(4);

    private static final int SILENCES_PER_TIMEOUT = 6;

    /** A sound store can take nearly this long to answer. */
    private static final Duration SHORTEST_SILENCE = Duration.ofSeconds(3);

    /** Transfers read and write files on this loop, so a slow disk must not hold up the small calls on the other. */
    private static final class Transfers {
        static final EventLoop LOOP = Transport.eventLoops("archive", 1).next();
    }

    /** Where the body of an answer goes. */
    interface Download extends Sink {
        /** Drops what an answer that broke off has left. */
        void restart() throws IOException;
    }

    record Request(
            HttpMethod method,
            String key,
            Map<String, String> query,
            Map<String, String> headers,
            Body body,
            @Nullable Download sink) {
        static Request of(HttpMethod method, String key, Map<String, String> headers) {
            return new Request(method, key, Map.of(), headers, Body.NONE, null);
        }
    }

    private final S3Signer signer;
    private final Endpoint server;
    private final FreshKeys keys;
    private final HttpConnections calls;
    private final HttpConnections transfers;
    private final Map<EventLoop, HttpConnections> reads = new ConcurrentHashMap<>();
    private final Function<EventLoop, HttpConnections> newPool;
    private volatile boolean closed;

    /** The server's time as far as it is known. It refuses a signature that is dated minutes away. */
    private volatile Clock clock;

    /** The bucket's URL ends in a slash. */
    S3Requests(URI bucket, String region, AwsCredentialsProvider credentials, Clock clock) {
        this.clock = clock;
        signer = new S3Signer(bucket, region);
        this.server = Hosts.endpoint(bucket);
        keys = new FreshKeys(credentials, System::nanoTime);
        BiConsumer<Channel, Endpoint> tls = Hosts.isSecure(bucket) ? HttpConnections.publicTls() : null;
        newPool = loop -> HttpConnections.spreading(loop, tls);
        calls = newPool.apply(Transport.apiLoop());
        transfers = newPool.apply(Transfers.LOOP);
    }

    /** Repeats the request after each setback that may pass, and tells {@code setbacks} of it. */
    Answer send(Request request, Duration timeout, Consumer<Setback> setbacks)
            throws IOException, InterruptedException {
        Deadline deadline = Deadline.after(timeout);
        boolean transfer = request.sink() != null || request.body() instanceof Body.File;
        for (int attempt = 1; ; attempt++) {
            HttpRequest head = signed(request, awaitKeys(deadline));
            try {
                Answer answer = (transfer ? transfers : calls)
                        .exchange(
                                server,
                                head,
                                request.body(),
                                request.sink(),
                                deadline.left(),
                                longestSilence(request, timeout, attempt));
                if (!pause(setback(answer), attempt, deadline, setbacks)) {
                    return answer;
                }
            } catch (IOException e) {
                if (!pause(setback(e), attempt, deadline, setbacks)) {
                    throw e;
                }
                if (request.sink() != null) {
                    request.sink().restart();
                }
            }
        }
    }

    /** Makes one attempt at a request with no body, on one of the archive's loops. */
    CompletableFuture<Answer> start(Request request, Deadline deadline) {
        HttpConnections pool = reads.computeIfAbsent(Transport.archiveLoop(), newPool);
        if (closed) {
            pool.close();
        }
        return keys.get().thenCompose(present -> pool.start(server, signed(request, present), deadline.left()));
    }

    /** For an answer that is no success. It also learns the server's time from one that blames this host's clock. */
    Setback setback(Answer answer) {
        return switch (answer.status()) {
            case 429, 503 -> isThrottled(answer) ? Setback.THROTTLED : Setback.PASSING;
            case 500, 502, 504, CONFLICT -> Setback.PASSING;
            case 403 -> correctsClock(answer) ? Setback.PASSING : Setback.FINAL;
            default -> Setback.FINAL;
        };
    }

    /** For a request that got no whole answer. */
    static Setback setback(Throwable failure) {
        return failure instanceof HttpTimeoutException || failure instanceof AnswerTooLargeException
                ? Setback.FINAL
                : Setback.PASSING;
    }

    static boolean isThrottled(Answer answer) {
        return answer.status() == 429 || (answer.status() == 503 && !reportsDamage(answer));
    }

    /** MinIO gives SlowDownRead for an object that fails its own checks. An answer to HEAD has no body to say so in. */
    static boolean reportsDamage(Answer answer) {
        return "SlowDownRead".equals(answer.headers().get("X-Minio-Error-Code"))
                || new String(answer.body(), StandardCharsets.UTF_8).contains("<Code>SlowDownRead</Code>");
    }

    @Override
    public void close() {
        calls.close();
        transfers.close();
        closed = true;
        reads.values().forEach(HttpConnections::close);
    }

    /**
     * A request that hangs is sent again, so that it does not hold its caller for a whole minute. The last attempt has all the time that is
     * left, so a slow store still gets through. An attempt that was given up may land late, which is harmless only for a read, or for a
     * file, whose key names its content.
     */
    private static Duration longestSilence(Request request, Duration timeout, int attempt) {
        boolean mayLandLate = request.method().equals(HttpMethod.GET)
                || request.method().equals(HttpMethod.HEAD)
                || request.body() instanceof Body.File;
        Duration silence = timeout.dividedBy(SILENCES_PER_TIMEOUT);
        return mayLandLate && Setback.PASSING.allowsAnother(attempt) && silence.compareTo(SHORTEST_SILENCE) >= 0
                ? silence
                : Duration.ZERO;
    }

    /** Waits for the next attempt, or returns false if there is to be none. */
    private static boolean pause(Setback setback, int attemptsMade, Deadline deadline, Consumer<Setback> setbacks)
            throws InterruptedException {
        if (!setback.allowsAnother(attemptsMade)) {
            return false;
        }
        setbacks.accept(setback);
        Duration pause = Duration.ofNanos(setback.pauseNanos(attemptsMade, ThreadLocalRandom.current()));
        if (pause.compareTo(deadline.left()) >= 0) {
            return false;
        }
        Thread.sleep(pause);
        return true;
    }

    private AwsCredentials awaitKeys(Deadline deadline) throws IOException, InterruptedException {
        try {
            return keys.get().get(deadline.left().toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException e) {
            throw (IOException) Objects.requireNonNull(e.getCause());
        } catch (TimeoutException e) {
            throw new IOException("its keys did not come in time", e);
        }
    }

    private HttpRequest signed(Request request, AwsCredentials with) {
        return signer.sign(request.method(), request.key(), request.query(), request.headers(), with, clock.instant());
    }

    private boolean correctsClock(Answer answer) {
        Date date = DateFormatter.parseHttpDate(answer.headers().get(HttpHeaderNames.DATE, ""));
        Clock present = clock;
        Duration skew = date == null ? Duration.ZERO : Duration.between(present.instant(), date.toInstant());
        if (skew.abs().compareTo(HARMLESS_SKEW) < 0) {
            return false;
        }
        clock = Clock.offset(present, skew);
        return true;
    }
}
