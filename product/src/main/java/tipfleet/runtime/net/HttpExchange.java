package tipfleet.runtime.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import java.io.IOException;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.net.HttpConnections.Answer;
import tipfleet.runtime.net.HttpConnections.Body;
import tipfleet.runtime.net.HttpConnections.Sink;

/** One request of the {@link HttpConnections}, with its deadline and its answer. Their loop owns it, apart from its result. */
final class HttpExchange {
    private static final int SMALL_BYTES = 65_536;

    /** So much of a declared length is allocated before it has arrived. That spares a usual read of the archive a second copy. */
    private static final int BELIEVED_BYTES = 1 << 20;

    /**
     * A small request that its caller has given up on may run this much longer, to save its connection. Otherwise a server
     * that is slow for a moment would get a new handshake for every request.
     */
    private static final Duration GRACE = Duration.ofSeconds(2);

    private static final byte[] EMPTY = new byte[0];

    final CompletableFuture<Answer> result = new CompletableFuture<>();
    final Endpoint server;
    final HttpRequest head;
    final Body body;

    /** Whether it is sent again if a kept connection ends before its answer has begun. */
    boolean mayRepeat;

    /** It fails once no byte has moved either way for so long. Zero means never. */
    Duration longestSilence = Duration.ZERO;

    /** The connection that carries it, or is being opened for it. */
    @Nullable
    HttpConnection connection;

    @Nullable
    HttpResponse answer;

    private final @Nullable Sink sink;
    private final Duration timeout;
    private final long deadlineNanos;
    private @Nullable Future<?> timer;
    private byte[] content = EMPTY;
    private int received;

    HttpExchange(
            Endpoint server, HttpRequest head, Body body, @Nullable Sink sink, Duration timeout, boolean mayRepeat) {
        this.server = server;
        this.head = head;
        this.body = body;
        this.sink = sink;
        this.timeout = timeout;
        this.mayRepeat = mayRepeat;
        deadlineNanos = System.nanoTime() + timeout.toNanos();
    }

    /** A small one touches no file, and so cannot hold its loop up. */
    boolean isSmall() {
        return sink == null && body instanceof Body.Bytes(byte[] bytes) && bytes.length <= SMALL_BYTES;
    }

    long nanosLeft() {
        return deadlineNanos - System.nanoTime();
    }

    void timeOn(EventLoop loop) {
        timer = loop.schedule(() -> expire(loop), nanosLeft(), TimeUnit.NANOSECONDS);
    }

    /** Any thread may call it. */
    void timeOut() {
        result.completeExceptionally(
                new HttpTimeoutException(server + " gave no answer in " + timeout.toMillis() + " ms"));
    }

    /** Fails it if it has no result yet, and closes its connection unless the answer ends within the grace. */
    void expire(EventLoop loop) {
        stopTimer();
        HttpConnection carrier = connection;
        if (carrier != null) {
            timer = loop.schedule(carrier::abandon, isSmall() ? GRACE.toNanos() : 0, TimeUnit.NANOSECONDS);
        }
        timeOut();
    }

    void take(HttpResponse begun, ByteBuf piece, int maxAnswerBytes) throws IOException {
        if (sink != null && begun.status().codeClass() == HttpStatusClass.SUCCESS) {
            if (result.isDone()) {
                throw new IOException("the caller has left");
            }
            sink.write(piece.nioBuffer());
            return;
        }
        if (received > maxAnswerBytes - piece.readableBytes()) {
            throw new AnswerTooLargeException(maxAnswerBytes);
        }
        int size = received + piece.readableBytes();
        if (size > content.length) {
            long room = received == 0
                    ? Math.min(HttpUtil.getContentLength(begun, 0L), BELIEVED_BYTES)
                    : 2L * content.length;
            content = Arrays.copyOf(content, Math.clamp(room, size, Integer.MAX_VALUE));
        }
        piece.readBytes(content, received, size - received);
        received = size;
    }

    void finish(HttpResponse whole) {
        leaveConnection();
        result.complete(new Answer(
                whole.status().code(),
                whole.headers(),
                received == content.length ? content : Arrays.copyOf(content, received)));
    }

    void fail(Throwable cause) {
        leaveConnection();
        result.completeExceptionally(
                cause instanceof AnswerTooLargeException
                        ? cause
                        : new IOException("cannot reach " + server + ": " + cause, cause));
    }

    void leaveConnection() {
        connection = null;
        stopTimer();
    }

    private void stopTimer() {
        if (timer != null) {
            timer.cancel(false);
        }
    }
}
