package tipfleet.serving.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.DuplexChannel;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.zip.Deflater;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.net.FairBudget;
import tipfleet.runtime.net.Transport;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.answer.TranslatedCall;
import tipfleet.serving.api.EventStream;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.RpcHandler;
import tipfleet.serving.api.Status;
import tipfleet.serving.api.Turn;
import tipfleet.serving.usage.Bill;
import tipfleet.serving.usage.Client;
import tipfleet.serving.usage.Sender;

/**
 * Takes one client's requests to the backend, several at a time, and sends their responses in order. Its event loop owns
 * it.
 *
 * <p>Requests are started only while the socket has taken all earlier responses. So a slow client holds an answer or two
 * and never a snapshot, and its later requests are admitted afresh when it has caught up.
 */
final class ClientConnection {
    /** With this much waiting for the oldest request's response, the later requests are given up for now. */
    private static final int MAX_QUEUED_BYTES = 1 << 20;

    /** A client that closes its side has nearly always left, but may be waiting. Long work is not done for it. */
    private static final long HALF_CLOSED_MILLIS = 1500;

    private enum State {
        OPEN,
        /** The last answer has gone; input is discarded until the client closes, as a reset could destroy it. */
        ENDED
    }

    final boolean isProxy;

    private final Client peer;
    private final DuplexChannel channel;
    private final Dispatcher dispatcher;
    private final PortState port;
    private final boolean surplus;
    private final RequestQueue requests;
    private final ResponseWriter writer;
    private final AnswerRoom room;
    private final ClientTimeouts timeouts = new ClientTimeouts();
    private final Runnable serveAgain = this::serveAgain;
    private State state = State.OPEN;
    private boolean isNew = true;
    private boolean serving;
    private boolean serveScheduled;
    private boolean abandoned;
    private boolean listedAsIdle;
    private boolean resetsOnClose;
    private int heldBytes;

    private @Nullable OpenResponse open;

    /** A {@code surplus} connection is over the limit, and gets one refusal. */
    ClientConnection(DuplexChannel channel, RequestDecoder decoder, Dispatcher dispatcher, boolean surplus) {
        this.channel = channel;
        this.dispatcher = dispatcher;
        this.port = dispatcher.port;
        this.surplus = surplus;
        requests = new RequestQueue(channel.config(), decoder);
        writer = new ResponseWriter(channel, dispatcher.sendBuffer, this::serve);
        peer = Client.at(FairBudget.clientOf(channel));
        isProxy = port.limits.proxies().has(peer.share());
        room = new AnswerRoom(port, peer.share());
    }

    /** Only a trusted proxy may name another client than itself. */
    Client clientOf(Sender sender) {
        String named = sender.forwardedFor();
        return named != null && isProxy ? port.limits.proxies().clientIn(named) : peer;
    }

    /** Whether that sender's next request is refused for lack of time. */
    boolean isShed(Sender sender) {
        return dispatcher.shedder.sheds(clientOf(sender).share());
    }

    /** Of what has just been read. */
    long arrivalNanos() {
        return dispatcher.arrivalNanos(channel, isNew);
    }

    void received(ParsedRequest request) {
        received(request, arrivalNanos());
    }

    void received(ParsedRequest request, long arrivedNanos) {
        if (!requests.isEnding()) {
            PendingRequest pending = new PendingRequest(this, request, arrivedNanos);
            isNew = false;
            pending.first = isIdle();
            pending.last |= surplus && !(request.route() instanceof Route.Continue);
            requests.add(pending);
        }
    }

    /** Whether another protocol may have the socket. */
    boolean isIdle() {
        return requests.isEmpty() && !requests.isEnding() && writer.isEmpty();
    }

    /** Refuses a request for another protocol, which never entered the queue. */
    void refuseUpgrade(Route.Gated route, Refused why) {
        received(ParsedRequest.internal(route, true));
        PendingRequest pending = requests.startNext();
        if (pending != null) {
            pending.refused(why);
        }
    }

