package tipfleet.serving.rpc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.runtime.net.ChannelFailures;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Backend;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.Status;
import tipfleet.serving.api.Turn;
import tipfleet.serving.http.Upgrade;

/**
 * One WebSocket's calls and subscriptions. Its event loop owns it.
 *
 * <p>It does one thing at a time, and starts the next only when the socket has taken all of the last. So a subscription's
 * id comes before its notifications, none follows its end, and a slow client falls behind on the chain and not in memory.
 */
final class WebSocketSession extends SimpleChannelInboundHandler<WebSocketFrame> {
    static final int MAX_SUBSCRIPTIONS = 32;

    private static final long PING_NANOS = TimeUnit.SECONDS.toNanos(20);

    /** For a client that is silent or leaves an answer unread, and for a subscription that is refused again and again. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(60);

    private final Channel channel;
    private final Backend backend;
    private final Semaphore unsentBytes;
    private final Map<String, Subscription> subscriptions = new HashMap<>();
    private final Queue<Runnable> work = new ArrayDeque<>();
    private int queuedMessages;
    private boolean busy;
    private boolean closing;
    private boolean sending;
    private long sentNanos;
    private long heardNanos = System.nanoTime();
    private long pingedNanos = heardNanos;

    /** @param unsentBytes the room that all the port's sockets share */
    WebSocketSession(Channel channel, Backend backend, Semaphore unsentBytes) {
        this.channel = channel;
        this.backend = backend;
        this.unsentBytes = unsentBytes;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
        heardNanos = System.nanoTime();
        byte[] content = ByteBufUtil.getBytes(frame.content());
        switch (frame) {
            case CloseWebSocketFrame _ -> close(WebSocketCloseStatus.NORMAL_CLOSURE, "");
            case PongWebSocketFrame _ -> {}
            case PingWebSocketFrame _ -> {
                if (channel.isWritable()) {
                    channel.writeAndFlush(new PongWebSocketFrame(Unpooled.wrappedBuffer(content)));
                }
            }
            default -> {
                queuedMessages++;
                channel.config().setAutoRead(false);
                enqueue(() -> {
                    channel.config().setAutoRead(--queuedMessages == 0);
                    received(content);
                });
            }
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        long nowNanos = System.nanoTime();
        if (nowNanos - heardNanos > PATIENCE_NANOS || (sending && nowNanos - sentNanos > PATIENCE_NANOS)) {
            channel.close();
        } else if (event == Upgrade.Event.DRAINING) {
            enqueue(() -> close(WebSocketCloseStatus.SERVICE_RESTART, "this server is stopping"));
        } else if (!subscriptions.isEmpty() && backend.ledgerLost()) {
            close(WebSocketCloseStatus.INTERNAL_SERVER_ERROR, "ledger_lost: a fork was too deep to follow");
        } else {
            subscriptions.values().forEach(Subscription::wake);
        }
        if (nowNanos - pingedNanos > PING_NANOS && !closing) {
            pingedNanos = nowNanos;
            channel.writeAndFlush(new PingWebSocketFrame());
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        ChannelFailures.log(context, cause);
        close(
                cause instanceof TooLongFrameException
                        ? WebSocketCloseStatus.MESSAGE_TOO_BIG
                        : WebSocketCloseStatus.INTERNAL_SERVER_ERROR,
                "");
    }

    private void received(byte[] body) {
        // Every other message is left for a replica's worker to parse.
        Request request = new String(body, ISO_8859_1).contains("subscribe") ? Request.parse(body) : null;
        if (request != null
                && !request.batch()
                && request.entries().getFirst() instanceof Request.Call call
                && !call.isNotification()) {
            if (call.method().equals("eth_subscribe")) {
                subscribe(call, body);
                return;
            }
            if (call.method().equals("eth_unsubscribe")) {
                reply(call, () -> subscriptions.remove(new Params(call.params(), 1, 1).get(0, Params::text)) != null);
                return;
            }
        }
        ask(Call.rpc(body), answer -> send(answer.copy().body()), refused -> refuse(body, refused));
    }

    private void subscribe(Request.Call call, byte[] body) {
        if (subscriptions.size() == MAX_SUBSCRIPTIONS) {
            reply(call, () -> {
                throw new RpcException(
                        RpcException.Code.INVALID_INPUT, "at most " + MAX_SUBSCRIPTIONS + " subscriptions a socket");
            });
            return;
        }
        ThreadLocalRandom random = ThreadLocalRandom.current();
        Subscription subscription =
                new Subscription("0x%016x%016x".formatted(random.nextLong(), random.nextLong()), body);
        ask(
                subscription.nextCall(),
                answer -> {
                    if (answer.status() == Status.PARTIAL) {
                        subscriptions.put(subscription.id, subscription);
                        subscription.took(answer);
                    } else {
                        send(answer.copy().body());
                    }
                },
                refused -> refuse(body, refused));
    }

    private void reply(Request.Call call, BooleanSupplier result) {
        RpcReplies replies = new RpcReplies(false);
        replies.result(call, () -> replies.results.json.raw(Boolean.toString(result.getAsBoolean())));
        send(ByteBuffer.wrap(replies.finish()));
    }

    private void refuse(byte[] body, Refused refused) {
        send(ByteBuffer.wrap(new JsonRpc().refuse(body, refused.message())));
    }

    /** Either outcome must end in {@link #send}, {@link #done} or {@link #close}. */
    private void ask(Call call, Consumer<Answer> onAnswer, Consumer<Refused> onRefusal) {
        backend.answer(call, new Recipient() {
            @Override
            public boolean isWaiting() {
                return channel.isActive();
            }

            @Override
            public void answered(@Nullable TipName tip, Answer answer) {
                onAnswer.accept(answer);
            }

            @Override
            public void refused(Refused refused) {
                onRefusal.accept(refused);
            }
        });
    }

    /** Sends each line as a message, and goes on when the socket has taken them. The bytes must not change. */
    private void send(ByteBuffer lines) {
        // A small send takes no shared room, so that those who leave large ones unread cannot cut off the rest.
        int size = lines.remaining() > Recipient.PIECE_BYTES ? lines.remaining() : 0;
        if (closing || !unsentBytes.tryAcquire(size)) {
            close(WebSocketCloseStatus.TRY_AGAIN_LATER, "too many answers are waiting for their clients");
            return;
        }
        sending = true;
        sentNanos = System.nanoTime();
        ChannelFuture sent = channel.newSucceededFuture();
        for (ByteBuf rest = Unpooled.wrappedBuffer(lines);
                rest.isReadable();
                rest.skipBytes(rest.isReadable() ? 1 : 0)) {
            int length = rest.bytesBefore((byte) '\n');
            sent = channel.write(
                    new TextWebSocketFrame(rest.readRetainedSlice(length < 0 ? rest.readableBytes() : length)));
        }
        channel.flush();
        sent.addListener(_ -> {
            sending = false;
            unsentBytes.release(size);
            done();
        });
    }

    private void enqueue(Runnable next) {
        work.add(next);
        if (!busy) {
            done();
        }
    }

    /** Starts the next piece of work, in a task of its own, since answers can come at once and would nest. */
    private void done() {
        Runnable next = closing || !channel.isActive() ? null : work.poll();
        busy = next != null;
        if (next != null) {
            channel.eventLoop().execute(next);
        }
    }

    private void close(WebSocketCloseStatus status, String reason) {
        if (!closing) {
            closing = true;
            channel.writeAndFlush(new CloseWebSocketFrame(status, reason)).addListener(ChannelFutureListener.CLOSE);
        }
    }

    private final class Subscription {
        final String id;
        private final Bytes request;
        private String position;
        private boolean queued;
        private long answeredNanos;

        Subscription(String id, byte[] request) {
            this.id = id;
            this.request = Bytes.wrap(request);
            position = SubscriptionTurn.firstPosition(id);
        }

        Call nextCall() {
            return new Call(new Route.Rpc(), "/rpc", position, request);
        }

        void wake() {
            if (!queued) {
                queued = true;
                enqueue(this::takeTurn);
            }
        }

        /** Going on after a turn that failed would leave a gap that the client could not see, so the socket ends. */
        void took(Answer answer) {
            if (answer.status() != Status.PARTIAL) {
                close(WebSocketCloseStatus.MESSAGE_TOO_BIG, "a block's logs are too large; use eth_getLogs");
                return;
            }
            Turn turn = Turn.of(answer.copy());
            position = turn.position();
            answeredNanos = System.nanoTime();
            if (turn.behind()) {
                wake();
            }
            send(turn.bytes());
        }

        private void takeTurn() {
            queued = false;
            if (subscriptions.containsKey(id)) {
                ask(nextCall(), this::took, this::refused);
            } else {
                done();
            }
        }

        /** The position stays, so the next turn misses nothing. */
        private void refused(Refused refused) {
            if (System.nanoTime() - answeredNanos > PATIENCE_NANOS) {
                close(WebSocketCloseStatus.TRY_AGAIN_LATER, refused.code());
            } else {
                done();
            }
        }
    }
}
