package tipfleet.serving.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.socket.DuplexChannel;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.api.EventStream;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.Status;

/**
 * Takes one client's requests from its {@link Inbox} to its {@link Outbox}, strictly in order. Its event loop owns it.
 *
 * <p>Answers are rendered only while the socket has taken all earlier ones. So a slow client holds one buffer of bytes
 * and never a snapshot, and its later requests are admitted afresh when it has caught up.
 */
final class Connection {
    /** Pipelined answers share one write, up to about this size. */
    private static final int BATCH_BYTES = 64 << 10;

    private enum State {
        /** Nothing stops the next request. */
        FREE,
        /** The gate is deciding, or the connection is parked in a {@link Crowd}. */
        SUSPENDED,
        /** A worker or another replica has the oldest request. */
        WORKING,
        /** The last answer has gone; input is discarded until the client closes, as a reset could destroy it. */
        ENDED
    }

    private final DuplexChannel channel;
    private final Dispatcher dispatcher;
    private final boolean surplus;
    private final Inbox inbox;
    private final Outbox outbox;
    private final Patience patience = new Patience();

    private State state = State.FREE;
    private @Nullable EventStream stream;
    private @Nullable Runnable cancelWork;
    private int heldBytes;

    /** A {@code surplus} connection is over the limit, and gets one refusal. */
    Connection(DuplexChannel channel, RequestDecoder decoder, Dispatcher dispatcher, boolean surplus) {
        this.channel = channel;
        this.dispatcher = dispatcher;
        this.surplus = surplus;
        inbox = new Inbox(channel.config(), decoder);
        // Not from inside the flush that finished a write: the next would be left pending too.
        outbox = new Outbox(channel, () -> dispatcher.execute(this::serve));
    }

    void received(Request request) {
        if (!inbox.isEnding()) {
            inbox.add(surplus && !(request.route() instanceof Route.Continue) ? request.asLast() : request);
        }
    }

    /** A client may close its side and still wait for answers. One that leaves a stream looks the same. */
    void inputEnded() {
        if (state == State.ENDED || stream != null) {
            channel.close();
        } else {
            finish();
        }
    }

    /** Answers what can be answered now. */
    void serve() {
        serve(surplus ? dispatcher.responder.refusing(Refusals.CONNECTIONS) : dispatcher.backend, inbox.size());
    }

    /** Refuses what would have been answered now. */
    void shed() {
        serve(dispatcher.responder.refusing(Refusals.OVERLOADED), inbox.size());
    }

    /** Puts the request back, to wait for {@link #resume} with all later ones. */
    void suspend(Request request) {
        inbox.putBack(request);
        state = State.SUSPENDED;
    }

    /** Suspends it if a request for a tip would be answered now. Health checks and streams are never held back. */
    boolean trySuspend() {
        boolean suspends = state == State.FREE && !surplus && stream == null && outbox.isEmpty() && inbox.nextIsGated();
        if (suspends) {
            state = State.SUSPENDED;
        }
        return suspends;
    }

    /** The requests that a decision asked for now may be applied to. */
    int queued() {
        return inbox.size();
    }

    /** Ends a suspension, with a decision for the oldest {@code count} requests. */
    void resume(Answerer decided, int count) {
        if (state == State.SUSPENDED) {
            state = State.FREE;
            serve(decided, count);
        }
    }

    /** Holds back later requests until {@link #complete}. If the connection ends first, it runs {@code cancel}. */
    void defer(Runnable cancel) {
        state = State.WORKING;
        cancelWork = cancel;
    }

    /** Sends a part of the deferred response. */
    void push(Consumer<ByteBuf> part) {
        send(part);
        account();
    }

    /** Ends {@link #defer}. */
    void complete(Consumer<ByteBuf> response) {
        if (state == State.WORKING) {
            state = State.FREE;
            cancelWork = null;
            send(response);
            serve();
        }
    }

    void subscribe(EventStream opened) {
        stream = opened;
    }

    void unsubscribe() {
        stream = null;
        inbox.clear();
    }

    /** Brings a stream up to date. A turn that is already with the gate may be too early, so one more may queue. */
    void wake() {
        Route turn = stream == null ? null : stream.nextTurn();
        if (turn != null && inbox.size() < 2) {
            inbox.add(Request.internal(turn, false));
            serve();
        }
    }

