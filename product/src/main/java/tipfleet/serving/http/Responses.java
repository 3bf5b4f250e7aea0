package tipfleet.serving.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.DateFormatter;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Date;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.runtime.os.Metrics;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.QueryMetrics;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Bodies;
import tipfleet.serving.api.EventStream;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.RpcHandler;
import tipfleet.serving.api.Status;
import tipfleet.serving.usage.Bill;

/**
 * Writes whole HTTP responses. Header lines are encoded once, or once a tip, and none holds a client's text. One event
 * loop owns each instance.
 */
final class Responses {
    /** Stands in the metrics for a request over its quota, so that one client's quick refusals do not hide how long a route takes. */
    private static final Route NOT_ADMITTED = new Route.Rejected(Status.TOO_MANY_REQUESTS, Bill.OVER_QUOTA.code(), "");

    private static final ByteBuffer NOTHING = ByteBuffer.allocate(0);
    private static final byte[] END_OF_LINE = lines("");
    private static final byte[] LEAST_COST = costLine(1);
    private static final byte[] GZIP = lines("Content-Encoding: gzip", "Vary: Accept-Encoding");
    private static final byte[] CHUNKED = lines("Transfer-Encoding: chunked");
    private static final byte[] CLOSE = lines("Connection: close");

    private static final String JSON = "Content-Type: application/json";
    private static final String ANY_ORIGIN = "Access-Control-Allow-Origin: *";
    private static final String LEDGER_LOST = "Ledger-Lost: true";
    private static final String EXPOSE = "Access-Control-Expose-Headers: *";

    /** With {@code no-cache}, a browser would still show a stored answer when its user goes back. */
    private static final String NO_STORE = "Cache-Control: no-store";

    private static final byte[] UNNAMED = lines(JSON, NO_STORE, ANY_ORIGIN);
    private static final byte[] REFUSED = lines(JSON, NO_STORE, ANY_ORIGIN, EXPOSE, "Retry-After: 1");
    private static final byte[] LOST = lines(JSON, NO_STORE, ANY_ORIGIN, EXPOSE, "Retry-After: 1", LEDGER_LOST);
    private static final byte[] UNNAMED_LOST = lines(JSON, NO_STORE, ANY_ORIGIN, EXPOSE, LEDGER_LOST);
    private static final byte[] METRICS = lines("Content-Type: " + Metrics.CONTENT_TYPE, NO_STORE);

    /** X-Accel-Buffering stops nginx holding events back. */
    private static final byte[] EVENTS = lines("Content-Type: text/event-stream", NO_STORE, "X-Accel-Buffering: no");

    private final QueryMetrics metrics;
    private final RpcHandler rpc;
    private final BooleanSupplier ledgerLost;
    private final Bodies bodies = new Bodies();
    private @Nullable TipHeaders latest;
    private long dateSecond;
    private byte[] date = {};

    Responses(QueryMetrics metrics, RpcHandler rpc, BooleanSupplier ledgerLost) {
        this.metrics = metrics;
        this.rpc = rpc;
        this.ledgerLost = ledgerLost;
    }

    /** Only an answer that was admitted just now can say "not modified", so a client's own copy never breaks P2. */
    void answer(ResponseWriter out, PendingRequest to, Outgoing answer) {
        TipName tip = answer.tip();
        Status status = answer.status();
        byte[] headers;
        if (tip == null) {
            // It may still hold the replicas' answers, beside those of an upstream node.
            headers = ledgerLost.getAsBoolean() ? UNNAMED_LOST : UNNAMED;
        } else if (status != Status.OK || to.request.route() instanceof Route.Rpc) {
            headers = headersOf(tip).untagged;
        } else {
            headers = headersOf(tip).tagged;
            String known = to.request.known();
            if (known != null && (known.contains(headersOf(tip).entityTag) || known.equals("*"))) {
                status = Status.NOT_MODIFIED;
            }
        }
        ByteBuf head = begin(out, to, status).writeBytes(headers);
        writeToken(to, tip, head);
        writeCost(to, head);
        end(out, to, status, answer.gzip() == null ? head : head.writeBytes(GZIP), answer.bytes());
    }

