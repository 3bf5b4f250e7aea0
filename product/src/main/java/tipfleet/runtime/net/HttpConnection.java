package tipfleet.runtime.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultFileRegion;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.stream.ChunkedNioFile;
import io.netty.handler.stream.ChunkedStream;
import io.netty.handler.stream.ChunkedWriteHandler;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.net.HttpConnections.Answer;
import tipfleet.runtime.net.HttpConnections.Body;
import tipfleet.runtime.net.HttpConnections.Sink;

/** One of the {@link HttpConnections}. */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
    private static final int PIECE_BYTES = 65_536;

    /** The transport copies a body off the heap whole, so a larger one goes in pieces. */
    private static final int MAX_COPIED_BYTES = 1 << 20;

    /** So much of a declared length is allocated before it has arrived. That spares a usual read of the archive a second copy. */
    private static final int BELIEVED_BYTES = 1 << 20;

    /**
     * A small request that its caller has given up on may run this much longer, to save its connection. Otherwise a server
     * that is slow for a moment would get a new handshake for every request.
     */
    private static final Duration GRACE = Duration.ofSeconds(2);

    /** An idle connection to a host that has vanished closes after these seconds and three probes. */
    private static final int PROBE_SECONDS = 10;

    /** One request and its answer. The loop owns it, apart from its result. */
    private static final class Exchange {
        final CompletableFuture<Answer> result = new CompletableFuture<>();
        final @Nullable Sink sink;
        volatile @Nullable HttpResponse head;
        boolean sent;
        private byte[] body = new byte[0];
        private int received;

        Exchange(@Nullable Sink sink) {
            this.sink = sink;
        }

        void append(HttpResponse begun, ByteBuf piece) {
            int size = received + piece.readableBytes();
            if (size > body.length) {
                long room = received == 0
                        ? Math.min(HttpUtil.getContentLength(begun, 0L), BELIEVED_BYTES)
                        : 2L * body.length;
                body = Arrays.copyOf(body, Math.clamp(room, size, Integer.MAX_VALUE));
            }
            piece.readBytes(body, received, size - received);
            received = size;
        }

        byte[] body() {
            return received == body.length ? body : Arrays.copyOf(body, received);
        }
    }

    private final HttpConnections pool;
    private final Endpoint server;
    private final CompletableFuture<Channel> created = new CompletableFuture<>();
    private final CompletableFuture<Channel> ready = new CompletableFuture<>();
    private volatile Exchange current = new Exchange(null);

    HttpConnection(HttpConnections pool, Endpoint server) {
        this.pool = pool;
        this.server = server;
    }

    void open() {
        InetSocketAddress address = new InetSocketAddress(server.host(), server.port());
        if (address.isUnresolved() || pool.loop.isShuttingDown()) {
            fail(new UnknownHostException(server.host()));
            return;
        }
        Transport.client(pool.loop, this::install)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 0)
                .option(ChannelOption.SO_KEEPALIVE, true)
                .option(EpollChannelOption.TCP_KEEPIDLE, PROBE_SECONDS)
                .option(EpollChannelOption.TCP_KEEPINTVL, 1)
                .option(EpollChannelOption.TCP_KEEPCNT, 3)
                .localAddress(pool.source == null ? null : new InetSocketAddress(pool.source, 0))
                .connect(address)
                .addListener((ChannelFuture attempt) -> {
                    if (!attempt.isSuccess()) {
                        fail(attempt.cause());
                    } else if (pool.tls == null) {
                        ready.complete(attempt.channel());
                    }
                });
    }

    Answer exchange(HttpRequest head, Body body, @Nullable Sink sink, long deadlineNanos)
            throws IOException, ExecutionException, TimeoutException, InterruptedException {
        Exchange exchange = new Exchange(sink);
        current = exchange;
        boolean small = false;
        try {
            Channel channel = ready.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            Object content = content(body);
            small = sink == null && body instanceof Body.Bytes(byte[] bytes) && bytes.length <= PIECE_BYTES;
            Runnable send = () -> send(channel, head, content, exchange);
            if (small) {
                return timedByLoop(send, exchange, deadlineNanos);
            }
            pool.loop.execute(send);
            return exchange.result.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        } finally {
            if (!exchange.result.isDone()) {
                pool.loop.schedule(() -> giveUp(exchange), small ? GRACE.toNanos() : 0, TimeUnit.NANOSECONDS);
            }
        }
    }

    boolean hasAnswerBegun() {
        return current.head != null;
    }

    void discard() {
        fail(new IOException("it closed the connection"));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) throws IOException {
        Exchange exchange = current;
        if (part.decoderResult().isFailure() || exchange.result.isDone()) {
            throw new IOException(
                    "its answer is not HTTP, or was cut short",
                    part.decoderResult().cause());
        }
        if (part instanceof HttpResponse begun) {
            exchange.head = begun;
        }
        HttpResponse head = exchange.head;
        if (head != null
                && part instanceof HttpContent piece
                && head.status().codeClass() != HttpStatusClass.INFORMATIONAL) {
            if (exchange.sink != null && head.status().codeClass() == HttpStatusClass.SUCCESS) {
                exchange.sink.write(piece.content().nioBuffer());
            } else if (exchange.received > pool.maxAnswerBytes - piece.content().readableBytes()) {
                throw new AnswerTooLargeException(pool.maxAnswerBytes);
            } else {
                exchange.append(head, piece.content());
            }
            if (piece instanceof LastHttpContent) {
                finish(exchange, head);
            }
        }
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

    /**
     * A virtual thread's own timeout would wake the JDK's timer thread twice. Only a transfer can hold its loop up on a disk, and so needs
     * one.
     */
    private Answer timedByLoop(Runnable send, Exchange exchange, long deadlineNanos)
            throws ExecutionException, TimeoutException, InterruptedException {
        CompletableFuture<Optional<Answer>> inTime = exchange.result.thenApply(Optional::of);
        pool.loop.execute(() -> {
            Future<?> timer = pool.loop.schedule(
                    () -> inTime.complete(Optional.empty()), deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            var _ = inTime.whenComplete((_, _) -> timer.cancel(false));
            send.run();
        });
        return inTime.get().orElseThrow(TimeoutException::new);
    }

    private Object content(Body body) throws IOException {
        return switch (body) {
            case Body.Bytes(byte[] bytes) ->
                bytes.length <= MAX_COPIED_BYTES
                        ? Unpooled.wrappedBuffer(bytes)
                        : new ChunkedStream(new ByteArrayInputStream(bytes), PIECE_BYTES);
            case Body.File file ->
                pool.tls == null
                        ? new DefaultFileRegion(FileChannel.open(file.path()), 0, file.length())
                        : new ChunkedNioFile(FileChannel.open(file.path()), 0, file.length(), PIECE_BYTES);
        };
    }

    private void send(Channel channel, HttpRequest head, Object content, Exchange exchange) {
        channel.write(head);
        channel.write(content).addListener(written -> {
            if (!written.isSuccess()) {
                fail(written.cause());
            }
        });
        channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT)
                .addListener(written -> exchange.sent = written.isSuccess());
        if (!channel.isActive()) {
            discard();
        }
    }

    /** The connection is given back first, so that the caller's next request finds it. */
    private void finish(Exchange exchange, HttpResponse head) {
        boolean reusable = exchange.sent && HttpUtil.isKeepAlive(head);
        if (reusable) {
            pool.keep(server, this);
        }
        exchange.result.complete(new Answer(head.status().code(), head.headers(), exchange.body()));
        if (!reusable) {
            discard();
        }
    }

    private void giveUp(Exchange exchange) {
        if (!exchange.result.isDone()) {
            discard();
        }
    }

    private void install(Channel channel) {
        if (pool.tls != null) {
            pool.tls.accept(channel, server);
        }
        HttpDecoderConfig limits = new HttpDecoderConfig().setMaxChunkSize(PIECE_BYTES);
        channel.pipeline().addLast(new HttpClientCodec(limits, false, false), new ChunkedWriteHandler(), this);
        created.complete(channel);
    }

    private void fail(Throwable cause) {
        ready.completeExceptionally(cause);
        current.result.completeExceptionally(cause);
        pool.forget(server, this);
        created.thenAccept(Channel::close);
    }
}
