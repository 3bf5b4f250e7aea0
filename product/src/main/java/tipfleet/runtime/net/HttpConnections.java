package tipfleet.runtime.net;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Deque;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Endpoint;

/** A blocking HTTP/1.1 client, for any number of threads. Each connection carries one request at a time, and is kept for the next. */
public final class HttpConnections implements AutoCloseable {
    /** A request's body. The caller sets its length in the head. */
    public sealed interface Body {
        Body NONE = new Bytes(new byte[0]);

        @SuppressWarnings("ArrayRecordComponent") // Bodies are never compared.
        record Bytes(byte[] content) implements Body {}

        /** Without TLS the kernel sends it, and it never enters this process. */
        record File(Path path, long length) implements Body {}
    }

    /** Takes a successful answer's body piece by piece, on the event loop. */
    public interface Sink {
        void write(ByteBuffer piece) throws IOException;
    }

    /** The body is empty if it went to a {@link Sink}. */
    @SuppressWarnings("ArrayRecordComponent") // Answers are never compared.
    public record Answer(int status, HttpHeaders headers, byte[] body) {}

    private static final int USUAL_MAX_ANSWER_BYTES = 1 << 28;

    final int maxAnswerBytes;
    final EventLoop loop;
    final @Nullable InetAddress source;
    final @Nullable BiConsumer<Channel, Endpoint> tls;
    private final Map<Endpoint, Deque<HttpConnection>> idle = new ConcurrentHashMap<>();
    private final Set<HttpConnection> all = ConcurrentHashMap.newKeySet();
    private volatile boolean closed;

    /** Binds each connection to {@code source} and lets {@code tls} secure it, where they are given. */
    public HttpConnections(EventLoop loop, @Nullable InetAddress source, @Nullable BiConsumer<Channel, Endpoint> tls) {
        this(loop, source, tls, USUAL_MAX_ANSWER_BYTES);
    }

    public HttpConnections(
            EventLoop loop,
            @Nullable InetAddress source,
            @Nullable BiConsumer<Channel, Endpoint> tls,
            int maxAnswerBytes) {
        this.maxAnswerBytes = maxAnswerBytes;
        this.loop = loop;
        this.source = source;
        this.tls = tls;
    }

    /** Trusts what the JDK trusts, and checks the host's name. */
    public static BiConsumer<Channel, Endpoint> publicTls() {
        try {
            SslContext context = SslContextBuilder.forClient()
                    .sslProvider(SslProvider.OPENSSL)
                    .endpointIdentificationAlgorithm("HTTPS")
                    .build();
            return (channel, to) ->
                    channel.pipeline().addLast(context.newHandler(channel.alloc(), to.host(), to.port()));
        } catch (SSLException e) {
            throw new IllegalStateException("cannot set up TLS", e);
        }
    }

    /** The start of a request for that URL, with its Host header. */
    public static HttpRequest head(HttpMethod method, URI url) {
        String path = url.getRawPath().isEmpty() ? "/" : url.getRawPath();
        HttpRequest head = new DefaultHttpRequest(
                HttpVersion.HTTP_1_1, method, url.getRawQuery() == null ? path : path + "?" + url.getRawQuery());
        head.headers().set(HttpHeaderNames.HOST, url.getRawAuthority().replaceFirst("^.*@", ""));
        return head;
    }

    /** For a request that must not arrive twice. */
    public Answer exchangeOnce(Endpoint server, HttpRequest head, byte[] body, Duration timeout)
            throws IOException, InterruptedException {
        return exchange(server, head, new Body.Bytes(body), null, timeout, false);
    }

    /** A kept connection may have been closed unnoticed, so a request that gets no answer on one is sent again on a new one. */
    public Answer exchange(Endpoint server, HttpRequest head, Body body, @Nullable Sink sink, Duration timeout)
            throws IOException, InterruptedException {
        return exchange(server, head, body, sink, timeout, true);
    }

    private Answer exchange(
            Endpoint server, HttpRequest head, Body body, @Nullable Sink sink, Duration timeout, boolean mayRepeat)
            throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        Deque<HttpConnection> waiting = idle.get(server);
        HttpConnection kept = waiting == null ? null : waiting.pollFirst();
        try {
            if (kept != null) {
                try {
                    return kept.exchange(head, body, sink, deadlineNanos);
                } catch (ExecutionException e) {
                    if (!mayRepeat || kept.hasAnswerBegun()) {
                        throw e;
                    }
                }
            }
            return connect(server).exchange(head, body, sink, deadlineNanos);
        } catch (ExecutionException e) {
            throw new IOException("cannot reach " + server + ": " + e.getCause(), e);
        } catch (TimeoutException e) {
            throw new IOException(server + " gave no answer in " + timeout.toMillis() + " ms", e);
        }
    }

    @Override
    public void close() {
        closed = true;
        all.forEach(HttpConnection::discard);
    }

    void keep(Endpoint server, HttpConnection connection) {
        idle.computeIfAbsent(server, _ -> new ConcurrentLinkedDeque<>()).addFirst(connection);
    }

    void forget(Endpoint server, HttpConnection connection) {
        all.remove(connection);
        idle.computeIfPresent(server, (_, waiting) -> {
            waiting.remove(connection);
            return waiting;
        });
    }

    private HttpConnection connect(Endpoint server) {
        HttpConnection connection = new HttpConnection(this, server);
        all.add(connection);
        // A name look-up cannot be given a timeout, so it runs on a thread that the caller can leave behind.
        Thread.startVirtualThread(connection::open);
        if (closed) {
            connection.discard();
        }
        return connection;
    }
}
