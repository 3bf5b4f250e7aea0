package tipfleet.serving.websocket;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Timing;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.runtime.net.ChannelFailures;
import tipfleet.runtime.net.FairBudget;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Backend;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.CallDeadline;
import tipfleet.serving.answer.Loops;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.BlockLocator;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.Status;
import tipfleet.serving.api.Turn;
import tipfleet.serving.http.SharedTurns;
import tipfleet.serving.http.Upgrade;
import tipfleet.serving.rpc.JsonRpc;
import tipfleet.serving.rpc.SubscriptionCall;
import tipfleet.serving.usage.Bill;
import tipfleet.serving.usage.SocketMeter;
import tipfleet.serving.websocket.BlockNaming.Source;

/**
 * One WebSocket's calls and subscriptions. Its event loop owns it.
 *
 * <p>It does one thing at a time, and starts the next only when the socket has taken all of the last. So a subscription's
 * id comes before its notifications, none follows its end, and a slow client falls behind on the chain and not in memory.
 * Only the question for the tip and the calls of its {@link NodeLane}s run beside that.
 */
final class WebSocketSession extends SimpleChannelInboundHandler<WebSocketFrame> {
    static final int MAX_SUBSCRIPTIONS = 32;

    private static final Refused NO_ROOM_TO_SUBSCRIBE = new Refused(
            "overloaded", "this server has no room for that subscription; retry, or make its filter smaller");
    private static final Refused NODE_IS_SILENT =
            new Refused("upstream", "the upstream node has not answered this socket's earlier calls; retry");
    private static final long PING_NANOS = TimeUnit.SECONDS.toNanos(20);

    /** For a client that is silent, and for a subscription that is refused again and again. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** For the client to read why the socket ends. Closing on one that is still sending would reset the connection. */
    private static final long CLOSING_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** The objects of a queued message. */
    private static final int MESSAGE_OVERHEAD_BYTES = 64;

    private static final int FULL_LANE_BYTES = 16 << 10;

    private static final Call TIP = Call.rpc(
            "{\"jsonrpc\":\"2.0\",\"id\":0,\"method\":\"eth_blockNumber\"}".getBytes(StandardCharsets.US_ASCII),
            InetAddress.getLoopbackAddress());

    private final Channel channel;
    private final Backend backend;
    private final SharedTurns turns;
    private final SocketMeter meter;
    private final SocketMemory memory;
    private final InetAddress client;
    private final RunningTime time;
    private final SocketWriter writer;
    private final Map<String, Subscription> subscriptions = new HashMap<>();
    /** The two take turns, so a message waits for one subscription at most. */
    private final Queue<Runnable> messageWork = new ArrayDeque<>();

    private final Queue<Runnable> subscriptionWork = new ArrayDeque<>();
    private final NodeLane nodeLane;

    /** For look-ups of transactions, which most often the replicas answer, and which must not wait for sends. */
    private final NodeLane poolLane;

    private int queuedMessages;

    /** The weight of the messages that have no answer yet. */
    private long messageBytes;

    private boolean busy;
    private boolean tookMessageLast;
    private boolean askingForTip;
    private boolean tipIsDue;
    private boolean draining;
    private boolean lost;
    private boolean closing;
    private long heardNanos;
    private long pingedNanos;

