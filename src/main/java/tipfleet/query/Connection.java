package tipfleet.query;

import io.netty.buffer.ByteBuf;
import io.netty.channel.socket.DuplexChannel;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.query.TipGate.Admission;
import tipfleet.query.TipGate.Admitted;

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
        /** The gate is deciding. */
        ADMITTING,
        /** A worker has the oldest request. */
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
    private @Nullable Subscription subscription;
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
        if (state == State.ENDED || subscription != null) {
            channel.close();
        } else {
            finish();
        }
    }

    /** Answers what can be answered now. */
    void serve() {
        serve(Refusals.CONNECTIONS, surplus ? inbox.size() : 0);
    }

    /** Refuses what would have been answered now. */
    void shed() {
        serve(Refusals.OVERLOADED, inbox.size());
    }

    /** The requests that a decision asked for now may be applied to. */
    int queued() {
        return inbox.size();
    }

    /** Applies the gate's decision to the oldest {@code count} requests. The caller keeps its pin. */
    void decided(Admission admission, int count) {
        if (state == State.ADMITTING) {
            state = State.FREE;
            serve(admission, count);
        }
    }

    /** Holds back later requests until {@link #complete}. */
    void defer() {
        state = State.WORKING;
    }

    /** Ends {@link #defer}. Any thread may call it. */
    void complete(Consumer<ByteBuf> response) {
        dispatcher.execute(() -> {
            if (state == State.WORKING) {
                state = State.FREE;
                ByteBuf out = outbox.newBuffer();
                response.accept(out);
                outbox.send(out);
                serve();
            }
        });
    }

    void subscribe(Subscription opened) {
        subscription = opened;
    }

    void unsubscribe() {
        subscription = null;
        inbox.clear();
    }

    /** Brings a stream up to date. A turn that is already with the gate may be too early, so one more may queue. */
    void wake() {
        if (subscription != null && inbox.size() < 2) {
            inbox.add(Request.internal(new Route.NextEvents(subscription), false));
            serve();
        }
    }

    /** Answers the requests that have arrived, and then ends. */
    void finish() {
        inbox.seal();
        if (subscription != null) {
            ByteBuf out = outbox.newBuffer();
            subscription.end(out, Refusals.STOPPING);
            unsubscribe();
            outbox.send(out);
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
        unsubscribe();
        outbox.forget();
        account();
    }

    private Patience.Wait waitingFor() {
        if (!outbox.isEmpty()) {
            return Patience.Wait.READING;
        }
        if (state == State.ENDED || (surplus && state == State.FREE)) {
            return Patience.Wait.CLOSING;
        }
        if (state != State.FREE || subscription != null || !inbox.isEmpty()) {
            return Patience.Wait.NOTHING;
        }
        return inbox.midRequest() ? Patience.Wait.REST_OF_REQUEST : Patience.Wait.NEXT_REQUEST;
    }

    /** The oldest {@code decidedCount} requests take {@code decision}; later ones arrived too late for it. */
    private void serve(Admission decision, int decidedCount) {
        try {
            answerWhileSocketKeepsUp(decision, decidedCount);
        } catch (RuntimeException e) {
            // The other connections of this round must still get their turns.
            dispatcher.service.failed(e);
            drop("internal_error");
        }
        if (state == State.FREE && outbox.isEmpty() && inbox.isEnding() && subscription == null) {
            end();
        }
        inbox.resumeIfRoom();
        account();
    }

    private void answerWhileSocketKeepsUp(Admission decision, int decidedCount) {
        while (state == State.FREE && outbox.isEmpty() && !inbox.isEmpty()) {
            ByteBuf out = outbox.newBuffer();
            while (state == State.FREE && !inbox.isEmpty() && out.readableBytes() < BATCH_BYTES) {
                respond(decidedCount-- > 0 ? decision : null, out);
            }
            outbox.send(out);
        }
    }

    private void respond(@Nullable Admission decision, ByteBuf out) {
        switch (inbox.nextRoute()) {
            case Route.Ungated route -> dispatcher.responder.respond(this, take(), route, out);
            case Route.Gated route
            when decision != null -> dispatcher.responder.respond(this, take(), route, decision, out);
            case Route.Gated route -> {
                try (Admitted admitted = dispatcher.service.gate.tryAdmit()) {
                    if (admitted != null) {
                        dispatcher.responder.respond(this, take(), route, admitted, out);
                    } else {
                        state = State.ADMITTING;
                        dispatcher.awaitGate(this);
                    }
                }
            }
        }
    }

    private Request take() {
        patience.progressed();
        return inbox.take();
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
}
