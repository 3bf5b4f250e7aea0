package tipfleet.runtime.net;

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
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.stream.ChunkedNioFile;
import io.netty.handler.stream.ChunkedStream;
import io.netty.handler.stream.ChunkedWriteHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.net.HttpConnections.Body;

/** One of the {@link HttpConnections}. Their loop owns it. */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
    private static final int PIECE_BYTES = 65_536;

    /** The transport copies a body off the heap whole, so a larger one goes in pieces. */
    private static final int MAX_COPIED_BYTES = 1 << 20;

    /** An idle connection to a host that has vanished closes after these seconds and three probes. */
    private static final int PROBE_SECONDS = 10;

    final InetAddress address;
    private final ServerConnections siblings;
    private final HttpConnections pool;
    private final CompletableFuture<HttpConnection> ready = new CompletableFuture<>();
    private @Nullable Channel channel;
    private @Nullable HttpExchange current;
    private boolean sent;
    private boolean retired;
    private boolean ended;
    private long reviewNanos;

    HttpConnection(ServerConnections siblings, InetAddress address) {
        this.siblings = siblings;
        this.address = address;
        pool = siblings.pool;
        planReview();
    }

    /** The result comes once it can carry a request. A timeout of zero means none. */
    CompletableFuture<HttpConnection> open(InetSocketAddress to, int timeoutMillis) {
        Transport.client(pool.loop, this::install)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, timeoutMillis)
                .option(ChannelOption.SO_KEEPALIVE, true)
                .option(EpollChannelOption.TCP_KEEPIDLE, PROBE_SECONDS)
                .option(EpollChannelOption.TCP_KEEPINTVL, 1)
                .option(EpollChannelOption.TCP_KEEPCNT, 3)
                .localAddress(pool.source == null ? null : new InetSocketAddress(pool.source, 0))
                .connect(to)
                .addListener((ChannelFuture attempt) -> pool.loop.execute(() -> {
                    if (!attempt.isSuccess()) {
                        fail(attempt.cause());
                    } else if (pool.tls == null) {
                        ready.complete(this);
                    }
                }));
        return ready;
    }

    /** A request whose caller has left is not sent. */
    void send(HttpExchange exchange) {
        if (exchange.result.isDone()) {
            exchange.leaveConnection();
            siblings.keep(this);
            return;
        }
        Channel open = Objects.requireNonNull(channel);
        current = exchange;
        exchange.connection = this;
        sent = false;
        if (exchange.longestSilence.isPositive()) {
            // Its first event takes no notice of a write that is under way, so only the second counts.
            long nanos = exchange.longestSilence.toNanos() / 2;
            open.pipeline().addFirst(new IdleStateHandler(true, 0, 0, nanos, TimeUnit.NANOSECONDS));
        }
        try {
            Object content = content(exchange.body);
            open.write(exchange.head);
            if (content != null) {
                open.write(content).addListener(written -> {
                    if (!written.isSuccess()) {
                        fail(written.cause());
                    }
                });
            }
            open.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT).addListener(written -> sent = written.isSuccess());
        } catch (IOException e) {
            fail(e);
        }
        if (!open.isActive()) {
            discard();
        }
    }

    /** It closes after its next answer. */
    void retire() {
        retired = true;
    }

    /** Its request has had no whole answer in time. */
    void abandon() {
        discard();
        siblings.silent(address);
    }

    void discard() {
        fail(new IOException("it closed the connection"));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) throws IOException {
        HttpExchange exchange = current;
        if (part.decoderResult().isFailure() || exchange == null) {
            throw new IOException(
                    "its answer is not HTTP, or was cut short",
                    part.decoderResult().cause());
        }
        if (part instanceof HttpResponse begun) {
            exchange.answer = begun;
        }
        HttpResponse head = exchange.answer;
        if (head != null
                && part instanceof HttpContent piece
                && head.status().codeClass() != HttpStatusClass.INFORMATIONAL) {
            exchange.take(head, piece.content(), pool.maxAnswerBytes);
            if (piece instanceof LastHttpContent) {
                finish(exchange, head);
            }
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent handshake) {
            if (handshake.isSuccess()) {
                ready.complete(this);
            } else {
                fail(handshake.cause());
            }
        } else if (event instanceof IdleStateEvent idle && !idle.isFirst() && current != null) {
            current.mayRepeat = false;
            fail(new IOException("it has been silent for " + current.longestSilence.toMillis() + " ms"));
            siblings.silent(address);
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

    private @Nullable Object content(Body body) throws IOException {
        return switch (body) {
            case Body.Bytes(byte[] bytes) when bytes.length == 0 -> null;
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

    /** The connection is given back first, so that the caller's next request finds it. */
    private void finish(HttpExchange exchange, HttpResponse head) {
        current = null;
        if (exchange.longestSilence.isPositive()) {
            Objects.requireNonNull(channel).pipeline().remove(IdleStateHandler.class);
        }
        if (!sent || retired || !HttpUtil.isKeepAlive(head)) {
            discard();
        } else {
            siblings.keep(this);
            if (System.nanoTime() - reviewNanos >= 0) {
                planReview();
                siblings.review(this);
            }
        }
        siblings.answered(address, head.status().codeClass() == HttpStatusClass.SERVER_ERROR);
        exchange.finish(head);
    }

    /** At a random time, so that connections are not all replaced at once. */
    private void planReview() {
        double share = ThreadLocalRandom.current().nextDouble(0.5, 1.5);
        reviewNanos = System.nanoTime() + (long) (share * pool.names.review().toNanos());
    }

    private void install(Channel created) {
        channel = created;
        if (pool.tls != null) {
            pool.tls.accept(created, siblings.server);
        }
        HttpDecoderConfig limits = new HttpDecoderConfig().setMaxChunkSize(PIECE_BYTES);
        created.pipeline().addLast(new HttpClientCodec(limits, false, false), new ChunkedWriteHandler(), this);
        pool.track(created);
    }

    private void fail(Throwable cause) {
        HttpExchange exchange = current;
        current = null;
        if (!ended) {
            ended = true;
            if (!ready.completeExceptionally(cause)) {
                siblings.forget(this);
            }
            if (channel != null) {
                channel.close();
            }
        }
        if (exchange != null && exchange.mayRepeat && exchange.answer == null) {
            siblings.connect(exchange);
        } else if (exchange != null) {
            exchange.fail(cause);
        }
    }
}