    /** Answers the requests that have arrived, and then ends. */
    void finish() {
        inbox.seal();
        EventStream open = stream;
        if (open != null) {
            state = State.FREE;
            giveUpWork();
            send(out -> open.end(out, Refusals.STOPPING));
        } else if (inbox.isEmpty() && (state == State.FREE || state == State.ENDED) && outbox.isEmpty()) {
            channel.close();
        }
        serve();
    }

    /** Closes the connection if the client has kept it waiting for too long. Called a few times a timeout. */
    void checkPatience(long nowNanos, QueryLimits limits) {
        Patience.Wait wait = waitingFor();
        if (!patience.ranOut(wait, outbox.unsentBytes(), nowNanos, limits)) {
            return;
        }
        if (wait == Patience.Wait.REST_OF_REQUEST) {
            inbox.seal();
            dispatcher.service.metrics.dropped("slow_request");
            String message =
                    "the request did not arrive within " + limits.stallTimeout().toMillis() + " ms";
            inbox.add(Request.internal(new Route.Rejected(Status.REQUEST_TIMEOUT, "request_timeout", message), true));
            serve();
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
        dispatcher.service.metrics.dropped(reason);
        forget();
        channel.close();
    }

    /** Lets go of everything, as the socket is closing. */
    void forget() {
        state = State.ENDED;
        inbox.seal();
        giveUpWork();
        outbox.forget();
        account();
    }

    private void giveUpWork() {
        unsubscribe();
        Runnable cancel = cancelWork;
        cancelWork = null;
        if (cancel != null) {
            cancel.run();
        }
    }

    private Patience.Wait waitingFor() {
        if (!outbox.isEmpty()) {
            return Patience.Wait.READING;
        }
        if (state == State.ENDED || (surplus && state == State.FREE)) {
            return Patience.Wait.CLOSING;
        }
        if (state != State.FREE || stream != null || !inbox.isEmpty()) {
            return Patience.Wait.NOTHING;
        }
        return inbox.midRequest() ? Patience.Wait.REST_OF_REQUEST : Patience.Wait.NEXT_REQUEST;
    }

    /** The oldest {@code decidedCount} requests go to {@code decided}; later ones arrived too late for it. */
    private void serve(Answerer decided, int decidedCount) {
        try {
            answerWhileSocketKeepsUp(decided, decidedCount);
        } catch (RuntimeException | OutOfMemoryError e) {
            abort(e);
        }
        if (state == State.FREE && outbox.isEmpty() && inbox.isEnding() && stream == null) {
            end();
        }
        inbox.resumeIfRoom();
        account();
    }

    private void answerWhileSocketKeepsUp(Answerer decided, int decidedCount) {
        Batches batches = new Batches(decided, decidedCount);
        while (state == State.FREE && outbox.isEmpty() && !inbox.isEmpty()) {
            outbox.send(batches);
        }
    }

    private void send(Consumer<ByteBuf> response) {
        try {
            outbox.send(response);
        } catch (RuntimeException | OutOfMemoryError e) {
            abort(e);
        }
    }

    /**
     * After a bug, or a lack of direct memory. The client would take the next response for the missing one, and Netty
     * would only log the failure, leaving the other connections of the same task without their turns.
     */
    private void abort(Throwable cause) {
        dispatcher.service.failed(cause);
        drop("internal_error");
    }

    private void respond(Answerer answerer, ByteBuf out) {
        patience.progressed();
        Request request = inbox.take();
        switch (request.route()) {
            case Route.Ungated route -> dispatcher.responder.respond(this, request, route, dispatcher.backend, out);
            case Route.Gated route -> answerer.respond(this, request, route, out);
        }
    }

    private void end() {
        state = State.ENDED;
        inbox.seal();
        if (channel.isInputShutdown() || dispatcher.isStopping()) {
            channel.close();
        } else {
            channel.shutdownOutput();
        }
    }

    private void account() {
        int held = inbox.heldBytes() + outbox.unsentBytes();
        if (held != heldBytes) {
            int change = held - heldBytes;
            heldBytes = held;
            dispatcher.hold(change);
        }
    }

    /** Fills each buffer with the next answers. A decision's count runs on from one buffer to the next. */
    private final class Batches implements Consumer<ByteBuf> {
        private final Answerer decided;
        private int decidedLeft;

        Batches(Answerer decided, int decidedCount) {
            this.decided = decided;
            this.decidedLeft = decidedCount;
        }

        @Override
        public void accept(ByteBuf out) {
            while (state == State.FREE && !inbox.isEmpty() && out.readableBytes() < BATCH_BYTES) {
                respond(decidedLeft-- > 0 ? decided : dispatcher.backend, out);
            }
        }
    }
}
