package tipfleet.serving.http;

import io.netty.channel.socket.DuplexChannel;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.Status;
import tipfleet.serving.api.Subscription;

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
        /** It waits in a {@link Crowd}. */
        PARKED,
        /** The last answer has gone; input is discarded until the client closes, as a reset could destroy it. */
        ENDED
    }

    private final DuplexChannel channel;
    private final Dispatcher dispatcher;
    private final PortState port;
    private final boolean surplus;
    private final RequestQueue requests;
    private final ResponseWriter writer;
    private final Patience patience = new Patience();
    private final Runnable serveAgain = this::serveAgain;
    private State state = State.OPEN;
    private boolean serving;
    private boolean serveScheduled;
    private boolean abandoned;
    private int heldBytes;

    /** Set while the connection carries a tip stream. */
    private @Nullable String streamPosition;

    private boolean streamIsDue;

    /** A {@code surplus} connection is over the limit, and gets one refusal. */
    ClientConnection(DuplexChannel channel, RequestDecoder decoder, Dispatcher dispatcher, boolean surplus) {
        this.channel = channel;
        this.dispatcher = dispatcher;
        this.port = dispatcher.port;
        this.surplus = surplus;
        requests = new RequestQueue(channel.config(), decoder);
        writer = new ResponseWriter(channel, this::serve);
    }

    void received(ParsedRequest request) {
        if (!requests.isEnding()) {
            PendingRequest pending = new PendingRequest(this, request, System.nanoTime());
            pending.last |= surplus && !(request.route() instanceof Route.Continue);
            requests.add(pending);
        }
    }

    /** Whether another protocol may have the socket. */
    boolean isIdle() {
        return requests.isEmpty() && !requests.isEnding() && writer.hasRoom();
    }

    void inputEnded() {
        if (state == State.ENDED || streamPosition != null) {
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
        serve(surplus ? Refusals.CONNECTIONS : null);
    }

    /** The same, but refuses what would have gone to the backend, unless {@code refusal} is null. */
    void serve(@Nullable Refused refusal) {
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
            } while (startNext(refusal));
            writer.flush();
        } catch (RuntimeException | OutOfMemoryError e) {
            abort(e);
        }
        serving = false;
        if (!writer.hasRoom()) {
            requests.backOff();
        } else if (state == State.OPEN && requests.isEmpty() && requests.isEnding() && streamPosition == null) {
            end();
        }
        requests.resumeIfRoom();
        account();
    }

    /** Parks it if a request for a tip would be started now. Health checks and streams are never held back. */
    boolean tryPark() {
        boolean parks =
                state == State.OPEN && !surplus && streamPosition == null && writer.hasRoom() && requests.nextIsGated();
        if (parks) {
            state = State.PARKED;
        }
        return parks;
    }

    void unpark(@Nullable Refused refusal) {
        if (state == State.PARKED) {
            state = State.OPEN;
            serve(refusal);
        }
    }

    /** Whether a response given now is copied before the call returns. */
    boolean sendsAtOnce(PendingRequest pending) {
        return pending.equals(requests.oldest()) && writer.hasRoom();
    }

    void responded(PendingRequest pending) {
        requests.hold(pending);
        try {
            sendFinished();
        } catch (RuntimeException | OutOfMemoryError e) {
            abort(e);
        }
        if (!writer.hasRoom() || requests.heldBytes() > MAX_QUEUED_BYTES) {
            requests.backOff();
        }
        if (requests.isEmpty()) {
            serve();
        } else if (!serving && !serveScheduled) {
            // More answers may come in this round of the loop, and can share the write.
            serveScheduled = dispatcher.execute(serveAgain);
        }
    }

    void writeAnswer(PendingRequest pending, @Nullable TipName tip, Answer answer) {
        if (!(pending.request.route() instanceof Route.Stream)) {
            dispatcher.responses.answer(writer, pending, tip, answer);
            return;
        }
        if (streamPosition == null) {
            dispatcher.responses.streamHead(writer, pending, tip);
        }
        if (!pending.request.headOnly()) {
            Subscription.Turn turn = Subscription.Turn.of(answer);
            streamPosition = turn.position();
            writer.body(turn.events());
            if (dispatcher.isStopping()) {
                endStream(Refusals.STOPPING);
            }
        }
    }

    void writeRefusal(PendingRequest pending, Refused refused) {
        port.metrics.refused(refused);
        if (streamPosition == null) {
            dispatcher.responses.refusal(writer, pending, refused);
        } else {
            endStream(refused);
        }
    }

    /** Brings a stream up to date. A turn that is under way may be too early, so another follows it. */
    void wake() {
        if (streamPosition != null) {
            streamIsDue = true;
            serve();
        }
    }

    /** Answers the requests that have arrived, and then ends. */
    void finish() {
        requests.seal();
        if (streamPosition != null) {
            requests.cancelAll();
            endStream(Refusals.STOPPING);
        } else if (state == State.ENDED) {
            channel.close();
        }
        serve();
    }

    /** Closes the connection if the client has kept it waiting for too long. Called a few times a timeout. */
    void checkPatience(long nowNanos) {
        Patience.Wait wait = waitingFor();
        if (!patience.ranOut(wait, writer.heldBytes(), nowNanos, port.limits)) {
            return;
        }
        if (wait == Patience.Wait.REST_OF_REQUEST) {
            port.metrics.dropped("slow_request");
            String message = "the request did not arrive within "
                    + port.limits.stallTimeout().toMillis() + " ms";
            received(ParsedRequest.internal(
                    new Route.Rejected(Status.REQUEST_TIMEOUT, "request_timeout", message), true));
            finish();
        } else if (wait == Patience.Wait.READING) {
            drop("slow_reader");
        } else {
            channel.close();
        }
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
        state = State.ENDED;
        streamPosition = null;
        requests.seal();
        requests.cancelAll();
        writer.forget();
        account();
    }

    private void serveAgain() {
        serveScheduled = false;
        serve();
    }

    private void abandon() {
        abandoned = true;
        PendingRequest oldest = requests.oldest();
        if (oldest != null) {
            oldest.refused(Refusals.HUNG_UP);
        }
    }

    private boolean startNext(@Nullable Refused refusal) {
        if (state != State.OPEN || !writer.hasRoom()) {
            return false;
        }
        if (streamIsDue && streamPosition != null && requests.isEmpty()) {
            streamIsDue = false;
            requests.add(new PendingRequest(this, ParsedRequest.STREAM_TURN, System.nanoTime()));
        }
        PendingRequest pending = requests.startNext();
        if (pending == null) {
            return false;
        }
        ParsedRequest request = pending.request;
        switch (request.route()) {
            case Route.Ungated route -> dispatcher.respond(pending, route, surplus);
            case Route.Gated _ when refusal != null -> pending.refused(refusal);
            case Route.Rpc _ when abandoned -> pending.refused(Refusals.HUNG_UP);
            case Route.Gated route ->
                dispatcher.backend.answer(
                        new Call(route, request.target(), position(request), request.body()), pending);
        }
        return true;
    }

    private String position(ParsedRequest request) {
        if (streamPosition != null) {
            return streamPosition;
        }
        return request.route() instanceof Route.Stream ? Subscription.firstPosition(request.known()) : "";
    }

    private void sendFinished() {
        PendingRequest finished;
        while (writer.hasRoom() && (finished = requests.takeFinished()) != null) {
            patience.progressed();
            // Told in time, a client takes its next request elsewhere, and does not lose it in the stop.
            if (port.draining
                    && requests.isEmpty()
                    && !requests.midRequest()
                    && !(finished.request.route() instanceof Route.Continue)) {
                finished.last = true;
                requests.seal();
            }
            Objects.requireNonNull(finished.response).accept(writer);
            if (writer.isFull()) {
                writer.flush();
            }
        }
    }

    private void endStream(Refused refused) {
        streamPosition = null;
        dispatcher.responses.streamEnd(writer, refused);
    }

    private Patience.Wait waitingFor() {
        if (!writer.hasRoom()) {
            return Patience.Wait.READING;
        }
        if (state == State.ENDED || (surplus && requests.isEmpty())) {
            return Patience.Wait.CLOSING;
        }
        if (streamPosition != null || !requests.isEmpty()) {
            return Patience.Wait.NOTHING;
        }
        return requests.midRequest() ? Patience.Wait.REST_OF_REQUEST : Patience.Wait.NEXT_REQUEST;
    }

    /**
     * After a bug, or a lack of direct memory. The client would take the next response for the missing one, and Netty
     * would only log the failure, leaving the other connections of the same task without their turns.
     */
    private void abort(Throwable cause) {
        port.metrics.failed(cause);
        drop("internal_error");
    }

    private void end() {
        state = State.ENDED;
        requests.seal();
        if (channel.isInputShutdown() || dispatcher.isStopping()) {
            channel.close();
        } else {
            channel.shutdownOutput();
        }
    }

    private void account() {
        int held = requests.heldBytes() + writer.heldBytes();
        if (held != heldBytes) {
            int change = held - heldBytes;
            heldBytes = held;
            dispatcher.hold(change);
        }
    }
}
