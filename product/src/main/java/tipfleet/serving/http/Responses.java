package tipfleet.serving.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Tip;
import tipfleet.runtime.os.Metrics;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.BlockName;
import tipfleet.serving.api.Bodies;
import tipfleet.serving.api.RpcHandler;
import tipfleet.serving.api.Status;

/**
 * Writes whole HTTP responses. Header lines are encoded once, or once a tip, and none holds a client's text. One event
 * loop owns each instance.
 */
final class Responses {
    private static final ByteBuffer NOTHING = ByteBuffer.allocate(0);
    private static final byte[] END_OF_LINE = lines("");
    private static final byte[] CONTENT_LENGTH = "Content-Length: ".getBytes(US_ASCII);
    private static final byte[] CLOSE = lines("Connection: close");

    private static final String JSON = "Content-Type: application/json";
    private static final String ANY_ORIGIN = "Access-Control-Allow-Origin: *";
    private static final String EXPOSE = "Access-Control-Expose-Headers: *";
    private static final String NO_STORE = "Cache-Control: no-store";

    private static final byte[] UNNAMED = lines(JSON, NO_STORE, ANY_ORIGIN);
    private static final byte[] REFUSED = lines(JSON, NO_STORE, ANY_ORIGIN, EXPOSE, "Retry-After: 1");
    private static final byte[] METRICS = lines("Content-Type: " + Metrics.CONTENT_TYPE, NO_STORE);

    private final QueryMetrics metrics;
    private final Bodies bodies;
    private @Nullable TipHeaders latest;

    Responses(QueryMetrics metrics, Bodies bodies) {
        this.bodies = bodies;
        this.metrics = metrics;
    }

    /** Only an answer that was admitted just now can say "not modified", so no cache in between breaks P2. */
    void answer(ByteBuf out, Request request, Tip tip, Answer answer) {
        TipHeaders headers = headersOf(tip);
        if (answer.status() != Status.OK) {
            write(out, request, answer.status(), headers.uncacheable, answer.body());
        } else {
            String known = request.known();
            boolean unchanged = known != null && (known.contains(headers.entityTag) || known.equals("*"));
            write(out, request, unchanged ? Status.NOT_MODIFIED : Status.OK, headers.cacheable, answer.body());
        }
    }

    void rpcReply(ByteBuf out, Request request, Tip tip, RpcHandler.Reply reply) {
        byte[] headers = reply.namesBlock() ? headersOf(tip).uncacheable : UNNAMED;
        write(out, request, Status.of(reply.status()), headers, ByteBuffer.wrap(reply.body()));
    }

    void refusal(ByteBuf out, Request request, Refused refused) {
        write(out, request, Status.UNAVAILABLE, REFUSED, bodies.refusal(refused));
    }

    /** JSON that names no block. */
    void plain(ByteBuf out, Request request, Status status, ByteBuffer body) {
        write(out, request, status, UNNAMED, body);
    }

    void metrics(ByteBuf out, Request request, byte[] text) {
        write(out, request, Status.OK, METRICS, ByteBuffer.wrap(text));
    }

    void preflight(ByteBuf out, Request request, String methods) {
        byte[] headers = lines(
                "Allow: " + methods,
                ANY_ORIGIN,
                "Access-Control-Allow-Methods: " + methods,
                "Access-Control-Allow-Headers: *",
                "Access-Control-Max-Age: 86400");
        write(out, request, Status.NO_CONTENT, headers, NOTHING);
    }

    void wrongMethod(ByteBuf out, Request request, String methods) {
        ByteBuffer body = bodies.rejection("method_not_allowed", "this route takes " + methods);
        write(out, request, Status.METHOD_NOT_ALLOWED, lines(JSON, NO_STORE, ANY_ORIGIN, "Allow: " + methods), body);
    }

    void proceed(ByteBuf out) {
        out.writeBytes(Status.CONTINUE.line).writeBytes(END_OF_LINE);
    }

    /** The stream has no length: it ends with the connection. X-Accel-Buffering stops nginx holding events back. */
    void streamHead(ByteBuf out, Request request, Tip tip) {
        metrics.responded(request.route(), Status.OK);
        out.writeBytes(Status.OK.line)
                .writeBytes(lines("Content-Type: text/event-stream", NO_STORE, "X-Accel-Buffering: no"))
                .writeBytes(headersOf(tip).naming)
                .writeBytes(CLOSE)
                .writeBytes(END_OF_LINE);
    }

    /** A replica's response, whose header lines give its length unless it is a stream's. */
    void relayed(ByteBuf out, Request request, Status status, String headers, ByteBuf body) {
        metrics.responded(request.route(), status);
        // In bulk: Netty writes characters one at a time.
        out.writeBytes(status.line).writeBytes(headers.getBytes(ISO_8859_1));
        if (request.last()) {
            out.writeBytes(CLOSE);
        }
        out.writeBytes(END_OF_LINE).writeBytes(body, body.readerIndex(), body.readableBytes());
    }

    private void write(ByteBuf out, Request request, Status status, byte[] headers, ByteBuffer body) {
        metrics.responded(request.route(), status);
        out.writeBytes(status.line).writeBytes(headers);
        if (request.last()) {
            out.writeBytes(CLOSE);
        }
        if (status.allowsBody()) {
            out.writeBytes(CONTENT_LENGTH).writeCharSequence(Integer.toString(body.remaining()), US_ASCII);
            out.writeBytes(END_OF_LINE);
        }
        out.writeBytes(END_OF_LINE);
        if (status.allowsBody() && !request.headOnly()) {
            out.writeBytes(body);
        }
    }

    private TipHeaders headersOf(Tip tip) {
        if (latest == null || !latest.tip.equals(tip)) {
            latest = new TipHeaders(tip);
        }
        return latest;
    }

    private static byte[] lines(String... lines) {
        return (String.join("\r\n", lines) + "\r\n").getBytes(US_ASCII);
    }

    private static final class TipHeaders {
        final Tip tip;
        final String entityTag;
        final byte[] naming;
        final byte[] cacheable;
        final byte[] uncacheable;

        TipHeaders(Tip tip) {
            this.tip = tip;
            // A URL's body is a function of the tip's block (P1), so its hash is a strong tag on every replica.
            entityTag = '"' + tip.block().hash().toString() + '"';
            String names = String.join(
                    "\r\n",
                    "Ledger-Block: " + BlockName.of(tip.block().header()),
                    "Ledger-Epoch: " + tip.epoch(),
                    ANY_ORIGIN,
                    EXPOSE);
            naming = lines(names);
            cacheable = lines(JSON, "Cache-Control: no-cache", "ETag: " + entityTag, names);
            uncacheable = lines(JSON, NO_STORE, names);
        }
    }
}
