package tipfleet.serving.websocket;

import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Timing;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.CallDeadline;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.BlockLocator;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.Status;
import tipfleet.serving.api.Turn;
import tipfleet.serving.http.SharedTurns;
import tipfleet.serving.rpc.SubscriptionCall;
import tipfleet.serving.usage.Bill;
import tipfleet.serving.usage.SocketMeter;
import tipfleet.serving.websocket.BlockNaming.Source;

/** One WebSocket's subscriptions: where each stands on the chain, and when it needs a turn of its session. Their event loop owns them. */
final class Subscriptions {
    static final int MAX_SUBSCRIPTIONS = 32;

    private static final Refused NO_ROOM_TO_SUBSCRIBE = new Refused(
            "overloaded", "this server has no room for that subscription; retry, or make its filter smaller");

    /** For a subscription that is refused again and again. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(60);

    private static final Call TIP = Call.rpc(
            "{\"jsonrpc\":\"2.0\",\"id\":0,\"method\":\"eth_blockNumber\"}".getBytes(StandardCharsets.US_ASCII),
            InetAddress.getLoopbackAddress());

    private final WebSocketSession session;
    private final SharedTurns turns;
    private final SocketMeter meter;
    private final SocketMemory memory;
    private final InetAddress client;
    private final RunningTime time;
    private final SocketWriter writer;
    private final Map<String, Subscription> byId = new HashMap<>();
    private boolean askingForTip;
    private boolean tipIsDue;

    Subscriptions(
            WebSocketSession session,
            SharedTurns turns,
            SocketMeter meter,
            SocketMemory memory,
            InetAddress client,
            RunningTime time,
            SocketWriter writer) {
        this.session = session;
        this.turns = turns;
        this.meter = meter;
        this.memory = memory;
        this.client = client;
        this.time = time;
        this.writer = writer;
    }

    void subscribe(SubscriptionCall call, byte[] body, Runnable then) {
        if (byId.size() == MAX_SUBSCRIPTIONS) {
            session.reply(call.tooMany(MAX_SUBSCRIPTIONS), then);
            return;
        }
        ThreadLocalRandom random = ThreadLocalRandom.current();
        Subscription subscription = new Subscription(
                "0x%016x%016x".formatted(random.nextLong(), random.nextLong()), call.question(), body.length);
        if (!subscription.tryTakeRoom()) {
            session.refuse(body, NO_ROOM_TO_SUBSCRIBE, then);
            return;
        }
        // It takes no turn before its reply has been sent, since turns queue behind this message.
        byId.put(subscription.id, subscription);
        session.request(
                turnOf(Bytes.wrap(body), SubscriptionCall.firstPosition(subscription.id)),
                (source, answer) -> {
                    if (answer.status() == Status.PARTIAL) {
                        Turn first = Turn.of(answer.copy());
                        subscription.position = SubscriptionCall.shared(first.position(), subscription.id);
                        session.sendOrClose(first.bytes(), source, then);
                    } else {
                        unsubscribe(subscription.id);
                        session.sendOrClose(answer.copy().body(), source, then);
                    }
                },
                refused -> {
                    unsubscribe(subscription.id);
                    session.refuse(body, refused, then);
                });
    }

    /** The tip may have moved. */
    void tipIsDue() {
        tipIsDue = true;
        askForTip();
    }

    /** All subscriptions share this question, so while the tip stands, their filters cost the replicas nothing. It holds up no other work. */
    private void askForTip() {
        if (askingForTip || !tipIsDue || byId.isEmpty() || session.isDraining()) {
            return;
        }
        askingForTip = true;
        tipIsDue = false;
        session.ask(
                this::answerWithOthers,
                new Call(TIP.route(), TIP.target(), "", TIP.body(), client, CallDeadline.fromNow()),
                (tip, _) -> tellSubscriptions(each -> each.catchUpTo(tip)),
                refused -> tellSubscriptions(each -> each.refused(refused)));
    }

    private void tellSubscriptions(Consumer<Subscription> news) {
        askingForTip = false;
        List.copyOf(byId.values()).forEach(news);
        session.closeIfDrained();
        askForTip();
    }

    private void answerWithOthers(Call call, Recipient recipient) {
        turns.answer(call.body(), call, recipient);
    }

    boolean isEmpty() {
        return byId.isEmpty();
    }

    void endAll() {
        List.copyOf(byId.keySet()).forEach(this::unsubscribe);
    }

    boolean unsubscribe(String id) {
        Subscription ended = byId.remove(id);
        if (ended != null) {
            memory.filters().add(client, -ended.sharedBytes);
            memory.subscriptions().add(client, -1);
        }
        return ended != null;
    }

    private Call turnOf(Bytes request, String position) {
        return new Call(Route.Rpc.UNPARSED, "/rpc", position, request, client, CallDeadline.fromNow());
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
            if (!queued && !session.isDraining() && !session.isClosing()) {
                queued = true;
                session.enqueueTurn(this::takeTurn);
            }
        }

        private void takeTurn() {
            queued = false;
            if (byId.containsKey(id)) {
                session.ask(
                        meter.before(Subscriptions.this::answerWithOthers, Bill.Kind.TURN),
                        turnOf(request, position),
                        this::took,
                        this::turnRefused);
            } else {
                session.done();
            }
        }

        private void turnRefused(Refused refused) {
            refused(refused);
            session.done();
        }

        /** Going on after a turn that failed would leave a gap that the client could not see, so the socket ends. */
        private void took(@Nullable Source source, Answer answer) {
            if (answer.status() == Status.CONFLICT) {
                session.close(
                        WebSocketCloseStatus.INTERNAL_SERVER_ERROR, "ledger_lost: " + BlockLocator.FINALIZED_UNDONE);
                return;
            } else if (answer.status() != Status.PARTIAL) {
                session.close(WebSocketCloseStatus.MESSAGE_TOO_BIG, "a block's logs are too large; use eth_getLogs");
                return;
            }
            Turn turn = Turn.of(answer.copy());
            if (!writer.trySend(turn.bytes(), line -> SubscriptionCall.addressed(line, id), source, session::done)) {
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
                session.close(WebSocketCloseStatus.TRY_AGAIN_LATER, refused.code());
            }
        }
    }
}
