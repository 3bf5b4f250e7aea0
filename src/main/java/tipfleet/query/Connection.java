package tipfleet.query;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.query.TipGate.Admission;
import tipfleet.query.TipGate.Admitted;

/**
 * One client's requests, answered strictly in order. Its event loop owns it.
 *
 * <p>Answers are rendered only while the socket has taken all earlier ones. So a slow client holds one buffer of bytes
 * and never a snapshot, and its later requests are admitted afresh when it has caught up.
 */
final class Connection extends ChannelInboundHandlerAdapter {
    /** With this many requests waiting, the socket is not read. */
    static final int MAX_PIPELINED = 64;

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
    private final RequestDecoder decoder;
    private final Dispatcher dispatcher;
    private final boolean surplus;
    private final ArrayDeque<Request> queue = new ArrayDeque<>(4);
    private final Patience patience = new Patience();

    private State state = State.FREE;
    private boolean ending;
    private @Nullable Subscription subscription;
    private int queuedBytes;
    private int unsentBytes;
    private int heldBytes;

    /** A {@code surplus} connection is over the limit, and gets one refusal. */
    Connection(DuplexChannel channel, RequestDecoder decoder, Dispatcher dispatcher, boolean surplus) {
        this.channel = channel;
        this.decoder = decoder;
        this.dispatcher = dispatcher;
        this.surplus = surplus;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        Request request = (Request) message;
        if (!ending) {
            enqueue(surplus && !(request.route() instanceof Route.Continue) ? request.asLast() : request);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        dispatcher.giveTurn(this);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        // A client may close its side and still wait for answers. One that leaves a stream looks the same.
        if (event instanceof ChannelInputShutdownEvent) {
            if (state == State.ENDED || subscription != null) {
                channel.close();
            } else {
                finish();
            }
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        forget();
        dispatcher.closed(this);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException)) {
            dispatcher.service.failed(cause);
        }
        channel.close();
    }

    /** Answers what can be answered now. */
    void serve() {
        serve(Refusals.CONNECTIONS, surplus ? queue.size() : 0);
    }

    /** Refuses what would have been answered now. */
    void shed() {
        serve(Refusals.OVERLOADED, queue.size());
    }

    /** The requests that a decision asked for now may be applied to. */
    int queued() {
        return queue.size();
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
                ByteBuf out = channel.alloc().ioBuffer();
                response.accept(out);
                send(out);
                serve();
            }
        });
    }

    void subscribe(Subscription opened) {
        subscription = opened;
    }

    void unsubscribe() {
        subscription = null;
        queue.clear();
        queuedBytes = 0;
    }

    /** Brings a stream up to date. A turn that is already with the gate may be too early, so one more may queue. */
    void wake() {
        if (subscription != null && queue.size() < 2) {
            enqueue(Request.internal(new Route.NextEvents(subscription), false));
            serve();
        }
    }

    /** Answers the requests that have arrived, and then ends. */
    void finish() {
        ending = true;
        decoder.stop();
        if (subscription != null) {
            ByteBuf out = channel.alloc().ioBuffer();
            subscription.end(out, Refusals.STOPPING);
            unsubscribe();
            send(out);
        } else if (!queue.isEmpty()) {
            queue.add(queue.removeLast().asLast());
        } else if ((state == State.FREE || state == State.ENDED) && unsentBytes == 0) {
            channel.close();
        }
        serve();
    }

    /** Closes the connection if the client has kept it waiting for too long. Called a few times a timeout. */
    void checkPatience(long nowNanos, QueryLimits limits) {
        Patience.Wait wait = waitingFor();
        if (!patience.ranOut(wait, unsentBytes, nowNanos, limits)) {
            return;
        }
        if (wait == Patience.Wait.REST_OF_REQUEST) {
            decoder.stop();
            dispatcher.service.metrics.dropped("slow_request");
            String message =
                    "the request did not arrive within " + limits.stallTimeout().toMillis() + " ms";
            enqueue(Request.internal(new Route.Rejected(Status.REQUEST_TIMEOUT, "request_timeout", message), true));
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

    private void forget() {
        state = State.ENDED;
        decoder.stop();
        unsubscribe();
        unsentBytes = 0;
        account();
    }

    private Patience.Wait waitingFor() {
        if (unsentBytes > 0) {
            return Patience.Wait.READING;
        }
        if (state == State.ENDED || (surplus && state == State.FREE)) {
            return Patience.Wait.CLOSING;
        }
        if (state != State.FREE || subscription != null || !queue.isEmpty()) {
            return Patience.Wait.NOTHING;
        }
        return decoder.midRequest() ? Patience.Wait.REST_OF_REQUEST : Patience.Wait.NEXT_REQUEST;
    }

    private void enqueue(Request request) {
        queue.add(request);
        queuedBytes += request.weightBytes();
        ending |= request.last();
        if (queue.size() == MAX_PIPELINED) {
            channel.config().setAutoRead(false);
        }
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
        if (state == State.FREE && unsentBytes == 0 && ending && subscription == null) {
            end();
        }
        if (queue.size() < MAX_PIPELINED / 2 && !channel.config().isAutoRead()) {
            channel.config().setAutoRead(true);
        }
        account();
    }

    private void answerWhileSocketKeepsUp(Admission decision, int decidedCount) {
        while (state == State.FREE && unsentBytes == 0 && !queue.isEmpty()) {
            ByteBuf out = channel.alloc().ioBuffer(1024);
            while (state == State.FREE && !queue.isEmpty() && out.readableBytes() < BATCH_BYTES) {
                respond(decidedCount-- > 0 ? decision : null, out);
            }
            send(out);
        }
    }

    private void respond(@Nullable Admission decision, ByteBuf out) {
        switch (queue.element().route()) {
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
        Request request = queue.remove();
        queuedBytes -= request.weightBytes();
        patience.progressed();
        return request;
    }

    private void send(ByteBuf out) {
        int size = out.capacity();
        if (!out.isReadable()) {
            out.release();
            return;
        }
        ChannelFuture sent = channel.writeAndFlush(out);
        if (!sent.isSuccess()) {
            unsentBytes += size;
            sent.addListener(_ -> {
                if (sent.isSuccess()) {
                    unsentBytes -= size;
                    // Not from inside the flush that finished this write: the next would be left pending too.
                    dispatcher.execute(this::serve);
                } else {
                    channel.close();
                }
            });
        }
    }

    private void end() {
        state = State.ENDED;
        decoder.stop();
        if (channel.isInputShutdown() || dispatcher.isStopping()) {
            channel.close();
        } else {
            channel.shutdownOutput();
        }
    }

    private void account() {
        int held = queuedBytes + unsentBytes + decoder.heldBytes();
        if (held != heldBytes) {
            int change = held - heldBytes;
            heldBytes = held;
            dispatcher.hold(change);
        }
    }
}