    void inputEnded() {
        if (state == State.ENDED || (open != null && open.isEventStream())) {
            channel.close();
            return;
        }
        finish();
        if (!requests.isEmpty()) {
            channel.eventLoop().schedule(this::abandon, HALF_CLOSED_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    /** Does what can be done now. */
    void serve() {
        listAsIdle(false);
        if (serving || state != State.OPEN) {
            return;
        }
        serving = true;
        try {
            if (!writer.hasRoom()) {
                writer.flush();
            }
            do {
                sendFinished();
            } while (startNext());
            writer.flush();
            if (!writer.hasRoom()) {
                requests.backOff();
            } else if (state == State.OPEN
                    && writer.isEmpty()
                    && requests.isEmpty()
                    && requests.isEnding()
                    && open == null) {
                end();
            }
            requests.resumeIfRoom();
        } catch (RuntimeException | OutOfMemoryError e) {
            abort(e);
        }
        serving = false;
        account();
    }

    /** Whether the ledger has turned out to be lost while this answer was made. One that may have sent a transaction must be heard. */
    boolean withholds(PendingRequest pending, @Nullable TipName tip) {
        return refusesAsLost(pending.request)
                && (tip != null
                        || !dispatcher.backend.maySend(pending.request.body().array()));
    }

    Refused lostRefusal() {
        return dispatcher.backend.lostRefusal();
    }

    /** Whether a response given now is copied before the call returns. */
    boolean sendsAtOnce(PendingRequest pending) {
        return pending.equals(requests.oldest()) && writer.hasRoom();
    }

    /** Whether there is memory to keep a large answer until the client has taken it. */
    boolean tryReserve(PendingRequest pending, int bytes) {
        if (!room.tryGrowTo(writer.heldBytes() + requests.reservedBytes() + bytes)) {
            // Results in parts that each kept their room while they waited for more could wait for each other.
            room.shrinkTo(writer.heldBytes() + requests.reservedBytes());
            return false;
        }
        pending.reservedBytes = bytes;
        // Left alone the kernel takes megabytes at a time, and a slow reader could not be told from one that has
        // stopped.
        Transport.limitUnsent(channel, ResponseWriter.SLICE_BYTES);
        return true;
    }

    void responded(PendingRequest pending) {
        requests.hold(pending);
        try {
            sendFinished();
        } catch (RuntimeException | OutOfMemoryError e) {
            abort(e);
        }
        if (!writer.hasRoom() || requests.heldBytes() + reservedBytes() > MAX_QUEUED_BYTES) {
            requests.backOff();
        }
        if (!serving && !serveScheduled) {
            // More answers may come in this round of the loop, and can share the write.
            serveScheduled = true;
            dispatcher.writes.add(serveAgain);
        }
    }

    /** Passes the answer on, compressed if it is large and the client takes gzip. */
    void encode(PendingRequest pending, Outgoing plain, Consumer<Outgoing> then) {
        Gzip gzip = open != null ? open.gzip : Gzip.forAnswer(pending.request, plain);
        if (gzip == null) {
            then.accept(plain);
            return;
        }
        // A small last part may be borrowed, so it is done here and now.
        boolean taken = plain.bytes().remaining() > Recipient.PIECE_BYTES
                && port.compressors.offer(pending.client(), plain.bytes().remaining(), () -> {
                    if (pending.isWaiting()) {
                        Outgoing compressed = plain.compressed(gzip, Deflater.BEST_SPEED);
                        dispatcher.execute(() -> then.accept(compressed));
                    }
                });
        if (!taken) {
            // Better large than late. A body that has begun as gzip must go on so, and is only framed.
            then.accept(open == null ? plain : plain.compressed(gzip, Deflater.NO_COMPRESSION));
        }
    }

    void writeAnswer(PendingRequest pending, Outgoing answer) {
        Turn turn = answer.turn();
        if (open == null && turn == null) {
            dispatcher.responses.answer(writer, pending, answer);
        } else if (open == null) {
            // The response has no length, and ends with the connection.
            pending.last = true;
            requests.seal();
            requests.cancelAll();
            dispatcher.responses.openHead(writer, pending, answer.tip(), answer.gzip() != null);
            if (!pending.request.headOnly()) {
                open = new OpenResponse(pending.request, answer.gzip(), pending.watch);
                if (!open.isEventStream() && !OpenResponse.isChunked(open.request)) {
                    resetOnClose(true);
                }
                writeAnswer(pending, answer);
            }
        } else if (answer.status() != Status.OK) {
            drop("unfinished_result");
        } else {
            if (OpenResponse.isChunked(open.request)) {
                writer.chunk(answer.bytes(), turn == null);
            } else {
                writer.body(answer.bytes());
            }
            if (turn == null) {
                open = null;
            } else {
                open.took(turn);
                if (open.isEventStream() && dispatcher.isStopping()) {
                    endStream(Refusals.STOPPING);
                }
            }
        }
    }

    void writeRefusal(PendingRequest pending, Refused refused) {
        port.metrics.refused(refused);
        if (open == null) {
            dispatcher.responses.refusal(writer, pending, refused);
        } else if (open.isEventStream()) {
            endStream(refused);
        } else if (!open.outlivesRefusal(System.nanoTime(), port.limits)) {
            drop("unfinished_result");
        }
    }

    /** Gives an open response its next turn. */
    void wake() {
        if (open != null) {
            open.wake();
            serve();
        }
    }

    void tipChanged() {
        if (open != null && open.watch != null) {
            open.watch.tipChanged();
        } else {
            wake();
        }
    }

    /** Sends the client of an event stream to another server. */
    void leaveIfStreaming() {
        if (open != null && open.isEventStream()) {
            finish();
        }
    }

    /** Answers the requests that have arrived, and then ends. */
    void finish() {
        requests.seal();
        if (open != null && open.isEventStream()) {
            requests.cancelAll();
            endStream(Refusals.STOPPING);
        } else if (state == State.ENDED) {
            channel.close();
        }
        serve();
    }

    /** Closes the connection if the client has kept it waiting for too long. Called at each tick. */
    void checkTimeouts(long nowNanos) {
        long stallNanos = port.limits.stallTimeout().toNanos();
        if (writer.countStall(ClientTimeouts.tickNanos(port.limits)) > stallNanos
                && nowNanos - port.lackedRoomNanos < stallNanos) {
            drop("memory");
            return;
        }
        ClientTimeouts.Wait wait = waitingFor();
        if (!timeouts.ranOut(wait, writer.heldBytes(), port.limits)) {
            listAsIdle(timeouts.isIdle());
            return;
        }
        if (wait == ClientTimeouts.Wait.REST_OF_REQUEST) {
            port.metrics.dropped("slow_request");
            String message = "the request did not arrive within "
                    + port.limits.stallTimeout().toMillis() + " ms";
            received(ParsedRequest.internal(
                    new Route.Rejected(Status.REQUEST_TIMEOUT, "request_timeout", message), true));
            finish();
        } else if (wait == ClientTimeouts.Wait.READING) {
            drop("slow_reader");
        } else {
            channel.close();
        }
    }

    /** Closes it to make room, or the next idle one if its client has just spoken. Any thread may call it. */
    void giveWayTo(Channel newcomer) {
        dispatcher.execute(() -> {
            if (listedAsIdle) {
                drop("idle_at_limit");
            } else if (channel.isOpen() && !port.idle.makeRoomFor(newcomer)) {
                port.metrics.dropped("too_many_connections");
                newcomer.close();
            }
        });
    }

    int heldBytes() {
        return heldBytes;
    }

    void drop(String reason) {
        port.metrics.dropped(reason);
        forget();
        channel.close();
    }

    /** Lets go of everything, as the socket is closing. */
    void forget() {
        listAsIdle(false);
        state = State.ENDED;
        closeResponse();
        requests.seal();
        requests.cancelAll();
        writer.forget();
        account();
    }

    private void listAsIdle(boolean idle) {
        if (idle != listedAsIdle) {
            listedAsIdle = idle;
            port.idle.set(this, idle);
        }
    }

    private void serveAgain() {
        serveScheduled = false;
        serve();
    }

    private void abandon() {
        abandoned = true;
        PendingRequest oldest = requests.oldest();
        if (oldest != null
                && open == null
                && !dispatcher.backend.maySend(oldest.request.body().array())) {
            oldest.refused(Refusals.HUNG_UP);
        }
    }

    private boolean startNext() {
        if (state != State.OPEN || !writer.hasRoom()) {
            return false;
        }
        if (open != null && requests.isEmpty() && open.takeDue()) {
            requests.add(new PendingRequest(this, open.request, System.nanoTime()));
        }
        PendingRequest pending = requests.startNext();
        if (pending == null) {
            return false;
        }
        ParsedRequest request = pending.request;
        switch (request.route()) {
            case Route.Ungated route -> dispatcher.ungated.respond(pending, route, surplus);
            case Route.Gated _ when surplus -> pending.refused(Refusals.CONNECTIONS);
            case Route.Gated _ when refusesAsLost(request) -> pending.refused(lostRefusal());
            case Route.Gated route
            when route.equals(OrdinaryRequests.UNREAD) || (open == null && !admit(pending)) -> {
                port.metrics.shed.increment();
                pending.refused(Refusals.NO_TIME);
                dispatcher.backend.refusedUnread();
            }
            case Route.Rpc _, Route.Translated _ when abandoned && open == null -> pending.refused(Refusals.HUNG_UP);
            case Route.Gated route -> begin(pending, route);
        }
        return true;
    }

    private boolean admit(PendingRequest pending) {
        return dispatcher.shedder.admit(pending.client());
    }

    private void begin(PendingRequest pending, Route.Gated route) {
        ParsedRequest request = pending.request;
        Client asker = clientOf(request.sender());
        Call asked =
                new Call(route, request.target(), position(request), request.body(), asker.share(), pending.deadline());
        Bill bill = pending.bill != null ? pending.bill : billFor(pending, asker, asked);
        pending.bill = bill;
        Call call = bill == null ? asked : asked.tracedBy(bill);
        LedgerToken after = request.after();
        if (bill != null && !bill.admit()) {
            pending.refused(Bill.OVER_QUOTA);
        } else if (after == null || open != null) {
            answer(call, pending, pending);
        } else {
            dispatcher.ledgerAfter.answer(
                    after, call.client(), call.deadline(), to -> answer(call, pending, to), pending);
        }
    }

    /** Null if nobody needs its figures. A proxy is told each request's cost. */
    private @Nullable Bill billFor(PendingRequest pending, Client asker, Call call) {
        Sender sender = pending.request.sender();
        int weight = open == null ? dispatcher.sampler.weightOf(pending.arrivedNanos) : 0;
        Bill.Kind kind = open == null ? Bill.Kind.REQUEST : open.isEventStream() ? Bill.Kind.TURN : Bill.Kind.PART;
        return weight > 0 || isProxy || port.meter.needsBill(sender)
                ? port.meter.open(asker, sender, call, kind, pending.arrivedNanos, weight)
                : null;
    }

    private void answer(Call call, PendingRequest pending, Recipient recipient) {
        if (!recipient.isWaiting()) {
            return;
        }
        if (open != null && open.watch != null) {
            dispatcher.watchers.answer(open.watch, new Watch.Request(call, recipient));
        } else if (call.route() instanceof Route.Stream stream && stream.accounts() != null) {
            pending.watch = new Watch(stream.accounts(), call.position(), this::wake);
            dispatcher.watchers.answer(pending.watch, new Watch.Request(call, recipient));
        } else if (call.route() instanceof Route.Stream stream) {
            dispatcher.streams.answer(stream, call, recipient);
        } else {
            TranslatedCall.answer(dispatcher.backend, call, recipient);
        }
    }

    /** A result that has begun is finished, as it is after any other fork. */
    private boolean refusesAsLost(ParsedRequest request) {
        return dispatcher.backend.refusesAsLost()
                && (open == null || open.isEventStream())
                && !request.takesLostLedger();
    }

    private String position(ParsedRequest request) {
        if (open != null) {
            return open.position();
        }
        return switch (request.route()) {
            case Route.Stream stream -> EventStream.firstPosition(stream);
            case Route.Rpc _ -> RpcHandler.IN_PARTS;
            default -> "";
        };
    }

    private void sendFinished() {
        PendingRequest finished;
        while (writer.hasRoom() && (finished = requests.takeFinished()) != null) {
            timeouts.progressed();
            // Told in time, a client takes its next request elsewhere, and does not lose it in the stop.
            if (port.draining
                    && requests.isEmpty()
                    && !requests.midRequest()
                    && !(finished.request.route() instanceof Route.Continue)) {
                finished.last = true;
                requests.seal();
            }
            if (open == null && System.nanoTime() - finished.arrivedNanos > Transport.ACK_PATIENCE_NANOS) {
                Transport.delayAcksAgain(channel);
            }
            Objects.requireNonNull(finished.response).accept(writer);
            if (writer.isFull()) {
                writer.flush();
            }
        }
    }

    /** Clients discard an event that has no end. Any further line would end it, with only some of its items. */
    private void endStream(Refused refused) {
        boolean midEvent = open != null && open.isMidEvent();
        closeResponse();
        if (!midEvent) {
            dispatcher.responses.streamEnd(writer, refused);
        }
    }

    private void closeResponse() {
        if (open != null && open.watch != null) {
            open.watch.close();
        }
        open = null;
    }

    private ClientTimeouts.Wait waitingFor() {
        if (!writer.hasRoom()) {
            return ClientTimeouts.Wait.READING;
        }
        if (state == State.ENDED || (surplus && requests.isEmpty())) {
            return ClientTimeouts.Wait.CLOSING;
        }
        if (open != null || !requests.isEmpty()) {
            return ClientTimeouts.Wait.NOTHING;
        }
        return requests.midRequest() ? ClientTimeouts.Wait.REST_OF_REQUEST : ClientTimeouts.Wait.NEXT_REQUEST;
    }

    /**
     * After a bug, or a lack of direct memory. The client would take the next response for the missing one, and Netty
     * would only log the failure, leaving the other connections of the same task without their turns.
     */
    private void abort(Throwable cause) {
        port.metrics.failed(cause);
        drop("internal_error");
    }

    /** For HTTP/1.0, a reset is the only sign that a body without a length is not whole. The kernel sends it even if this process dies. */
    private void resetOnClose(boolean reset) {
        if (reset != resetsOnClose && channel.isOpen()) {
            resetsOnClose = reset;
            channel.config().setOption(ChannelOption.SO_LINGER, reset ? 0 : -1);
        }
    }

    private void end() {
        resetOnClose(false);
        state = State.ENDED;
        requests.seal();
        if (channel.isInputShutdown() || dispatcher.isStopping()) {
            channel.close();
        } else {
            channel.shutdownOutput();
        }
    }

    private long reservedBytes() {
        return room.takenBytes() == 0 ? 0 : requests.reservedBytes();
    }

    /** A result in parts keeps its room between them, so that later requests cannot take it. */
    private void account() {
        long answerBytes = writer.heldBytes() + reservedBytes();
        if (open == null || open.isEventStream()) {
            room.shrinkTo(answerBytes);
        }
        int held = requests.heldBytes() + (int) Math.max(0, answerBytes - room.takenBytes());
        if (held != heldBytes) {
            int change = held - heldBytes;
            heldBytes = held;
            dispatcher.hold(change);
        }
    }
}