    /** In the form that the route's clients retry. A browser's EventSource gives up for good at any status but 200. */
    void refusal(ResponseWriter out, PendingRequest to, Refused refused) {
        ParsedRequest request = to.request;
        boolean lost = refused.code().equals(Refusals.LEDGER_LOST.code());
        ByteBuffer dialect = switch (request.route()) {
            case Route.Rpc _ -> ByteBuffer.wrap(rpc.refuse(request.body().array(), refused.message()));
            case Route.Gated route -> route.refusal(refused);
            case Route.Ungated _ -> null;
        };
        if (dialect != null) {
            write(out, to, Status.TOO_MANY_REQUESTS, lost ? UNNAMED_LOST : UNNAMED, dialect);
        } else if (request.route() instanceof Route.Stream && request.wantsEvents() && !request.headOnly()) {
            openHead(out, to, null, lost ? lines(ANY_ORIGIN, EXPOSE, LEDGER_LOST) : lines(ANY_ORIGIN), false, false);
            streamEnd(out, refused);
        } else if (refused.equals(Bill.OVER_QUOTA) && to.bill != null) {
            byte[] headers = lines(JSON, NO_STORE, ANY_ORIGIN, EXPOSE, "Retry-After: " + to.bill.secondsToWait());
            write(out, to, Status.TOO_MANY_REQUESTS, headers, bodies.refusal(refused));
        } else {
            write(out, to, Status.UNAVAILABLE, lost ? LOST : REFUSED, bodies.refusal(refused));
        }
    }

    /** A whole response, off the heap, for a connection that is closed with its request unparsed. */
    static ByteBuffer unreadRefusal(Refused refused) {
        ByteBuffer body = new Bodies().refusal(refused);
        byte[] length = lines("Content-Length: " + body.remaining(), "");
        return ByteBuffer.allocateDirect(Status.UNAVAILABLE.line.length
                        + REFUSED.length
                        + CLOSE.length
                        + length.length
                        + body.remaining())
                .put(Status.UNAVAILABLE.line)
                .put(REFUSED)
                .put(CLOSE)
                .put(length)
                .put(body)
                .flip();
    }

    void readiness(ResponseWriter out, PendingRequest to, @Nullable Refused unready) {
        if (unready == null) {
            write(out, to, Status.OK, UNNAMED, bodies.health("ready"));
        } else {
            refusal(out, to, unready);
        }
    }

    void metrics(ResponseWriter out, PendingRequest to, byte[] text) {
        write(out, to, Status.OK, METRICS, ByteBuffer.wrap(text));
    }

    /** A response that depends on the request alone. */
    void fixed(ResponseWriter out, PendingRequest to, Route.Ungated route) {
        switch (route) {
            case Route.Live _ -> write(out, to, Status.OK, UNNAMED, bodies.health("live"));
            case Route.Document(String mediaType, Bytes content) ->
                write(
                        out,
                        to,
                        Status.OK,
                        lines("Content-Type: " + mediaType, NO_STORE, ANY_ORIGIN),
                        ByteBuffer.wrap(content.array()));
            case Route.Continue _ ->
                out.buffer().writeBytes(Status.CONTINUE.line).writeBytes(END_OF_LINE);
            case Route.Preflight(String methods) -> write(out, to, Status.NO_CONTENT, preflight(methods), NOTHING);
            case Route.WrongMethod(String methods) ->
                write(
                        out,
                        to,
                        Status.METHOD_NOT_ALLOWED,
                        lines(JSON, NO_STORE, ANY_ORIGIN, "Allow: " + methods),
                        bodies.rejection("method_not_allowed", "this route takes " + methods));
            case Route.Rejected(Status status, String code, String message) ->
                write(out, to, status, UNNAMED, bodies.rejection(code, message));
            case Route.Ready _, Route.Metrics _ -> throw new IllegalArgumentException(route + " depends on the server");
        }
    }

    /** The head of an {@link OpenResponse}, which has no length. */
    void openHead(ResponseWriter out, PendingRequest to, @Nullable TipName tip, boolean gzip) {
        openHead(out, to, tip, tip == null ? lines(ANY_ORIGIN) : headersOf(tip).naming, gzip, true);
    }

    private void openHead(
            ResponseWriter out,
            PendingRequest to,
            @Nullable TipName tip,
            byte[] naming,
            boolean gzip,
            boolean isAnswer) {
        ByteBuf head = begin(out, to, Status.OK)
                .writeBytes(to.request.route() instanceof Route.Stream ? EVENTS : lines(JSON, NO_STORE))
                .writeBytes(naming);
        writeToken(to, tip, head);
        if (isAnswer) {
            writeCost(to, head);
        }
        if (OpenResponse.isChunked(to.request)) {
            head.writeBytes(CHUNKED);
        }
        (gzip ? head.writeBytes(GZIP) : head).writeBytes(END_OF_LINE);
    }