    WebSocketSession(Channel channel, Backend backend, SharedTurns turns, SocketMemory memory, BlockNaming naming) {
        this.channel = channel;
        this.backend = backend;
        this.turns = turns;
        this.memory = memory;
        meter = channel.attr(SocketMeter.OF_CHANNEL).get();
        client = FairBudget.clientOf(channel);
        time = new RunningTime(channel.eventLoop().ticker());
        nodeLane = new NodeLane(time);
        poolLane = new NodeLane(time);
        writer = new SocketWriter(channel, memory, client, time, naming);
        heardNanos = time.nowNanos();
        pingedNanos = heardNanos;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
        if (closing) {
            return;
        }
        heardNanos = time.nowNanos();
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
        long nowNanos = time.nowNanos();
        if (writer.isSending() || !channel.config().isAutoRead()) {
            // A ping waits behind what is being sent, and a pong behind the messages that have not been read.
            heardNanos = nowNanos;
        }
        if (nowNanos - heardNanos > (closing ? CLOSING_NANOS : PATIENCE_NANOS) || writer.isOverdue(nowNanos)) {
            channel.close();
        } else if (event == Upgrade.Event.DRAINING) {
            draining = true;
            closeIfDrained();
        } else if (endsAsLost()) {
            closeIfDrained();
        } else {
            readIfRoom();
            tipIsDue = true;
            askForTip();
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

    /** A message that comes once the server is stopping is refused, so that the socket can end. */
    private void queue(byte[] message) {
        boolean late = draining;
        if (!memory.messages().tryTake(client, beyondFree(messageBytes + weight(message)) - beyondFree(messageBytes))) {
            close(WebSocketCloseStatus.TRY_AGAIN_LATER, "too many messages are waiting for their answers");
            return;
        }
        messageBytes += weight(message);
        queuedMessages++;
        readIfRoom();
        enqueue(messageWork, () -> {
            queuedMessages--;
            received(message, late);
            readIfRoom();
        });
    }

    private void readIfRoom() {
        channel.config().setAutoRead(closing || (queuedMessages == 0 && !holdsBack(nodeLane) && !holdsBack(poolLane)));
    }

    /** A full lane makes the client wait while it moves. When it is stuck, it refuses, so that the replicas' calls are read. */
    private boolean holdsBack(NodeLane lane) {
        return isFull(lane) && !lane.isStuck();
    }

    private boolean isFull(NodeLane lane) {
        return lane.hasWaiting() && messageBytes > FULL_LANE_BYTES;
    }

    private void releaseMessages(long weight) {
        // Closing gives back the room of all of them.
        long left = Math.max(0, messageBytes - weight);
        if (messageBytes > SocketMemory.FREE_MESSAGE_BYTES) {
            memory.messages().add(client, beyondFree(left) - beyondFree(messageBytes));
        }
        messageBytes = left;
    }

    private static int weight(byte[] message) {
        return message.length + MESSAGE_OVERHEAD_BYTES;
    }

    private static long beyondFree(long messageBytes) {
        return Math.max(0, messageBytes - SocketMemory.FREE_MESSAGE_BYTES);
    }

    private void received(byte[] body, boolean late) {
        Runnable answered = () -> {
            releaseMessages(weight(body));
            done();
        };
        if (late) {
            refuse(body, Refusals.STOPPING, answered);
            return;
        }
        // Every other message is left for a replica's worker to parse.
        SubscriptionCall own = SubscriptionCall.parse(body);
        if (own != null) {
            if (own.subscribes()) {
                subscribe(own, body, answered);
            } else {
                reply(own.unsubscribe(this::unsubscribe), answered);
            }
            return;
        }
        NodeLane lane = backend.mayWaitForNode(body) ? nodeLane : backend.mayAskPool(body) ? poolLane : null;
        if (lane != null && isFull(lane) && lane.isStuck()) {
            refuse(body, NODE_IS_SILENT, answered);
        } else if (lane != null) {
            lane.add(() -> callInLane(lane, body), () -> refuse(body, NODE_IS_SILENT, () -> leaveLane(lane, body)));
            done();
        } else {
            call(body, answered);
        }
    }

    /** One that began during a stop might be cut off, and its client could not tell whether the node took it. */
    private void callInLane(NodeLane lane, byte[] body) {
        if (draining) {
            refuse(body, Refusals.STOPPING, () -> leaveLane(lane, body));
        } else {
            call(body, () -> leaveLane(lane, body));
        }
    }

    private void leaveLane(NodeLane lane, byte[] body) {
        Loops.offer(channel.eventLoop(), () -> {
            releaseMessages(weight(body));
            lane.ended();
            readIfRoom();
            closeIfDrained();
        });
    }

    private void call(byte[] body, Runnable then) {
        ask(
                meter.before(backend::answer, Bill.Kind.REQUEST),
                Call.rpc(body, client),
                (source, answer) -> {
                    if (source == null) {
                        // It may have sent a transaction, so it must not be refused.
                        sendOrClose(answer.copy().body(), null, then);
                    } else if (!writer.trySend(answer.copy().body(), source, then)) {
                        refuse(body, Refusals.NO_ROOM, then);
                    }
                },
                refused -> refuse(body, refused, then));
    }

    private void subscribe(SubscriptionCall call, byte[] body, Runnable then) {
        if (subscriptions.size() == MAX_SUBSCRIPTIONS) {
            reply(call.tooMany(MAX_SUBSCRIPTIONS), then);
            return;
        }
        ThreadLocalRandom random = ThreadLocalRandom.current();
        Subscription subscription = new Subscription(
                "0x%016x%016x".formatted(random.nextLong(), random.nextLong()), call.question(), body.length);
        if (!subscription.tryTakeRoom()) {
            refuse(body, NO_ROOM_TO_SUBSCRIBE, then);
            return;
        }
        // It takes no turn before its reply has been sent, since turns queue behind this message.
        subscriptions.put(subscription.id, subscription);
        ask(
                meter.before(backend::answer, Bill.Kind.REQUEST),
                turnOf(Bytes.wrap(body), SubscriptionCall.firstPosition(subscription.id)),
                (source, answer) -> {
                    if (answer.status() == Status.PARTIAL) {
                        Turn first = Turn.of(answer.copy());
                        subscription.position = SubscriptionCall.shared(first.position(), subscription.id);
                        sendOrClose(first.bytes(), source, then);
                    } else {
                        unsubscribe(subscription.id);
                        sendOrClose(answer.copy().body(), source, then);
                    }
                },
                refused -> {
                    unsubscribe(subscription.id);
                    refuse(body, refused, then);
                });
    }

    /** All subscriptions share this question, so while the tip stands, their filters cost the replicas nothing. It holds up no other work. */
    private void askForTip() {
        if (askingForTip || !tipIsDue || subscriptions.isEmpty() || draining) {
            return;
        }
        askingForTip = true;
        tipIsDue = false;
        ask(
                this::answerWithOthers,
                new Call(TIP.route(), TIP.target(), "", TIP.body(), client, CallDeadline.fromNow()),
                (tip, _) -> tellSubscriptions(each -> each.catchUpTo(tip)),
                refused -> tellSubscriptions(each -> each.refused(refused)));
    }

    private void tellSubscriptions(Consumer<Subscription> news) {
        askingForTip = false;
        List.copyOf(subscriptions.values()).forEach(news);
        closeIfDrained();
        askForTip();
    }

    private void answerWithOthers(Call call, Recipient recipient) {
        turns.answer(call.body(), call, recipient);
    }

    private boolean unsubscribe(String id) {
        Subscription ended = subscriptions.remove(id);
        if (ended != null) {
            memory.filters().add(client, -ended.sharedBytes);
            memory.subscriptions().add(client, -1);
        }
        return ended != null;
    }

    private void reply(byte[] message, Runnable then) {
        sendOrClose(ByteBuffer.wrap(message), null, then);
    }

    private void refuse(byte[] body, Refused refused, Runnable then) {
        reply(new JsonRpc().refuse(body, refused.message()), then);
    }

    private void sendOrClose(ByteBuffer lines, @Nullable Source source, Runnable then) {
        if (!writer.trySend(lines, source, then)) {
            close(WebSocketCloseStatus.TRY_AGAIN_LATER, "too many answers are waiting for their clients");
        }
    }

    private Call turnOf(Bytes request, String position) {
        return new Call(Route.Rpc.UNPARSED, "/rpc", position, request, client, CallDeadline.fromNow());
    }

    private void ask(
            BiConsumer<Call, Recipient> answerer,
            Call call,
            BiConsumer<@Nullable Source, Answer> onAnswer,
            Consumer<Refused> onRefusal) {
        if (endsAsLost()) {
            onRefusal.accept(backend.lostRefusal());
            return;
        }
        answerer.accept(call, new Recipient() {
            @Override
            public boolean isWaiting() {
                return channel.isActive();
            }

            @Override
            public void answered(@Nullable TipName tip, Answer answer) {
                if (endsAsLost() && (tip != null || !backend.maySend(call.body().array()))) {
                    refused(backend.lostRefusal());
                } else if (!closing) {
                    onAnswer.accept(Source.of(tip, backend.ledger().warns()), answer);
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

    /** The work must end in {@link #done} or {@link #close}. */
    private void enqueue(Queue<Runnable> work, Runnable next) {
        work.add(next);
        if (!busy) {
            done();
        }
    }

    /** Starts the next piece of work, in a task of its own, since answers can come at once and would nest. */
    private void done() {
        tookMessageLast = !messageWork.isEmpty() && (!tookMessageLast || subscriptionWork.isEmpty());
        Runnable next = (tookMessageLast ? messageWork : subscriptionWork).poll();
        busy = next != null;
        if (next != null) {
            channel.eventLoop().execute(() -> {
                if (!closing) {
                    next.run();
                }
            });
        }
        closeIfDrained();
    }

    /**
     * A socket's client sees no warning unless it looks for one, so the socket ends as in a stop, but refuses all that is left.
     * A server that serves a lost ledger ends only those with subscriptions, to which the chain would merely seem quiet.
     */
    private boolean endsAsLost() {
        lost |= backend.ledger().warns() && !(backend.servesLost() && subscriptions.isEmpty());
        return lost;
    }

    private void closeIfDrained() {
        if (busy || !nodeLane.isEmpty() || !poolLane.isEmpty()) {
            return;
        }
        if (lost) {
            close(WebSocketCloseStatus.INTERNAL_SERVER_ERROR, Refusals.LEDGER_LOST.message());
        } else if (draining) {
            close(WebSocketCloseStatus.SERVICE_RESTART, "this server is stopping");
        }
    }

    private void close(WebSocketCloseStatus status, String reason) {
        if (!closing) {
            forget();
            heardNanos = time.nowNanos();
            readIfRoom();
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
        messageWork.clear();
        subscriptionWork.clear();
        nodeLane.clear();
        poolLane.clear();
        releaseMessages(messageBytes);
        List.copyOf(subscriptions.keySet()).forEach(this::unsubscribe);
    }

    private final class Subscription {
        final String id;
        private final Bytes request;
        private final int sharedBytes;
        private String position = "";
        private @Nullable Source reached;
        private boolean queued;
        private long refusedSinceNanos = Timing.NEVER;

        Subscription(String id, Bytes request, int sentBytes) {
            this.id = id;
            this.request = request;
            sharedBytes = Math.max(0, Math.max(sentBytes, request.length()) - SocketMemory.FREE_FILTER_BYTES);
        }

        boolean tryTakeRoom() {
            if (!memory.subscriptions().tryTake(client, 1)) {
                return false;
            } else if (memory.filters().tryTake(client, sharedBytes)) {
                return true;
            }
            memory.subscriptions().add(client, -1);
            return false;
        }

        void catchUpTo(@Nullable Source tip) {
            if (tip != null && tip.equals(reached)) {
                refusedSinceNanos = Timing.NEVER;
            } else {
                wake();
            }
        }

        private void wake() {
            if (!queued && !draining && !closing) {
                queued = true;
                enqueue(subscriptionWork, this::takeTurn);
            }
        }

        private void takeTurn() {
            queued = false;
            if (subscriptions.containsKey(id)) {
                ask(
                        meter.before(WebSocketSession.this::answerWithOthers, Bill.Kind.TURN),
                        turnOf(request, position),
                        this::took,
                        this::turnRefused);
            } else {
                done();
            }
        }

        private void turnRefused(Refused refused) {
            refused(refused);
            done();
        }

        /** Going on after a turn that failed would leave a gap that the client could not see, so the socket ends. */
        private void took(@Nullable Source source, Answer answer) {
            if (answer.status() == Status.CONFLICT) {
                close(WebSocketCloseStatus.INTERNAL_SERVER_ERROR, "ledger_lost: " + BlockLocator.FINALIZED_UNDONE);
                return;
            } else if (answer.status() != Status.PARTIAL) {
                close(WebSocketCloseStatus.MESSAGE_TOO_BIG, "a block's logs are too large; use eth_getLogs");
                return;
            }
            Turn turn = Turn.of(answer.copy());
            if (!writer.trySend(
                    turn.bytes(), line -> SubscriptionCall.addressed(line, id), source, WebSocketSession.this::done)) {
                turnRefused(Refusals.NO_ROOM);
                return;
            }
            position = turn.position();
            reached = turn.behind() ? null : source;
            refusedSinceNanos = Timing.NEVER;
            if (turn.behind()) {
                wake();
            }
        }

        /** The position stays, so the next turn misses nothing. */
        void refused(Refused refused) {
            refusedSinceNanos = Math.min(refusedSinceNanos, time.nowNanos());
            if (time.nowNanos() - refusedSinceNanos > PATIENCE_NANOS) {
                close(WebSocketCloseStatus.TRY_AGAIN_LATER, refused.code());
            }
        }
    }
}
