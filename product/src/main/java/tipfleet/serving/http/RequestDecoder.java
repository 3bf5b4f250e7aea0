package tipfleet.serving.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.util.ReferenceCountUtil;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.serving.answer.Call;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.Router;
import tipfleet.serving.api.Status;

/**
 * Netty's HTTP parser, with its parts joined into whole, routed {@link ParsedRequest}s. Netty's own aggregator will not do:
 * it writes its 100 and 413 responses at once, ahead of answers that earlier requests are still waiting for.
 *
 * <p>{@link OrdinaryRequests} takes what it can of a packet first, and Netty gets the rest.
 */
final class RequestDecoder extends HttpRequestDecoder {
    /** A query for 100 addresses takes 5.1 KB. */
    static final int MAX_LINE_BYTES = 8 << 10;

    static final int MAX_HEADER_BYTES = 8 << 10;

    private final int maxBodyBytes;
    private final Set<String> upgrades;
    private final List<Object> parts = new ArrayList<>(2);
    private @Nullable HttpRequest head;
    private @Nullable ByteArrayOutputStream body;
    private int headBytes;
    private boolean midRequest;
    private boolean stopped;

    /** A request to upgrade to one of these protocols comes out as the {@link HttpRequest} that it is, and is the last. */
    RequestDecoder(int maxBodyBytes, Set<String> upgrades) {
        super(new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_LINE_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES)
                .setHeadersFactory(RequestHeaders.FACTORY)
                .setTrailersFactory(RequestHeaders.FACTORY));
        this.maxBodyBytes = maxBodyBytes;
        this.upgrades = upgrades;
    }

    /** Whether part of a request has arrived and the rest has not. */
    boolean midRequest() {
        return midRequest;
    }

    /** The memory taken by an unfinished request, whose buffers may be half empty. */
    int heldBytes() {
        return midRequest ? 2 * (headBytes + actualReadableBytes() + (body == null ? 0 : body.size())) : 0;
    }

    /** Discards the unfinished request and all later input. */
    void stop() {
        stopped = true;
        forgetRequest();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
        ByteBuf packet = (ByteBuf) message;
        try {
            if (!midRequest && packet.readableBytes() <= OrdinaryRequests.MAX_PACKET_BYTES) {
                packet.skipBytes(
                        passOrdinary(context, new OrdinaryRequests(ByteBufUtil.getBytes(packet), maxBodyBytes)));
            }
            if (packet.isReadable()) {
                super.channelRead(context, packet.retain());
            }
        } finally {
            packet.release();
        }
    }

    /** Returns how many bytes they took. */
    private int passOrdinary(ChannelHandlerContext context, OrdinaryRequests requests) {
        int taken = 0;
        for (ParsedRequest request; !stopped && (request = requests.next()) != null; taken = requests.position()) {
            context.fireChannelRead(request);
        }
        return taken;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws Exception {
        if (stopped) {
            in.skipBytes(in.readableBytes());
            return;
        }
        if (!midRequest && isLineBreak(in.getByte(in.readerIndex()))) {
            // Some clients send an empty line after a body, which begins no request (RFC 9112, section 2.2).
            in.skipBytes(1);
            return;
        }
        midRequest = true;
        int start = in.readerIndex();
        super.decode(context, in, parts);
        headBytes += head == null ? in.readerIndex() - start : 0;
        for (int i = 0; i < parts.size(); i++) {
            if (!stopped) {
                join((HttpObject) parts.get(i), out);
            }
            ReferenceCountUtil.release(parts.get(i));
        }
        parts.clear();
    }

    /** A request that the client cut short gets no answer. */
    @Override
    protected void decodeLast(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        stop();
    }

    private void join(HttpObject part, List<Object> out) {
        if (part.decoderResult().isFailure()) {
            reject(rejection(part.decoderResult().cause()), out);
            return;
        }
        if (part instanceof HttpRequest request) {
            begin(request, out);
        } else if (part instanceof HttpContent content && content.content().isReadable()) {
            append(content.content(), out);
        }
        if (part instanceof LastHttpContent && head != null) {
            ParsedRequest request = finish(head);
            out.add(request);
            forgetRequest();
            stopped = request.last();
        }
    }

    private void begin(HttpRequest request, List<Object> out) {
        head = request;
        int hosts = ((RequestHeaders) request.headers()).hosts();
        if (hosts > 1 || (hosts == 0 && request.protocolVersion().equals(HttpVersion.HTTP_1_1))) {
            reject(Route.Rejected.badRequest("an HTTP/1.1 request needs exactly one Host header"), out);
        } else if (request.headers().contains(RequestHeaders.LEDGER_AFTER)
                && RequestHeaders.ledgerAfterOf(request) == null) {
            reject(
                    Route.Rejected.badRequest(
                            "Ledger-After: expected one Ledger-Token, or a block's height, a colon and its hash"),
                    out);
        } else if (((RequestHeaders) request.headers()).sender().quota() < 0) {
            reject(Route.Rejected.badRequest("Ledger-Quota: expected a whole number above 0"), out);
        } else if (upgrades.contains(RequestHeaders.upgradeOf(request))) {
            out.add(request);
            stop();
        } else if (HttpUtil.getContentLength(request, 0L) > maxBodyBytes) {
            rejectBody(out);
        } else if (HttpUtil.is100ContinueExpected(request)) {
            out.add(ParsedRequest.internal(new Route.Continue(), false));
        }
    }

    private void append(ByteBuf content, List<Object> out) {
        if (body == null) {
            body = new ByteArrayOutputStream(content.readableBytes());
        }
        if (body.size() + content.readableBytes() > maxBodyBytes) {
            rejectBody(out);
        } else {
            body.writeBytes(ByteBufUtil.getBytes(content));
        }
    }

    private ParsedRequest finish(HttpRequest request) {
        Bytes content = body == null ? Bytes.EMPTY : Bytes.wrap(body.toByteArray());
        Route route = Call.routeOf(request.method(), request.uri(), content);
        RequestHeaders headers = (RequestHeaders) request.headers();
        if (route instanceof Route.Stream opened
                && !headers.get(RequestHeaders.LAST_EVENT_ID, "").isEmpty()) {
            route = Router.resumed(opened, headers.get(RequestHeaders.LAST_EVENT_ID));
        }
        boolean stream = route instanceof Route.Stream;
        boolean modern = request.protocolVersion().equals(HttpVersion.HTTP_1_1);
        boolean last = stream || !modern || !HttpUtil.isKeepAlive(request);
        // A tag names only the tip, and the client's copy may be the answer to another body.
        String known = request.method().equals(HttpMethod.POST) ? null : headers.get(HttpHeaderNames.IF_NONE_MATCH);

        boolean headOnly = request.method().equals(HttpMethod.HEAD);
        return new ParsedRequest(
                route,
                Router.withoutAuthority(request.uri()),
                headOnly,
                last,
                modern,
                known,
                headers.acceptsEvents(),
                headers.acceptEncoding(),
                RequestHeaders.ledgerAfterOf(request),
                headers.sender(),
                content);
    }

    private void rejectBody(List<Object> out) {
        reject(tooLarge(Status.CONTENT_TOO_LARGE, "the body is", maxBodyBytes), out);
    }

    /** After any of these the next request's start is unknown, so the connection ends. */
    private void reject(Route rejection, List<Object> out) {
        out.add(ParsedRequest.internal(rejection, true));
        stop();
    }

    private void forgetRequest() {
        head = null;
        body = null;
        headBytes = 0;
        midRequest = false;
    }

    private static boolean isLineBreak(byte character) {
        return character == '\r' || character == '\n';
    }

    private static Route rejection(Throwable cause) {
        return switch (cause) {
            case TooLongHttpLineException _ -> tooLarge(Status.URI_TOO_LONG, "the request line is", MAX_LINE_BYTES);
            case TooLongHttpHeaderException _ ->
                tooLarge(Status.HEADERS_TOO_LARGE, "the headers are", MAX_HEADER_BYTES);
            default -> Route.Rejected.badRequest("the request is not well-formed HTTP/1.1");
        };
    }

    private static Route tooLarge(Status status, String subject, int limitBytes) {
        return new Route.Rejected(status, "too_large", subject + " over the limit of " + limitBytes + " bytes");
    }
}