    void streamEnd(ResponseWriter out, Refused refused) {
        out.body(EventStream.end(refused, bodies));
    }

    private void write(ResponseWriter out, PendingRequest to, Status status, byte[] headers, ByteBuffer body) {
        end(out, to, status, begin(out, to, status).writeBytes(headers), body);
    }

    private static void end(ResponseWriter out, PendingRequest to, Status status, ByteBuf head, ByteBuffer body) {
        head.writeBytes(
                status.allowsBody()
                        ? ("Content-Length: " + body.remaining() + "\r\n\r\n").getBytes(US_ASCII)
                        : END_OF_LINE);
        if (status.allowsBody() && !to.request.headOnly()) {
            out.body(body);
        }
    }

    private ByteBuf begin(ResponseWriter out, PendingRequest to, Status status) {
        metrics.responded(
                to.bill == null || to.bill.wasAdmitted() ? to.request.route() : NOT_ADMITTED, status, to.arrivedNanos);
        ByteBuf head = out.buffer().writeBytes(status.line).writeBytes(date());
        if (to.request.sender().wantsTiming() && to.bill != null) {
            head.writeBytes(lines("Server-Timing: " + to.bill.timing(), "Timing-Allow-Origin: *"));
        }
        return to.last ? head.writeBytes(CLOSE) : head;
    }

    private void writeToken(PendingRequest to, @Nullable TipName tip, ByteBuf head) {
        if (tip != null) {
            TipHeaders headers = headersOf(tip);
            LedgerToken sent = to.request.after();
            LedgerToken token = sent == null ? headers.token : LedgerToken.of(tip, sent);
            head.writeBytes(token.equals(headers.token) ? headers.tokenLine : lineOf(token));
        }
    }

    private static byte[] lineOf(LedgerToken token) {
        return lines("Ledger-Token: " + token);
    }

    /** Only a proxy meters its clients, so others are spared the bytes. */
    private static void writeCost(PendingRequest to, ByteBuf head) {
        if (to.isFromProxy() && to.bill != null) {
            long cost = to.bill.cost();
            head.writeBytes(cost == 1 ? LEAST_COST : costLine(cost));
        }
    }

    private static byte[] costLine(long cost) {
        return ("Ledger-Cost: " + cost + "\r\n").getBytes(US_ASCII);
    }

    private byte[] date() {
        long second = System.currentTimeMillis() / 1000;
        if (second != dateSecond) {
            dateSecond = second;
            date = lines("Date: " + DateFormatter.format(Date.from(Instant.ofEpochSecond(second))));
        }
        return date;
    }

    private TipHeaders headersOf(TipName tip) {
        boolean lost = ledgerLost.getAsBoolean();
        if (latest == null || !latest.tip.equals(tip) || latest.ledgerLost != lost) {
            latest = new TipHeaders(tip, lost);
        }
        return latest;
    }

    private static byte[] preflight(String methods) {
        return lines(
                "Allow: " + methods,
                ANY_ORIGIN,
                "Access-Control-Allow-Methods: " + methods,
                "Access-Control-Allow-Headers: *",
                "Access-Control-Max-Age: 86400");
    }

    private static byte[] lines(String... lines) {
        return (String.join("\r\n", lines) + "\r\n").getBytes(US_ASCII);
    }

    private static final class TipHeaders {
        final TipName tip;
        final boolean ledgerLost;
        final String entityTag;
        final LedgerToken token;
        final byte[] tokenLine;
        final byte[] naming;
        final byte[] tagged;
        final byte[] untagged;

        TipHeaders(TipName tip, boolean ledgerLost) {
            this.tip = tip;
            this.ledgerLost = ledgerLost;
            // A URL's body is a function of the tip's block (P1), so its hash is a strong tag on every replica.
            entityTag = '"' + tip.block().hash().toString() + '"';
            String names = String.join(
                            "\r\n", "Ledger-Block: " + tip.block(), "Ledger-Epoch: " + tip.epoch(), ANY_ORIGIN, EXPOSE)
                    + (ledgerLost ? "\r\n" + LEDGER_LOST : "");
            token = LedgerToken.of(tip, null);
            tokenLine = lineOf(token);
            naming = lines(names);
            tagged = lines(JSON, NO_STORE, "ETag: " + entityTag, names);
            untagged = lines(JSON, NO_STORE, names);
        }
    }
}
