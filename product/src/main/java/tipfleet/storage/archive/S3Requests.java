package tipfleet.storage.archive;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Clock;
import java.time.Duration;
import java.util.Date;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.net.Hosts;
import tipfleet.runtime.net.HttpConnections;
import tipfleet.runtime.net.HttpConnections.Answer;
import tipfleet.runtime.net.HttpConnections.Body;
import tipfleet.runtime.net.HttpConnections.Sink;
import tipfleet.runtime.net.Transport;

/**
 * Signs requests to one bucket, sends them, and repeats those that the server asks to have
 * repeated. The SDK's own client costs several times the processor; journal/archive.md has the figures.
 */
final class S3Requests implements AutoCloseable {
    private static final int ATTEMPTS = 3;

    /** Sealing a segment takes up to 1,000 requests. With a third throttled, 1 in 60,000 then fails. */
    private static final int ATTEMPTS_WHILE_THROTTLED = 10;

    /** Amazon's answer to a conditional write that has raced with another request. */
    private static final int CONFLICT = 409;

    private static final int FIRST_PAUSE_MILLIS = 40;
    private static final int LONGEST_PAUSE_MILLIS = 640;
    private static final Duration HARMLESS_SKEW = Duration.ofMinutes(4);

    /** Transfers read and write files on this loop, so a slow disk must not hold up the small calls on the other. */
    private static final class Transfers {
        static final EventLoop LOOP = Transport.eventLoops("archive", 1).next();
    }

    record Request(
            HttpMethod method,
            String key,
            Map<String, String> query,
            Map<String, String> headers,
            Body body,
            @Nullable Sink sink) {
        static Request of(HttpMethod method, String key, Map<String, String> headers) {
            return new Request(method, key, Map.of(), headers, Body.NONE, null);
        }
    }

    private final S3Signer signer;
    private final Endpoint server;
    private final AwsCredentialsProvider credentials;
    private final HttpConnections calls;
    private final HttpConnections transfers;

    /** The server's time as far as it is known. It refuses a signature that is dated minutes away. */
    private volatile Clock clock;

    /** The bucket's URL ends in a slash. */
    S3Requests(URI bucket, String region, AwsCredentialsProvider credentials, Clock clock) {
        this.clock = clock;
        signer = new S3Signer(bucket, region);
        this.server = Hosts.endpoint(bucket);
        this.credentials = credentials;
        BiConsumer<Channel, Endpoint> tls = Hosts.isSecure(bucket) ? HttpConnections.publicTls() : null;
        calls = new HttpConnections(Transport.apiLoop(), null, tls);
        transfers = new HttpConnections(Transfers.LOOP, null, tls);
    }

    Answer send(Request request, Duration timeout) throws IOException, InterruptedException {
        Deadline deadline = Deadline.after(timeout);
        boolean transfer = request.sink() != null || request.body() instanceof Body.File;
        for (int attempt = 1; ; attempt++) {
            Answer answer = (transfer ? transfers : calls)
                    .exchange(server, signed(request), request.body(), request.sink(), deadline.left());
            Duration pause = Duration.ofMillis(
                    ThreadLocalRandom.current().nextInt(Math.min(LONGEST_PAUSE_MILLIS, FIRST_PAUSE_MILLIS << attempt)));
            boolean passing = answer.status() == 500
                    || answer.status() == 503
                    || answer.status() == CONFLICT
                    || isThrottled(answer)
                    || (answer.status() == 403 && correctsClock(answer));
            if (!passing
                    || attempt >= (isThrottled(answer) ? ATTEMPTS_WHILE_THROTTLED : ATTEMPTS)
                    || pause.compareTo(deadline.left()) >= 0) {
                return answer;
            }
            Thread.sleep(pause);
        }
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
    }

    private HttpRequest signed(Request request) {
        return signer.sign(
                request.method(),
                request.key(),
                request.query(),
                request.headers(),
                credentials.resolveCredentials(),
                clock.instant());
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
