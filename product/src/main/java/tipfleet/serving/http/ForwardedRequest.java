package tipfleet.serving.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.api.EventStream;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.Status;

/** Brings what a {@link Forwarder} says about one request back to its connection. */
final class ForwardedRequest implements Forwarder.Recipient, EventStream {
    private final Connection connection;
    private final Request request;
    private final Responder responder;

    /** Set during the connection's turn, when this buffer may hold earlier answers that have to go first. */
    private @Nullable ByteBuf turn;

    private boolean streaming;
    private boolean over;

    ForwardedRequest(Connection connection, Request request, Responder responder) {
        this.connection = connection;
        this.request = request;
        this.responder = responder;
    }

    void begin(Forwarder forwarder, Forwarder.Call call, ByteBuf out) {
        if (call.stream()) {
            connection.subscribe(this);
        }
        turn = out;
        Runnable cancel = forwarder.forward(call, this);
        turn = null;
        if (!over) {
            connection.defer(cancel);
        }
    }

    @Override
    public void answered(int status, String headers, ByteBuf body) {
        Status known = Status.of(status);
        writeLast(out -> responder.responses.relayed(out, request, known, headers, body));
    }

    @Override
    public void refused() {
        writeLast(out -> end(out, Refusals.NO_REPLICA));
    }

    @Override
    public void streamBegan(String headers) {
        streaming = true;
        write(out -> responder.responses.relayed(out, request, Status.OK, headers, Unpooled.EMPTY_BUFFER));
    }

    @Override
    public void streamed(ByteBuf bytes) {
        write(out -> out.writeBytes(bytes, bytes.readerIndex(), bytes.readableBytes()));
    }

    @Override
    public void streamEnded() {
        writeLast(_ -> {});
    }

    @Override
    public @Nullable Route nextTurn() {
        return null;
    }

    /** A stream that has begun may be in the middle of an event, so it just stops. */
    @Override
    public void end(ByteBuf out, Refused refused) {
        if (!streaming) {
            responder.refuse(connection, request, refused, out);
        }
    }

    private void write(Consumer<ByteBuf> part) {
        if (turn != null) {
            part.accept(turn);
        } else {
            connection.push(part);
        }
    }

    private void writeLast(Consumer<ByteBuf> part) {
        over = true;
        if (request.route() instanceof Route.Stream) {
            connection.unsubscribe();
        }
        if (turn != null) {
            part.accept(turn);
        } else {
            connection.complete(part);
        }
    }
}
