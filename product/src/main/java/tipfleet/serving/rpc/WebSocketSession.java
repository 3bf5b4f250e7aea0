package tipfleet.serving.rpc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Timing;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.runtime.net.ChannelFailures;
import tipfleet.serving.admission.FairBudget;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Backend;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.Status;
import tipfleet.serving.api.Turn;
import tipfleet.serving.http.QueryLimits;
import tipfleet.serving.http.Upgrade;

/**
 * One WebSocket's calls and subscriptions. Its event loop owns it.
 *
 * <p>It does one thing at a time, and starts the next only when the socket has taken all of the last. So a subscription's
 * id comes before its notifications, none follows its end, and a slow client falls behind on the chain and not in memory.
 */
final class WebSocketSession extends SimpleChannelInboundHandler<WebSocketFrame> {
    static final int MAX_SUBSCRIPTIONS = 32;

    private static final Refused NO_ROOM_FOR_FILTER =
            new Refused("overloaded", "this server has no room for another large filter; retry, or make it smaller");
    private static final long PING_NANOS = TimeUnit.SECONDS.toNanos(20);

    /** For a client that is silent or leaves an answer unread, and for a subscription that is refused again and again. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** For the client to read why the socket ends. Closing on one that is still sending would reset the connection. */
    private static final long CLOSING_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** The objects of a queued message. */
    private static final int MESSAGE_OVERHEAD_BYTES = 64;

    private final Channel channel;
    private final Backend backend;
    private final SocketMemory memory;
    private final InetAddress client;
    private final Map<String, Subscription> subscriptions = new HashMap<>();
    private final Queue<Runnable> work = new ArrayDeque<>();
    private int queuedMessages;

    /** The weight of the queued messages, with the one that is being answered. */
    private long messageBytes;

    private int answeringBytes;
    private int reservedBytes;
    private boolean busy;
    private boolean closing;
    private boolean sending;
    private long sendDeadlineNanos;
    private long heardNanos;
    private long pingedNanos;

