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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.os.Parallel;

/**
 * An HTTP/1.1 client on one event loop, for any number of threads. Each connection carries one request at a time, and is kept for the next.
 * A request that runs out of time fails with an {@link java.net.http.HttpTimeoutException}.
 */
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

    /** Where new connections go if a name has several addresses. Either way they try the others when one fails. */
    public enum Spread {
        /** To the last one that worked, since the servers behind the others may be in another state. */
        ONE_ADDRESS,
        ALL_ADDRESSES
    }

    /** @param review how long a connection is used, on average, before its name is looked up again */
    record Names(Parallel.Call<String, List<InetAddress>> resolver, Duration review) {
        static final Names SYSTEM = new Names(host -> List.of(InetAddress.getAllByName(host)), Duration.ofMinutes(1));
    }

    private static final int USUAL_MAX_ANSWER_BYTES = 1 << 28;

    final int maxAnswerBytes;
    final EventLoop loop;
    final @Nullable InetAddress source;
    final @Nullable BiConsumer<Channel, Endpoint> tls;
    final Spread spread;
    final Names names;

    /** The loop owns it. */
    private final Map<Endpoint, ServerConnections> servers = new HashMap<>();

    private final Set<Channel> all = ConcurrentHashMap.newKeySet();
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
        this(loop, source, tls, maxAnswerBytes, Spread.ONE_ADDRESS, Names.SYSTEM);
    }

    HttpConnections(
            EventLoop loop,
            @Nullable InetAddress source,
            @Nullable BiConsumer<Channel, Endpoint> tls,
            int maxAnswerBytes,
            Spread spread,
            Names names) {
        this.maxAnswerBytes = maxAnswerBytes;
        this.loop = loop;
        this.source = source;
        this.tls = tls;
        this.spread = spread;
        this.names = names;
    }

    /** For a service that is the same at all of its addresses. */
    public static HttpConnections spreading(EventLoop loop, @Nullable BiConsumer<Channel, Endpoint> tls) {
        return new HttpConnections(loop, null, tls, USUAL_MAX_ANSWER_BYTES, Spread.ALL_ADDRESSES, Names.SYSTEM);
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
        return await(new HttpExchange(server, head, new Body.Bytes(body), null, timeout, false));
    }

    /** A kept connection may have been closed unnoticed, so a request that gets no answer on one is sent again on a new one. */
    public Answer exchange(Endpoint server, HttpRequest head, Body body, @Nullable Sink sink, Duration timeout)
            throws IOException, InterruptedException {
        return exchange(server, head, body, sink, timeout, Duration.ZERO);
    }

    /** The same, but it also fails once no byte has moved for {@code longestSilence}, unless that is zero. */
    public Answer exchange(
            Endpoint server,
            HttpRequest head,
            Body body,
            @Nullable Sink sink,
            Duration timeout,
            Duration longestSilence)
            throws IOException, InterruptedException {
        HttpExchange exchange = new HttpExchange(server, head, body, sink, timeout, true);
        exchange.longestSilence = longestSilence;
        return await(exchange);
    }

    /** Like {@link #exchange}, for a request with no body. It does not block, and the result comes on the loop. */
    public CompletableFuture<Answer> start(Endpoint server, HttpRequest head, Duration timeout) {
        return start(new HttpExchange(server, head, Body.NONE, null, timeout, true));
    }

    @Override
    public void close() {
        closed = true;
        all.forEach(Channel::close);
    }

    boolean isClosed() {
        return closed;
    }

    void track(Channel channel) {
        all.add(channel);
        channel.closeFuture().addListener(_ -> all.remove(channel));
        if (closed) {
            channel.close();
        }
    }

    private CompletableFuture<Answer> start(HttpExchange exchange) {
        if (loop.inEventLoop()) {
            begin(exchange);
        } else {
            loop.execute(() -> begin(exchange));
        }
        return exchange.result;
    }

    private void begin(HttpExchange exchange) {
        exchange.timeOn(loop);
        servers.computeIfAbsent(exchange.server, server -> new ServerConnections(this, server))
                .send(exchange);
    }

    /**
     * A virtual thread's own timeout would wake the JDK's timer thread twice. Only a transfer can hold its loop up on a disk, and so needs
     * one.
     */
    private Answer await(HttpExchange exchange) throws IOException, InterruptedException {
        CompletableFuture<Answer> result = start(exchange);
        try {
            if (!exchange.isSmall()) {
                try {
                    return result.get(exchange.nanosLeft(), TimeUnit.NANOSECONDS);
                } catch (TimeoutException e) {
                    exchange.timeOut();
                }
            }
            return result.get();
        } catch (ExecutionException e) {
            throw (IOException) Objects.requireNonNull(e.getCause());
        } catch (InterruptedException e) {
            exchange.timeOut();
            loop.execute(() -> exchange.expire(loop));
            throw e;
        }
    }
}
