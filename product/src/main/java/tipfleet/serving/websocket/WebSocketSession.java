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
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.net.ChannelFailures;
import tipfleet.runtime.net.FairBudget;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Backend;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.Loops;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Answer;
import tipfleet.serving.http.SharedTurns;
import tipfleet.serving.http.Upgrade;
import tipfleet.serving.rpc.JsonRpc;
import tipfleet.serving.rpc.SubscriptionCall;
import tipfleet.serving.usage.Bill;
import tipfleet.serving.usage.SocketMeter;
import tipfleet.serving.websocket.BlockNaming.Source;

/**
 * One WebSocket's calls, and the turns of its {@link Subscriptions}. Its event loop owns it.
 *
 * <p>It does one thing at a time, and starts the next only when the socket has taken all of the last. So a subscription's
 * id comes before its notifications, none follows its end, and a slow client falls behind on the chain and not in memory.
 * Only the question for the tip and the calls of its {@link NodeLane}s run beside that.
 */
final class WebSocketSession extends SimpleChannelInboundHandler<WebSocketFrame> {
    private static final Refused NODE_IS_SILENT =
            new Refused("upstream", "the upstream node has not answered this socket's earlier calls; retry");
    private static final long PING_NANOS = TimeUnit.SECONDS.toNanos(20);

    /** For a client that is silent. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** For the client to read why the socket ends. Closing on one that is still sending would reset the connection. */
    private static final long CLOSING_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final int FULL_LANE_BYTES = 16 << 10;

    private final Channel channel;
    private final Backend backend;
    private final SocketMeter meter;
    private final InetAddress client;
    private final RunningTime time;
    private final SocketWriter writer;
    private final MessageRoom room;
    private final Subscriptions subscriptions;

    /** The two take turns, so a message waits for one subscription at most. */
    private final Queue<Runnable> messageWork = new ArrayDeque<>();

    private final Queue<Runnable> subscriptionWork = new ArrayDeque<>();
    private final NodeLane nodeLane;

    /** For look-ups of transactions, which most often the replicas answer, and which must not wait for sends. */
    private final NodeLane poolLane;

    private int queuedMessages;

    private boolean busy;
    private boolean tookMessageLast;
    private boolean draining;
    private boolean lost;
    private boolean closing;
    private long heardNanos;
    private long pingedNanos;

    WebSocketSession(Channel channel, Backend backend, SharedTurns turns, SocketMemory memory, BlockNaming naming) {
        this.channel = channel;
        this.backend = backend;
        meter = channel.attr(SocketMeter.OF_CHANNEL).get();
        client = FairBudget.clientOf(channel);
        time = new RunningTime(channel.eventLoop().ticker());
        nodeLane = new NodeLane(time);
        poolLane = new NodeLane(time);
        writer = new SocketWriter(channel, memory, client, time, naming);
        room = new MessageRoom(memory.messages(), client);
        subscriptions = new Subscriptions(this, turns, meter, memory, client, time, writer);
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
            subscriptions.tipIsDue();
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
        if (!room.tryTake(message)) {
            close(WebSocketCloseStatus.TRY_AGAIN_LATER, "too many messages are waiting for their answers");
            return;
        }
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
        return lane.hasWaiting() && room.takenBytes() > FULL_LANE_BYTES;
    }

    private void received(byte[] body, boolean late) {
        Runnable answered = () -> {
            room.release(body);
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
                subscriptions.subscribe(own, body, answered);
            } else {
                reply(own.unsubscribe(subscriptions::unsubscribe), answered);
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
            room.release(body);
            lane.ended();
            readIfRoom();
            closeIfDrained();
        });
    }

    private void call(byte[] body, Runnable then) {
        request(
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

    void reply(byte[] message, Runnable then) {
        sendOrClose(ByteBuffer.wrap(message), null, then);
    }

    void refuse(byte[] body, Refused refused, Runnable then) {
        reply(new JsonRpc().refuse(body, refused.message()), then);
    }

    void sendOrClose(ByteBuffer lines, @Nullable Source source, Runnable then) {
        if (!writer.trySend(lines, source, then)) {
            close(WebSocketCloseStatus.TRY_AGAIN_LATER, "too many answers are waiting for their clients");
        }
    }

    /** Asks the backend, and bills it as the client's request. */
    void request(Call call, BiConsumer<@Nullable Source, Answer> onAnswer, Consumer<Refused> onRefusal) {
        ask(meter.before(backend::answer, Bill.Kind.REQUEST), call, onAnswer, onRefusal);
    }

    void ask(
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

    boolean isDraining() {
        return draining;
    }

    boolean isClosing() {
        return closing;
    }

    /** The turn must end in {@link #done} or {@link #close}. */
    void enqueueTurn(Runnable turn) {
        enqueue(subscriptionWork, turn);
    }

    /** The work must end in {@link #done} or {@link #close}. */
    private void enqueue(Queue<Runnable> work, Runnable next) {
        work.add(next);
        if (!busy) {
            done();
        }
    }

    /** Starts the next piece of work, in a task of its own, since answers can come at once and would nest. */
    void done() {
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

    void closeIfDrained() {
        if (busy || !nodeLane.isEmpty() || !poolLane.isEmpty()) {
            return;
        }
        if (lost) {
            close(WebSocketCloseStatus.INTERNAL_SERVER_ERROR, Refusals.LEDGER_LOST.message());
        } else if (draining) {
            close(WebSocketCloseStatus.SERVICE_RESTART, "this server is stopping");
        }
    }

    void close(WebSocketCloseStatus status, String reason) {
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
        room.releaseAll();
        subscriptions.endAll();
    }
}
