package tipfleet.runtime.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpChunkedInput;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.stream.ChunkedStream;
import io.netty.handler.stream.ChunkedWriteHandler;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Deque;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Endpoint;

/** The connections of an {@link ApiClient}. Each carries one request at a time, and is kept for the next. */
final class HttpConnections implements AutoCloseable {
    private static final int MAX_ANSWER_BYTES = 1 << 28;
    private static final int PIECE_BYTES = 65_536;

    @SuppressWarnings("ArrayRecordComponent") // Answers are never compared.
    record Answer(int status, byte[] body) {}

    private final @Nullable InetAddress source;
    private final @Nullable BiConsumer<Channel, Endpoint> tls;
    private final Map<Endpoint, Deque<Pooled>> idle = new ConcurrentHashMap<>();
    private final Set<Pooled> all = ConcurrentHashMap.newKeySet();
    private volatile boolean closed;

    /** Binds each connection to {@code source} and lets {@code tls} secure it, where they are given. */
    HttpConnections(@Nullable InetAddress source, @Nullable BiConsumer<Channel, Endpoint> tls) {
        this.source = source;
        this.tls = tls;
    }

    /** A kept connection may have been closed unnoticed, so a request that fails on one is sent again on a new one. */
    Answer exchange(Endpoint server, HttpRequest head, byte[] body, Duration timeout)
            throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        Deque<Pooled> waiting = idle.get(server);
        Pooled kept = waiting == null ? null : waiting.pollFirst();
        try {
            if (kept != null) {
                try {
                    return kept.exchange(head, body, deadlineNanos);
                } catch (ExecutionException e) {
                    forget(server);
                }
            }
            return connect(server).exchange(head, body, deadlineNanos);
        } catch (ExecutionException e) {
            throw new IOException("cannot reach " + server + ": " + e.getCause(), e);
        } catch (TimeoutException e) {
            forget(server);
            throw new IOException(server + " gave no answer in " + timeout.toMillis() + " ms", e);
        }
    }

    @Override
    public void close() {
        closed = true;
        all.forEach(Pooled::discard);
    }

    /** The server's other kept connections are likely to be as dead. */
    private void forget(Endpoint server) {
        Deque<Pooled> waiting = idle.remove(server);
        for (Pooled next; waiting != null && (next = waiting.poll()) != null; ) {
            next.discard();
        }
    }

    private Pooled connect(Endpoint server) {
        Pooled connection = new Pooled(server);
        all.add(connection);
        // A name look-up cannot be given a timeout, so it runs on a thread that the caller can leave behind.
        Thread.startVirtualThread(connection::open);
        if (closed) {
            connection.discard();
        }
        return connection;
    }

    private final class Pooled extends SimpleChannelInboundHandler<FullHttpResponse> {
        private final Endpoint server;
        private final CompletableFuture<Channel> ready = new CompletableFuture<>();
        private final CompletableFuture<Channel> created = new CompletableFuture<>();
        private volatile CompletableFuture<Answer> answer = new CompletableFuture<>();
        private volatile boolean reusable;

        Pooled(Endpoint server) {
            this.server = server;
        }

        void open() {
            InetSocketAddress address = new InetSocketAddress(server.host(), server.port());
            if (address.isUnresolved()) {
                fail(new UnknownHostException(server.host()));
                return;
            }
            Bootstrap bootstrap = Transport.client(Transport.apiLoop(), this::install)
                    .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 0)
                    .localAddress(source == null ? null : new InetSocketAddress(source, 0));
            bootstrap.connect(address).addListener((ChannelFuture attempt) -> {
                if (!attempt.isSuccess()) {
                    fail(attempt.cause());
                } else if (tls == null) {
                    ready.complete(attempt.channel());
                }
            });
        }

        Answer exchange(HttpRequest head, byte[] body, long deadlineNanos)
                throws ExecutionException, TimeoutException, InterruptedException {
            boolean keep = false;
            try {
                Channel channel = ready.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
                CompletableFuture<Answer> expected = new CompletableFuture<>();
                answer = expected;
                channel.write(head);
                ChannelFuture sent = channel.writeAndFlush(
                        new HttpChunkedInput(new ChunkedStream(new ByteArrayInputStream(body), PIECE_BYTES)));
                if (!channel.isActive()) {
                    fail(new IOException("it closed the connection"));
                }
                Answer got = expected.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
                keep = reusable && sent.isSuccess();
                return got;
            } finally {
                if (keep) {
                    idle.computeIfAbsent(server, _ -> new ConcurrentLinkedDeque<>())
                            .addFirst(this);
                } else {
                    discard();
                }
            }
        }

        void discard() {
            fail(new IOException("it closed the connection"));
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
            if (response.decoderResult().isFailure()) {
                fail(response.decoderResult().cause());
                return;
            }
            reusable = HttpUtil.isKeepAlive(response);
            answer.complete(new Answer(response.status().code(), ByteBufUtil.getBytes(response.content())));
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof SslHandshakeCompletionEvent handshake) {
                if (handshake.isSuccess()) {
                    ready.complete(context.channel());
                } else {
                    fail(handshake.cause());
                }
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            fail(cause);
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            discard();
        }

        private void install(Channel channel) {
            if (tls != null) {
                tls.accept(channel, server);
            }
            channel.pipeline()
                    .addLast(
                            new HttpClientCodec(),
                            new HttpObjectAggregator(MAX_ANSWER_BYTES),
                            new ChunkedWriteHandler(),
                            this);
            created.complete(channel);
        }

        private void fail(Throwable cause) {
            ready.completeExceptionally(cause);
            answer.completeExceptionally(cause);
            all.remove(this);
            idle.computeIfPresent(server, (_, waiting) -> {
                waiting.remove(this);
                return waiting;
            });
            created.thenAccept(Channel::close);
        }
    }
}