    WebSocketSession(Channel channel, Backend backend, SocketMemory memory) {
        this.channel = channel;
        this.backend = backend;
        this.memory = memory;
        client = FairBudget.clientOf(channel);
        heardNanos = nowNanos();
        pingedNanos = heardNanos;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
        if (closing) {
            return;
        }
        heardNanos = nowNanos();
        byte[] content = ByteBufUtil.getBytes(frame.content());
        switch (frame) {
            case CloseWebSocketFrame _ -> close(WebSocketCloseStatus.NORMAL_CLOSURE, "");
            case PongWebSocketFrame _ -> {}
            case PingWebSocketFrame _ -> {
                if (channel.isWritable()) {
                    channel.writeAndFlush(new PongWebSocketFrame(Unpooled.wrappedBuffer(content)));
                }
            }
            default -> queue(content);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        forget();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        long nowNanos = nowNanos();
        if (sending || !channel.config().isAutoRead()) {
            // A ping waits behind what is being sent, and a pong behind the messages that have not been read.
            heardNanos = nowNanos;
        }
        if (nowNanos - heardNanos > (closing ? CLOSING_NANOS : PATIENCE_NANOS)
                || (sending && nowNanos - sendDeadlineNanos > 0)) {
            channel.close();
        } else if (closing) {
            return;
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
                switch (cause) {
                    case TooLongFrameException _ -> WebSocketCloseStatus.MESSAGE_TOO_BIG;
                    case CorruptedWebSocketFrameException corrupt -> corrupt.closeStatus();
                    default -> WebSocketCloseStatus.INTERNAL_SERVER_ERROR;
                },
                "");
    }

    private void queue(byte[] message) {
        int weight = message.length + MESSAGE_OVERHEAD_BYTES;
        if (!memory.messages().tryTake(client, beyondFree(messageBytes + weight) - beyondFree(messageBytes))) {
            close(WebSocketCloseStatus.TRY_AGAIN_LATER, "too many messages are waiting for their answers");
            return;
        }
        messageBytes += weight;
        queuedMessages++;
        channel.config().setAutoRead(false);
        enqueue(() -> {
            answeringBytes = weight;
            channel.config().setAutoRead(--queuedMessages == 0);
            received(message);
        });
    }

    private void releaseMessages(long bytes) {
        if (messageBytes > SocketMemory.FREE_MESSAGE_BYTES) {
            memory.messages().add(client, beyondFree(messageBytes - bytes) - beyondFree(messageBytes));
        }
        messageBytes -= bytes;
        answeringBytes = 0;
    }

    private static long beyondFree(long messageBytes) {
        return Math.max(0, messageBytes - SocketMemory.FREE_MESSAGE_BYTES);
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
                reply(call, () -> unsubscribe(new Params(call.params(), 1, 1).get(0, Params::text)));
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
        if (!memory.filters().tryTake(client, subscription.sharedBytes())) {
            refuse(body, NO_ROOM_FOR_FILTER);
            return;
        }
        // It takes no turn before its reply has been sent, since turns queue behind this message.
        subscriptions.put(subscription.id, subscription);
        ask(
                subscription.nextCall(),
                answer -> {
                    if (answer.status() == Status.PARTIAL) {
                        subscription.took(answer);
                    } else {
                        unsubscribe(subscription.id);
                        send(answer.copy().body());
                    }
                },
                refused -> {
                    unsubscribe(subscription.id);
                    refuse(body, refused);
                });
    }

    private boolean unsubscribe(String id) {
        Subscription ended = subscriptions.remove(id);
        if (ended != null) {
            memory.filters().add(client, -ended.sharedBytes());
        }
        return ended != null;
    }

    private void reply(Request.Call call, BooleanSupplier result) {
        RpcReplies replies = new RpcReplies(false);
        replies.result(call, () -> replies.results.json.raw(Boolean.toString(result.getAsBoolean())));
        sendOwn(replies.finish());
    }

    private void refuse(byte[] body, Refused refused) {
        sendOwn(new JsonRpc().refuse(body, refused.message()));
    }

    /** Sends a reply that no backend made. It is large only if the message's ids were. */
    private void sendOwn(byte[] reply) {
        if (tryReserve(reply.length)) {
            send(ByteBuffer.wrap(reply));
        } else {
            close(WebSocketCloseStatus.TRY_AGAIN_LATER, "too many answers are waiting for their clients");
        }
    }

    /** A small send takes no shared room, so that those who leave large ones unread cannot cut off the rest. */
    private boolean tryReserve(int bytes) {
        if (bytes > Recipient.PIECE_BYTES && memory.unsent().tryTake(client, bytes)) {
            reservedBytes = bytes;
        }
        return bytes <= Recipient.PIECE_BYTES || reservedBytes > 0;
    }

    /** Either outcome must end in {@link #send}, {@link #done} or {@link #close}. */
    private void ask(Call call, Consumer<Answer> onAnswer, Consumer<Refused> onRefusal) {
        backend.answer(call, new Recipient() {
            @Override
            public boolean isWaiting() {
                return channel.isActive();
            }

            @Override
            public InetAddress client() {
                return client;
            }

            @Override
            public void answered(@Nullable TipName tip, Answer answer) {
                if (closing) {
                    return;
                }
                if (tryReserve(answer.body().remaining())) {
                    onAnswer.accept(answer);
                } else {
                    onRefusal.accept(Refusals.NO_ROOM);
                }
            }

            @Override
            public void refused(Refused refused) {
                if (!closing) {
                    onRefusal.accept(refused);
                }
            }
        });
    }

    /** Sends each line as a message, and goes on when the socket has taken them. The bytes must not change. */
    private void send(ByteBuffer lines) {
        sending = true;
        sendDeadlineNanos = nowNanos() + PATIENCE_NANOS + QueryLimits.readingNanos(lines.remaining());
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
        releaseSent();
        releaseMessages(answeringBytes);
        Runnable next = closing || !channel.isActive() ? null : work.poll();
        busy = next != null;
        if (next != null) {
            channel.eventLoop().execute(() -> {
                if (!closing) {
                    next.run();
                }
            });
        }
    }

    private void close(WebSocketCloseStatus status, String reason) {
        if (!closing) {
            forget();
            heardNanos = nowNanos();
            channel.config().setAutoRead(true);
            channel.writeAndFlush(new CloseWebSocketFrame(status, reason)).addListener(_ -> {
                if (channel instanceof DuplexChannel socket) {
                    socket.shutdownOutput();
                }
            });
        }
    }

    /** Takes no more work, and gives back all room but that of what is being sent. */
    private void forget() {
        closing = true;
        work.clear();
        releaseMessages(messageBytes);
        List.copyOf(subscriptions.keySet()).forEach(this::unsubscribe);
        if (!sending) {
            releaseSent();
        }
    }

    private long nowNanos() {
        return channel.eventLoop().ticker().nanoTime();
    }

    private void releaseSent() {
        if (reservedBytes > 0) {
            memory.unsent().add(client, -reservedBytes);
            reservedBytes = 0;
        }
    }

    private final class Subscription {
        final String id;
        private final Bytes request;
        private String position;
        private boolean queued;
        private long refusedSinceNanos = Timing.NEVER;

        Subscription(String id, byte[] request) {
            this.id = id;
            this.request = Bytes.wrap(request);
            position = SubscriptionTurn.firstPosition(id);
        }

        int sharedBytes() {
            return Math.max(0, request.length() - SocketMemory.FREE_FILTER_BYTES);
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
            refusedSinceNanos = Timing.NEVER;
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
            refusedSinceNanos = Math.min(refusedSinceNanos, nowNanos());
            if (nowNanos() - refusedSinceNanos > PATIENCE_NANOS) {
                close(WebSocketCloseStatus.TRY_AGAIN_LATER, refused.code());
            } else {
                done();
            }
        }
    }
}
